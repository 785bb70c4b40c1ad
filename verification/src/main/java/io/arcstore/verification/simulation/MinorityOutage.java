package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.model.ClusterState;
import io.arcstore.model.Member;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.RandomSource;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.List;
import java.util.function.Supplier;

/**
 * Demands progress while one node stays faulty. Healing everything first would hide a protocol that needs every node,
 * or one that a half-dead node can stall.
 */
final class MinorityOutage {
    private static final long CALL_TIMEOUT_NANOS = 15 * SECOND;
    private static final List<FaultKind> KINDS = List.of(
            FaultKind.KILL,
            FaultKind.POWER_LOSS,
            FaultKind.PAUSE,
            FaultKind.FROZEN_CLOCK,
            FaultKind.ISOLATION,
            FaultKind.ONE_WAY_ISOLATION,
            FaultKind.PARTIAL_PARTITION,
            FaultKind.HUNG_LOG,
            FaultKind.HUNG_STORE);

    private final SimulatedCluster cluster;
    private final RandomSource random;
    private final List<String> roots;
    private final long demotionNanos;
    private final SimulatedClient client;
    private int writeCount;

    MinorityOutage(SimulatedCluster cluster, List<String> roots, long demotionNanos) {
        this.cluster = cluster;
        this.random = cluster.getEnvironment().random().fork();
        this.roots = roots;
        this.demotionNanos = demotionNanos;
        this.client = cluster.createClient();
        client.setTimeout(CALL_TIMEOUT_NANOS);
    }

    /** Runs on a healthy cluster with at least three replicas per arc, and repairs its fault before it returns. */
    void runOutage(FaultInjector faults) {
        List<String> owners = random.drawElements(
                cluster.getInspector().getArc(roots.getFirst()).owners(), 2);
        SimulatedNode faulty = cluster.getNode(owners.getFirst());
        FaultKind kind = random.drawElement(KINDS);
        cluster.getEnvironment().coverage().increment("minority_outages");
        cluster.getEnvironment().trace().recordEvent("FAULT", "outage " + kind + " " + faulty.getId());
        Runnable repair = faults.beginFault(kind, faulty);
        demandService();
        if (!faulty.isRunning() || kind == FaultKind.PAUSE || kind == FaultKind.ISOLATION) {
            addSecondEvent(faulty, cluster.getNode(owners.getLast()));
            demandService();
        }
        if (random.nextBoolean()) {
            cluster.getOperator().awaitDrain(List.of(owners.getLast()));
            roots.forEach(this::demandRead);
        }
        repair.run();
        cluster.getOperator().awaitResume();
    }

    private void addSecondEvent(SimulatedNode faulty, SimulatedNode other) {
        ClusterState state = cluster.getTopology().getCluster();
        boolean hasSpareMember = state.members().size() > state.settings().replicationFactor();
        if (hasSpareMember && random.nextBoolean()) {
            removeMember(faulty.getId());
        } else if (!hasSpareMember && !faulty.isRunning() && random.nextBoolean()) {
            restartAllWithout(faulty);
        } else if (!hasSpareMember || state.settings().rebuildDelayMillis() * MILLISECOND > 4 * CALL_TIMEOUT_NANOS) {
            if (random.nextBoolean()) {
                cluster.getEnvironment().coverage().increment("restarts_after_demotion");
                cluster.runFor(demotionNanos + 2 * SECOND);
                other.cutPower();
            } else {
                cluster.getEnvironment().coverage().increment("process_restarts_during_outage");
                cluster.waitUntil(
                        other.getId() + " has synced its log",
                        () -> other.getProcess().getDisk().getLog().getUnsyncedBytes() == 0);
                other.kill();
            }
            other.start();
        }
    }

    private void removeMember(String nodeId) {
        cluster.getEnvironment().coverage().increment("dead_members_removed");
        cluster.getOperator().changeMembers(new ControllerRequest.RemoveNodes(List.of(nodeId)));
        cluster.waitUntil(nodeId + " is removed", () -> cluster.getTopology().findMember(nodeId) == null);
    }

    private void restartAllWithout(SimulatedNode lost) {
        cluster.getEnvironment().coverage().increment("nodes_declared_lost");
        for (SimulatedNode node : cluster.getNodes()) {
            if (!node.equals(lost)) {
                node.cutPower();
                node.start();
            }
        }
        cluster.runFor(SECOND);
        Request request = new Request.DeclareNodesLost(List.of(lost.getId()));
        for (Member member : cluster.getTopology().getCluster().members()) {
            cluster.waitUntil(
                    member.id() + " has the declaration",
                    () -> member.id().equals(lost.getId())
                            || cluster.getOperator()
                                            .callNode(member.id(), request)
                                            .awaitValue()
                                    instanceof Response.Done);
        }
    }

    /** The patch needs the stored document, and the batch spans the partitions of a split root. */
    private void demandService() {
        for (String root : roots) {
            writeCount++;
            String value = "{\"outage\":" + writeCount + "}";
            demandSuccess(() -> client.write(
                    List.of(Mutation.put(root + "/billing", value), Mutation.put(root + "/profile", value))));
            demandSuccess(() -> client.write(List.of(Mutation.patch(root + "/profile", "{\"patched\":true}"))));
            demandRead(root);
        }
    }

    private void demandRead(String root) {
        demandSuccess(() -> client.read(List.of(SubringQuery.ofDescendants(root, 2, 10, true))));
    }

    /** A transaction that aborts during a failover is refused, so the call is repeated until the timeout. */
    private void demandSuccess(Supplier<Reply<?>> call) {
        if (!cluster.getEnvironment()
                .events()
                .runUntil(() -> call.get().awaitCompletion().findErrorCode() == null, CALL_TIMEOUT_NANOS)) {
            throw new AssertionError("a call failed for " + CALL_TIMEOUT_NANOS / SECOND + " s with one faulty node\n"
                    + cluster.getInspector().describeCluster());
        }
    }
}
