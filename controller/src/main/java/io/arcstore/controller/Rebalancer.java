package io.arcstore.controller;

import io.arcstore.model.ClusterState;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.model.planner.HashRanges;
import io.arcstore.model.planner.Plan;
import io.arcstore.protocol.ControllerRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the planner runs and which of its plans are carried out.
 *
 * <p>All moves of a plan are requested, however many: that keeps the backlog exact and the plan intact across a failover.
 * The receivers bound how many of them copy at a time.
 */
final class Rebalancer {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The pause after a plan is at least this many times its duration. */
    private static final int PAUSE_RATIO = 4;

    /** A plan also takes long when this process is paused during it. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** Nodes that join within this time of each other share one plan, which moves no replica twice. */
    private static final long MIN_JOIN_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A large cluster grows by many machines, and its limit of peers makes a second plan move replicas between the old nodes. */
    private static final long JOIN_WINDOW_PER_MEMBER_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    private static final long MAX_JOIN_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Sizes are reported at different times, so a burst of writes looks like an imbalance for a few reports. */
    private static final long MIN_IMBALANCE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** After this time plans rely on estimates, so that an arc without a leader does not hold up the others. */
    private static final long EXACT_SIZES_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final ControllerHost host;
    private final ReportTable reports;
    private final RebuildPolicy rebuildPolicy;

    /** Only a preference, which a failover may lose: without it the emptiest nodes receive the replicas. */
    private final List<ControllerRequest.ReplaceNode> replacements = new ArrayList<>();

    private @Nullable PlannedPlacementOperations operations;
    private PlanTask.@Nullable Result lastResult;
    private boolean isPlanning;
    private long nextPlanNanos;
    private long lastBalancedNanos;
    private long lastExactNanos;

    /** The cluster state in which a plan found nothing left to do, until that state changes. */
    private @Nullable ClusterState completedCluster;

    Rebalancer(ControllerHost host, ReportTable reports, RebuildPolicy rebuildPolicy) {
        this.host = host;
        this.reports = reports;
        this.rebuildPolicy = rebuildPolicy;
        nextPlanNanos = host.getScheduler().getNanos();
        lastBalancedNanos = nextPlanNanos;
        lastExactNanos = nextPlanNanos;
    }

    void onMemberChange(ControllerRequest.MemberChange change, TopologyDraft draft) {
        nextPlanNanos = getNanos() + (change instanceof ControllerRequest.AddNodes ? getJoinWindowNanos(draft) : 0);
        if (change instanceof ControllerRequest.ReplaceNode replacement) {
            replacements.removeIf(earlier -> earlier.oldNodeId().equals(replacement.oldNodeId())
                    || host.getTopology().findMember(earlier.oldNodeId()) == null);
            replacements.add(replacement);
        }
    }

    /** The nodes of a zone return one after another, and share one plan like nodes that join. */
    void onMemberReturned(TopologyDraft draft) {
        completedCluster = null;
        nextPlanNanos = getNanos() + getJoinWindowNanos(draft);
    }

    /**
     * Returns the members that have failed, and the silent ones that no arc involves, since a
     * failover restarts that delay. A joining member has time to send its first report.
     */
    Set<String> findFailedNodeIds() {
        Topology topology = host.getTopology();
        Set<String> nodeIds = topology.getCluster().members().stream()
                .map(Member::id)
                .filter(nodeId ->
                        isJoining(topology, nodeId) ? reports.isDown(nodeId, 0) : !reports.isReachable(nodeId))
                .collect(Collectors.toCollection(HashSet::new));
        topology.getPlacements().stream()
                .flatMap(row -> row.getInvolvedNodes().stream())
                .filter(nodeId -> !rebuildPolicy.isFailed(nodeId))
                .forEach(nodeIds::remove);
        return nodeIds;
    }

    /** Adds the next placement operations of the current plan to {@code draft}, or starts the next plan when it is due. */
    void addOperations(TopologyDraft draft) {
        if (completedCluster != null
                && !TopologyDraft.isEquivalent(draft.getBase().getCluster(), completedCluster)) {
            completedCluster = null;
        }
        if (completedCluster != null) {
            draft.setRebalancing(false);
        }
        if (operations != null) {
            operations = operations.addTo(draft) ? null : operations;
        } else if (!isPlanning && getNanos() - nextPlanNanos >= 0 && reports.isEveryMemberKnown(0)) {
            isPlanning = true;
            long startNanos = getNanos();
            PlanTask task = createPlanTask(draft.getBase(), replacements);
            PlanTask.Result previous = lastResult;
            host.compute(() -> task.computePlan(previous), result -> {
                lastResult = result;
                isPlanning = false;
                delayNextPlan(result.topology().getCluster(), getNanos() - startNanos);
                acceptPlan(result);
            });
        }
    }

    PlanTask createPlanTask(Topology topology, List<ControllerRequest.ReplaceNode> plannedReplacements) {
        return new PlanTask(topology, reports, rebuildPolicy, plannedReplacements);
    }

    private static long getJoinWindowNanos(TopologyDraft draft) {
        return Math.clamp(
                draft.getBase().getCluster().members().size() * JOIN_WINDOW_PER_MEMBER_NANOS,
                MIN_JOIN_WINDOW_NANOS,
                MAX_JOIN_WINDOW_NANOS);
    }

    private void delayNextPlan(ClusterState cluster, long durationNanos) {
        long pauseNanos = Math.max(
                cluster.isRebalancing() ? 0 : INTERVAL_NANOS, Math.min(PAUSE_RATIO * durationNanos, MAX_PAUSE_NANOS));
        nextPlanNanos = getNanos() + Math.max(pauseNanos, nextPlanNanos - getNanos());
    }

    private void acceptPlan(PlanTask.Result result) {
        long nowNanos = getNanos();
        Plan plan = result.plan();
        ClusterState cluster = result.topology().getCluster();
        if (plan.moves().isEmpty()) {
            lastBalancedNanos = nowNanos;
        }
        if (result.areSizesExact()) {
            lastExactNanos = nowNanos;
        } else if (nowNanos - lastExactNanos < EXACT_SIZES_TIMEOUT_NANOS) {
            return;
        }
        if (plan.moves().isEmpty()
                || cluster.isRebalancing()
                || movesNewPartition(result)
                || nowNanos - lastBalancedNanos >= MIN_IMBALANCE_NANOS) {
            operations = plan.isEmpty() ? null : new PlannedPlacementOperations(result.topology(), plan, reports);
        }
        // A member that has never reported may still be starting, and its share is then still to be moved.
        // So is the share of a joining member that the plan avoided.
        if (plan.moves().isEmpty()
                && plan.splits().isEmpty()
                && !result.hasPendingOperations()
                && result.input().avoidedNodeIds().stream().noneMatch(nodeId -> isJoining(result.topology(), nodeId))
                && reports.isEveryMemberKnown(MemberCleanup.MOVE_TARGET_TIMEOUT_NANOS)) {
            completedCluster = cluster;
        }
    }

    private boolean isJoining(Topology topology, String nodeId) {
        return topology.getCluster().joiningNodeIds().contains(nodeId)
                && !topology.getMember(nodeId).isLeaving();
    }

    /** A partition that has not moved since its split shares its nodes with its siblings, and grows while it waits. */
    private static boolean movesNewPartition(PlanTask.Result result) {
        return result.plan().moves().stream()
                .map(move -> result.topology().getPlacement(move.arcId()).arc())
                .anyMatch(arc -> arc.splitEpoch() > arc.moveEpoch()
                        && HashRanges.findBoundaryInsideRoot(arc.extent()).isPresent());
    }

    private long getNanos() {
        return host.getScheduler().getNanos();
    }
}
