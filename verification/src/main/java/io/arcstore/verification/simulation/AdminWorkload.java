package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.model.Arc;
import io.arcstore.model.Member;
import io.arcstore.model.Release;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.Response;
import io.arcstore.verification.simulation.cluster.Operator;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.RandomSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Random moves, splits, drains, maintenances and changes of the members. Each seed enables its own subset. */
final class AdminWorkload {
    private static final int MAX_NODE_COUNT = 8;

    private enum Action {
        MOVE,
        PREFER_LEADER,
        RANGE_SPLIT,
        STRIPE_SPLIT,
        REQUESTED_SPLIT,
        DRAIN,
        ADD_NODE,
        REMOVE_NODE,
        SET_WEIGHT,
        START_MAINTENANCE,
        SET_REPLICATION_FACTOR
    }

    private final SimulatedCluster cluster;
    private final Operator operator;
    private final DataWorkload data;
    private final RandomSource random;
    private final List<Action> actions = new ArrayList<>();
    private final long maxIntervalNanos;
    private List<Integer> replicationFactors = List.of(1, 3, 3, 5);
    private int activeLoopCount;
    private boolean isStopped;

    AdminWorkload(SimulatedCluster cluster, DataWorkload data) {
        this.cluster = cluster;
        this.operator = cluster.getOperator();
        this.data = data;
        this.random = cluster.getEnvironment().random().fork();
        this.maxIntervalNanos = random.drawLogUniform(400 * MILLISECOND, 4 * SECOND);
    }

    void start() {
        enableAction(Action.MOVE, 0.6, 6);
        enableAction(Action.PREFER_LEADER, 0.4, 2);
        enableAction(Action.RANGE_SPLIT, 0.5, 3);

        enableAction(Action.STRIPE_SPLIT, 0.4, 1);
        enableAction(Action.REQUESTED_SPLIT, 0.15, 1);
        enableAction(Action.DRAIN, 0.3, 1);
        enableAction(Action.ADD_NODE, 0.1, 1);
        enableAction(Action.REMOVE_NODE, 0.1, 1);
        enableAction(Action.SET_WEIGHT, 0.03, 1);
        enableAction(Action.START_MAINTENANCE, 0.1, 2);
        enableAction(Action.SET_REPLICATION_FACTOR, 0.1, 2);

        for (int count = actions.isEmpty() ? 0 : random.nextInt(1, 3); count > 0; count--) {
            activeLoopCount++;
            scheduleAction();
        }
    }

    /** Requests the finalization of {@code release} at random times, until it is enabled or this workload stops. */
    void scheduleFinalization(Release release) {
        cluster.getEnvironment().events().schedule(random.nextLong(4 * SECOND), () -> {
            if (!isStopped && cluster.getTopology().getCluster().getVersion().enabled() < release.formatVersion()) {
                activeLoopCount++;
                operator.requestFinalization(release).addListener(() -> {
                    activeLoopCount--;
                    scheduleFinalization(release);
                });
            }
        });
    }

    void keepRedundancy() {
        replicationFactors = List.of(3, 3, 5);
    }

    /** Starts no further action, and waits for the answers to those in progress. */
    void stop() {
        isStopped = true;
        cluster.waitUntil("all administrative calls have ended", () -> activeLoopCount == 0);
    }

    private void enableAction(Action action, double probability, int weight) {
        if (random.drawChance(probability)) {
            actions.addAll(Collections.nCopies(weight, action));
        }
    }

    private void scheduleAction() {
        activeLoopCount--;
        cluster.getEnvironment().events().schedule(random.nextLong(maxIntervalNanos), () -> {
            if (!isStopped) {
                activeLoopCount++;
                boolean shouldResume = cluster.getTopology().getCluster().isDraining() && random.drawChance(0.6);
                (shouldResume ? requestResume() : startAction(random.drawElement(actions)))
                        .addListener(this::scheduleAction);
            }
        });
    }

    private Reply<?> requestResume() {
        Reply<Response> reply = operator.requestResume();
        reply.addListener(() -> {
            if (reply.findValue() instanceof ControllerResponse.ResumeRefused) {
                cluster.getEnvironment().coverage().increment("resumes_refused");
            }
        });
        return reply;
    }

    private Reply<?> startAction(Action action) {
        Topology topology = cluster.getTopology();
        List<String> memberIds = topology.getCluster().members().stream()
                .filter(member -> !member.isLeaving())
                .map(Member::id)
                .toList();
        String root = random.drawElement(data.getRoots());
        String coordinate = data.drawCoordinate(root);
        Arc arc = random.drawChance(0.15)
                ? topology.getPlacement(Arc.CONTROLLER_ID).arc()
                : cluster.getInspector().getArc(coordinate);
        return switch (action) {
            case MOVE ->
                operator.requestMove(
                        arc.id(), random.drawElements(memberIds, arc.owners().size()));
            case PREFER_LEADER -> operator.requestLeader(arc.id(), random.drawElement(arc.owners()));
            case RANGE_SPLIT -> operator.requestRangeSplit(coordinate);
            case STRIPE_SPLIT -> operator.requestStripeSplit(root + "/orders", random.nextInt(2, 4));
            case REQUESTED_SPLIT ->
                operator.callController(
                        random.nextBoolean()
                                ? new ControllerRequest.SplitRoot(
                                        root, new ControllerRequest.EqualPartitions(random.nextInt(2, 5)))
                                : new ControllerRequest.SplitRoot(
                                        root + "/orders", new ControllerRequest.Stripes(random.nextInt(2, 4))));
            case DRAIN ->
                operator.requestDrain(random.drawElements(memberIds, random.drawBoundaryBiased(1, memberIds.size())));
            case ADD_NODE ->
                operator.addNode(
                        cluster.getNodes().size() < MAX_NODE_COUNT
                                ? cluster.startSpareNode().getId()
                                : cluster.getNodeIds().getLast());
            case REMOVE_NODE ->
                operator.changeMembers(
                        random.drawChance(0.7)
                                ? new ControllerRequest.RemoveNodes(
                                        random.drawElements(memberIds, random.nextInt(1, 3)))
                                : new ControllerRequest.ReplaceNode(
                                        random.drawElement(memberIds), memberIds.getLast()));
            case SET_REPLICATION_FACTOR ->
                operator.callController(
                        new ControllerRequest.ChangeSettings(null, null, null, random.drawElement(replicationFactors)));
            case START_MAINTENANCE ->
                operator.callController(new ControllerRequest.StartMaintenance(
                        topology.getEpoch(), random.drawElements(memberIds, 1), random.nextInt(1000, 5000)));
            case SET_WEIGHT ->
                operator.changeMembers(
                        new ControllerRequest.SetWeight(random.drawElement(memberIds), random.nextInt(1, 4)));
        };
    }
}
