package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MICROSECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.protocol.ControllerRequest;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.Environment;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Measures the messages and the protocol delays of a cluster with the production placement and options. Times are
 * simulated: they count network, disk and timer delays, and no CPU time.
 */
final class ScaleMeasurement {
    private static final int IDLE_SECONDS = 10;
    private static final int EPOCH_COUNT = 5;

    private final SimulatedCluster cluster;
    private final Consumer<String> output;
    private final PeerTraffic traffic = new PeerTraffic();

    ScaleMeasurement(long seed, int nodeCount, Consumer<String> output, @Nullable Consumer<String> traceOutput) {
        this.cluster = SimulatedCluster.initialize(
                Environment.create(seed, traceOutput), ClusterConfig.of(nodeCount, ClusterConfig.PLANNED_ARCS));
        this.output = output;
        cluster.getNetwork().addObserver(traffic::countMessage);
    }

    void runPhases() {
        output.accept(cluster.getNodes().size() + " nodes, "
                + cluster.getTopology().getPlacements().size() + " arcs");
        measurePhase("first elections", cluster::awaitHealthy);
        cluster.runFor(IDLE_SECONDS * SECOND);
        measurePhase("idle", () -> cluster.runFor(IDLE_SECONDS * SECOND));
        for (int count = 0; count < EPOCH_COUNT; count++) {
            measurePhase("one epoch, from the request to the last node", this::spreadEpoch);
        }

        SimulatedNode node = cluster.getNodes().getLast();
        measurePhase("failover after a kill", () -> awaitFailover(node, node::kill));
        measurePhase("restart", this::restartNodes);
        cluster.runFor(IDLE_SECONDS * SECOND);
        measurePhase("failover after a power loss", () -> awaitFailover(node, node::cutPower));
        restartNodes();
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        measurePhase("recovery after a power loss of all nodes", this::restartNodes);
    }

    private void awaitFailover(SimulatedNode node, Runnable fault) {
        List<Long> arcIds = new ArrayList<>();
        cluster.getInspector().listReplicas(node.getId()).forEach(replica -> arcIds.add(replica.getArcId()));
        fault.run();
        cluster.waitUntil("every arc has a leader", () -> {
            arcIds.removeIf(arcId -> cluster.getInspector().findLeader(arcId) != null);
            return arcIds.isEmpty();
        });
    }

    private void restartNodes() {
        cluster.getNodes().forEach(SimulatedNode::start);
        cluster.awaitHealthy();
    }

    private void spreadEpoch() {
        long epoch = cluster.getTopology().getEpoch();
        long rebuildDelayMillis = cluster.getTopology().getSettings().rebuildDelayMillis();
        cluster.getOperator().callController(new ControllerRequest.ChangeSettings(null, null, rebuildDelayMillis + 1));
        for (String nodeId : cluster.getNodeIds()) {
            while (Objects.requireNonNull(cluster.getInspector().findTopology(nodeId))
                            .getEpoch()
                    <= epoch) {
                cluster.runFor(100 * MICROSECOND);
            }
        }
    }

    private void measurePhase(String name, Runnable phase) {
        traffic.resetCounts();
        long startNanos = cluster.getEnvironment().events().getNanos();
        phase.run();
        LongSummaryStatistics counts = traffic.summarizeMessageCounts();
        output.accept(String.format(
                Locale.ROOT,
                "%s: %.1f ms; messages sent and received per node: mean %.1f, maximum %d; at most %d peers; %s",
                name,
                (cluster.getEnvironment().events().getNanos() - startNanos) / 1e6,
                (double) counts.getSum() / cluster.getNodes().size(),
                counts.getMax(),
                traffic.getMaxPeerCount(),
                traffic.getCountsByKind()));
    }
}
