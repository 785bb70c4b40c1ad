package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.model.Arc;
import io.arcstore.model.Feature;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.protocol.ControllerLog;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.RecoveryRequest;
import io.arcstore.protocol.Response;
import io.arcstore.raft.Membership;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.simulation.checks.ClusterChecker;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.Environment;
import io.arcstore.verification.simulation.environment.MessageHold.Envelope;
import io.arcstore.verification.simulation.environment.RandomSource;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One seeded run through power cuts after which a minority of the controller's owners stays down. Under load and changes of the cluster,
 * one node lags, one starts on an old or empty disk, and others crash at steps of the recovery. Some seeds set the auto recovery delay.
 */
public final class PowerCutSimulation {
    private static final long SERVICE_TIMEOUT_NANOS = 15 * SECOND;
    private static final long AUTO_RECOVERY_DELAY_MILLIS = 2000;

    /** An owner of the controller has stored the commit of an epoch after this time. */
    private static final long COMMIT_PERSISTENCE_NANOS = SECOND;

    private static final List<Class<?>> RECOVERY_STEPS = List.of(
            RaftMessage.VoteRequest.class,
            RaftMessage.VoteReply.class,
            Response.NodeStatus.class,
            ControllerLog.class,
            RecoveryRequest.JoinRecovery.class,
            Response.TopologyResult.class,
            Membership.class,
            RaftMessage.AppendAccepted.class);

    private final RandomSource random;
    private final SimulatedCluster cluster;
    private final ClusterChecker checker;
    private final DataWorkload data;
    private final AdminWorkload admin;
    private final boolean recoversAutomatically;
    private List<String> missingIds = List.of();
    private @Nullable Class<?> crashStep;

    private PowerCutSimulation(Environment environment, ClusterConfig config, RandomSource random) {
        this.random = random;
        this.cluster = SimulatedCluster.start(environment, config);
        this.checker = ClusterChecker.attachTo(cluster);
        this.data = new DataWorkload(cluster);
        this.data.enableTransactions(random.fork());
        this.admin = new AdminWorkload(cluster, data);
        this.recoversAutomatically =
                random.drawChance(0.25) && cluster.getTopology().isEnabled(Feature.PROVISIONAL_RECOVERY);
        cluster.getNetwork().addObserver(this::crashAtStep);
    }

    /** {@code traceOutput} receives one line for each message and fault, if it is not null. */
    public static SimulationResult runSeed(
            long seed, ChangeSetRollout rollout, @Nullable Consumer<String> traceOutput) {
        return Simulation.runPhases(
                seed,
                "--power-cut " + rollout.formatOption(),
                config -> rollout.configureCluster(enlargeCluster(config)),
                traceOutput,
                (environment, config, random) ->
                        new PowerCutSimulation(environment, config, random).runPhases(rollout));
    }

    /** Some arcs must avoid the missing nodes. */
    private static ClusterConfig enlargeCluster(ClusterConfig config) {
        int replicationFactor = Math.max(3, config.settings().replicationFactor());
        return ClusterConfig.of(Math.max(config.nodeCount(), replicationFactor) + 2, config.arcCount())
                .withSettings(config.settings().withReplicationFactor(replicationFactor))
                .withOptions(config.options());
    }

    private void runPhases(ChangeSetRollout rollout) {
        if (recoversAutomatically) {
            cluster.getOperator()
                    .callController(ControllerRequest.ChangeSettings.ofAutoRecoveryDelay(AUTO_RECOVERY_DELAY_MILLIS))
                    .awaitValue()
                    .requireType(Response.class);
        }
        data.start(/* hasShortTimeouts= */ true, /* hasLargeDocuments= */ false);
        admin.keepRedundancy();
        admin.start();
        rollout.scheduleSwitch(admin);
        runOutage();
        admin.stop();
        cluster.runFor(SECOND);
        data.stop();
        cluster.runFor(3 * SECOND);
        cluster.awaitHealthy();
        cluster.getOperator().awaitResume();
        checker.awaitConvergence();
        checker.checkDocuments(data.getRoots());
        data.getTransactionDocuments();
        data.overwriteRoots();
        checker.checkHistory();
        // A process adds its counters to the coverage when it stops.
        cluster.getNodes().forEach(SimulatedNode::cutPower);
    }

    private void runOutage() {
        cluster.runFor(random.drawLogUniform(100 * MILLISECOND, 3 * SECOND));
        List<String> targetIds = drawOwnerIds();
        SimulatedNode restored = cluster.getNode(targetIds.getFirst());
        DiskImage image = recoversAutomatically || random.drawChance(0.25) ? DiskImage.EMPTY : restored.copyDisk();
        boolean replacesDisk = random.drawChance(recoversAutomatically ? 0.2 : 0.7);
        boolean hasLaggingNode = random.drawChance(0.6);
        Runnable reconnect = hasLaggingNode ? cluster.isolateNodes(targetIds.get(1)) : () -> {};
        cluster.runFor(random.drawLogUniform(100 * MILLISECOND, 8 * SECOND));
        long storedEpoch = cluster.getTopology().getEpoch();
        boolean isEnabled = cluster.getTopology().isEnabled(Feature.PROVISIONAL_RECOVERY);
        cluster.runFor(COMMIT_PERSISTENCE_NANOS);

        Topology topology = cluster.getTopology();
        missingIds = drawMissingIds(topology, restored.getId(), targetIds.get(2));
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        reconnect.run();
        if (replacesDisk) {
            countPath(image.equals(DiskImage.EMPTY) ? "disks_emptied" : "disks_rolled_back");
            restored.restoreDisk(image);
        }
        for (SimulatedNode node :
                random.drawElements(cluster.getNodes(), cluster.getNodes().size())) {
            if (!missingIds.contains(node.getId())) {
                node.start();
                cluster.runFor(random.drawLogUniform(MILLISECOND, SECOND));
            }
        }
        crashDuringRecovery();

        Placement controller = topology.getPlacement(Arc.CONTROLLER_ID);
        // Beside a lagging owner, the replaced disk can leave a client as the only witness of an epoch.
        boolean mayLackEpochs = replacesDisk && controller.getInvolvedNodes().contains(restored.getId());
        if (isEnabled && isSettled(controller, storedEpoch) && !mayLackEpochs) {
            demandLeaders(topology, storedEpoch, recoversAutomatically && !hasLaggingNode && !replacesDisk);
        }
        cluster.runFor(random.drawLogUniform(SECOND, 10 * SECOND));
        missingIds = List.of();
        cluster.getNodes().forEach(SimulatedNode::start);
    }

    /** Returns three owners of the controller or of the first root: one to restore, one that lags, and one that may stay down. */
    private List<String> drawOwnerIds() {
        Arc arc = random.drawChance(0.4)
                ? cluster.getTopology().getPlacement(Arc.CONTROLLER_ID).arc()
                : cluster.getInspector().getArc(data.getRoots().getFirst());
        return random.drawElements(arc.owners(), 3);
    }

    private List<String> drawMissingIds(Topology topology, String restoredId, String preferredId) {
        Placement controller = topology.getPlacement(Arc.CONTROLLER_ID);
        List<String> ownerIds = new ArrayList<>(controller.arc().owners());
        int missingOwnerCount = random.nextInt(ownerIds.size() / 2) + 1;
        Collections.shuffle(ownerIds, random);
        ownerIds.remove(restoredId);
        ownerIds.sort(Comparator.comparing(nodeId -> !nodeId.equals(preferredId)));
        List<String> nodeIds = new ArrayList<>(ownerIds.subList(0, missingOwnerCount));
        for (String nodeId : cluster.getNodeIds()) {
            if (!controller.getInvolvedNodes().contains(nodeId)
                    && !nodeId.equals(restoredId)
                    && random.drawChance(nodeId.equals(preferredId) ? 0.5 : 0.1)) {
                nodeIds.add(nodeId);
            }
        }
        return nodeIds;
    }

    private void crashDuringRecovery() {
        for (int count = random.nextInt(3); count > 0; count--) {
            crashStep = random.drawElement(RECOVERY_STEPS);
            cluster.getEnvironment().events().runUntil(() -> crashStep == null, 8 * SECOND);
            crashStep = null;
            cluster.runFor(10 * MILLISECOND);
        }
    }

    private void crashAtStep(Envelope envelope) {
        Class<?> kind = MessageTrigger.getKind(envelope.message());
        if (kind.equals(RecoveryRequest.JoinRecovery.class)) {
            countPath("provisional_joins");
        }
        if (!kind.equals(crashStep) || !cluster.getNodeIds().containsAll(listEndpoints(envelope))) {
            return;
        }
        crashStep = null;
        countPath("crash_at_" + kind.getSimpleName());
        List<String> nodeIds =
                random.drawChance(0.3) ? cluster.getNodeIds() : List.of(random.drawElement(listEndpoints(envelope)));
        List<SimulatedNode> nodes = nodeIds.stream()
                .filter(nodeId -> !missingIds.contains(nodeId))
                .map(cluster::getNode)
                .toList();
        cluster.getEnvironment().events().schedule(random.drawLogUniform(1000, 5 * MILLISECOND), () -> {
            nodes.forEach(random.drawChance(0.7) ? SimulatedNode::cutPower : SimulatedNode::kill);
            nodes.forEach(SimulatedNode::start);
        });
    }

    private void demandLeaders(Topology topology, long storedEpoch, boolean includesMajorities) {
        List<Long> arcIds = topology.getPlacements().stream()
                .filter(row -> isSettled(row, storedEpoch))
                .map(Placement::arc)
                .filter(arc -> includesMajorities
                        ? 2 * arc.owners().stream().filter(missingIds::contains).count()
                                < arc.owners().size()
                        : Collections.disjoint(arc.owners(), missingIds))
                .map(Arc::id)
                .toList();
        long timeoutNanos =
                SERVICE_TIMEOUT_NANOS + (includesMajorities ? 2 * AUTO_RECOVERY_DELAY_MILLIS * MILLISECOND : 0);
        List<Long> leaderlessIds = new ArrayList<>(arcIds);
        boolean isServing = cluster.getEnvironment()
                .events()
                .runUntil(
                        () -> {
                            leaderlessIds.removeIf(
                                    arcId -> cluster.getInspector().findLeader(arcId) != null);

                            return leaderlessIds.isEmpty();
                        },
                        timeoutNanos);
        if (!isServing && !leaderlessIds.stream().allMatch(this::hasOwnerBeforeSplit)) {
            throw new AssertionError("arcs " + leaderlessIds + " have no leader without " + missingIds + "\n"
                    + cluster.getInspector().describeCluster());
        }
        cluster.getEnvironment()
                .coverage()
                .add(
                        includesMajorities ? "arcs_recovered_automatically" : "arcs_recovered_without_owner",
                        arcIds.size() - leaderlessIds.size());
    }

    /** Such an owner has no replica of the arc until its parent has a leader, and the parent may need a missing node. */
    private boolean hasOwnerBeforeSplit(long arcId) {
        Arc arc = cluster.getTopology().getPlacement(arcId).arc();
        return arc.owners().stream()
                .flatMap(nodeId -> cluster.getInspector().listReplicas(nodeId).stream())
                .map(ArcReplica::findOccupiedArc)
                .anyMatch(other -> other != null
                        && other.id() != arcId
                        && other.extent().overlaps(arc.extent())
                        && cluster.getInspector().findLeader(other.id()) == null);
    }

    private void countPath(String name) {
        cluster.getEnvironment().coverage().increment(name);
    }

    private static boolean isSettled(Placement row, long storedEpoch) {
        return row.move() == null && row.updatedEpoch() <= storedEpoch;
    }

    private static List<String> listEndpoints(Envelope envelope) {
        return List.of(envelope.senderId(), envelope.receiverId());
    }
}
