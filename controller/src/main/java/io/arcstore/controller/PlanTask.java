package io.arcstore.controller;

import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.model.planner.ArcLoad;
import io.arcstore.model.planner.Plan;
import io.arcstore.model.planner.PlanInput;
import io.arcstore.model.planner.Planner;
import io.arcstore.protocol.ControllerRequest.ReplaceNode;
import io.arcstore.protocol.ReplicaStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One run of the planner. The constructor copies the reports on the event loop. Everything that takes longer happens in
 * {@link #computePlan}, on a worker thread.
 */
final class PlanTask {
    /** Capacities are rounded, so that their noise does not make an idle cluster plan again. */
    private static final int CAPACITY_PRECISION_BITS = 7;

    private final Topology topology;
    private final List<ReportTable.ArcEntry> arcEntries;
    private final List<ReplaceNode> replacements;
    private final Map<String, Long> capacityBytes = new HashMap<>();
    private final Set<String> failedNodeIds = new HashSet<>();
    private final Set<String> unreachableNodeIds = new HashSet<>();

    PlanTask(Topology topology, ReportTable reports, RebuildPolicy rebuildPolicy, List<ReplaceNode> replacements) {
        this.topology = topology;
        this.arcEntries = reports.copyArcEntries();
        this.replacements = List.copyOf(replacements);
        for (Member member : topology.getCluster().members()) {
            NodeReport report = reports.findReport(member.id());
            if (report != null && report.diskSpace() != null) {
                long byteCount = report.diskSpace().capacityBytes();
                capacityBytes.put(member.id(), byteCount & (-Long.highestOneBit(byteCount) >> CAPACITY_PRECISION_BITS));
            }
            if (rebuildPolicy.isFailed(member.id())) {
                failedNodeIds.add(member.id());
            } else if (reports.isDown(member.id(), 0)) {
                unreachableNodeIds.add(member.id());
            }
        }
    }

    /** Reuses the plan of {@code previous} if its inputs are equal, as they are in an idle cluster. */
    Result computePlan(@Nullable Result previous) {
        Map<Long, ArcLoad> loads = new HashMap<>();
        int exactCount = 0;
        for (ReportTable.ArcEntry entry : arcEntries) {
            ReplicaStatus status = entry.status();
            Placement row = topology.findPlacement(status.arc().id());
            if (row != null && row.arc().splitEpoch() == status.arc().splitEpoch()) {
                loads.put(
                        status.arc().id(),
                        new ArcLoad(status.usage(), entry.writesPerSecond(), entry.readsPerSecond()));
                exactCount += status.isUsageExact() && row.split() == null ? 1 : 0;
            }
        }
        boolean isRebalancingAllowed =
                topology.getCluster().isRebalancing() || !topology.getCluster().isDraining();
        PlanInput input = new PlanInput(
                loads, capacityBytes, failedNodeIds, unreachableNodeIds, findSuccessors(), isRebalancingAllowed);
        Plan plan = previous != null
                        && previous.topology().getEpoch() == topology.getEpoch()
                        && previous.input().equals(input)
                ? previous.plan()
                : Planner.plan(topology, input);
        return new Result(
                topology,
                input,
                plan,
                exactCount == topology.getPlacements().size(),
                topology.getPlacements().stream().anyMatch(row -> row.isChanging() || lacksOwners(row)));
    }

    private boolean lacksOwners(Placement row) {
        return row.arc().owners().size() < topology.getSettings().replicationFactor();
    }

    /** A replacement that already has replicas inherits none as a whole, since it would have to pass some on again. */
    private Map<String, String> findSuccessors() {
        Map<String, String> successorIds = new HashMap<>();
        for (ReplaceNode replacement : replacements) {
            String newNodeId = replacement.newNodeId();
            if (topology.findMember(newNodeId) != null
                    && topology.getPlacements().stream()
                            .noneMatch(row -> row.getTargetOwners().contains(newNodeId))) {
                successorIds.put(replacement.oldNodeId(), newNodeId);
            }
        }
        return successorIds;
    }

    /**
     * A plan and what it was made from.
     *
     * @param areSizesExact whether every arc has reported its measured size and none is about to split
     * @param hasPendingOperations whether {@code topology} has a move or a split in progress, or an arc that waits for more owners
     */
    record Result(Topology topology, PlanInput input, Plan plan, boolean areSizesExact, boolean hasPendingOperations) {}
}
