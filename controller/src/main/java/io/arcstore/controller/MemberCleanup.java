package io.arcstore.controller;

import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Ends what waits for a member that is down, damaged or gone: moves to it, and its removal. */
final class MemberCleanup {
    /** Longer than a restart, which must not cancel the moves to the restarting node. */
    static final long MOVE_TARGET_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

    private final ReportTable reports;

    /** For each leaving node, an arc that involved it at the last scan. While it still does, no scan is needed. */
    private final Map<String, Long> involvingArcIds = new HashMap<>();

    MemberCleanup(ReportTable reports) {
        this.reports = reports;
    }

    /** Sends an arc back to its current owners when a node that it was to gain is down, or most of those that it was to keep. It is planned again afterwards. */
    void supersedeMovesToDownNodes(TopologyDraft draft) {
        Set<String> downNodeIds = draft.getBase().getCluster().members().stream()
                .filter(member -> reports.isDown(member.id(), member.isLeaving() ? 0 : MOVE_TARGET_TIMEOUT_NANOS))
                .map(Member::id)
                .collect(Collectors.toSet());
        if (downNodeIds.isEmpty()) {
            return;
        }
        for (Placement committedRow : draft.getBase().getPlacements()) {
            if (committedRow.move() != null && !draft.isFull()) {
                Placement row = draft.getRow(committedRow.arc().id());
                if (isMoveBlocked(row, downNodeIds)) {
                    draft.requestMove(row.arc().id(), row.arc().owners());
                }
            }
        }
    }

    /** Withdraws a pending move that would leave an arc only its damaged replicas. It is planned again after their repair. */
    void supersedeMovesToDamagedReplicas(TopologyDraft draft) {
        for (long arcId : reports.findDamagedArcIds()) {
            if (draft.getBase().findPlacement(arcId) != null && !draft.isFull()) {
                Placement row = draft.getRow(arcId);
                if (reports.dropsLastIntactOwner(row.arc(), row.getTargetOwners())) {
                    draft.requestMove(arcId, row.arc().owners());
                }
            }
        }
    }

    /** Bans a leaving node that no arc involves, once it has deleted its replicas or is down and never will. */
    void banEmptyLeavingNodes(TopologyDraft draft) {
        Topology topology = draft.getBase();
        List<String> candidateIds = topology.getCluster().members().stream()
                .filter(member -> member.isLeaving() && owesNoCleanup(member.id()))
                .map(Member::id)
                .filter(nodeId -> !isKnownToBeInvolved(topology, nodeId))
                .toList();
        if (candidateIds.isEmpty()) {
            return;
        }
        involvingArcIds.clear();
        for (Placement row : topology.getPlacements()) {
            Long arcId = row.arc().id();
            row.getInvolvedNodes().forEach(nodeId -> involvingArcIds.put(nodeId, arcId));
        }
        candidateIds.stream()
                .filter(nodeId -> !involvingArcIds.containsKey(nodeId))
                .forEach(draft::banMember);
    }

    private static boolean isMoveBlocked(Placement row, Set<String> downNodeIds) {
        List<String> owners = row.arc().owners();
        List<String> targets = row.getTargetOwners();
        return targets.stream().anyMatch(nodeId -> downNodeIds.contains(nodeId) && !owners.contains(nodeId))
                || (isMajorityDown(targets, downNodeIds) && !isMajorityDown(owners, downNodeIds));
    }

    private static boolean isMajorityDown(List<String> nodeIds, Set<String> downNodeIds) {
        return 2 * nodeIds.stream().filter(downNodeIds::contains).count() > nodeIds.size();
    }

    private boolean owesNoCleanup(String nodeId) {
        NodeReport report = reports.findReport(nodeId);
        return reports.isDown(nodeId, 0)
                || (report != null && report.replicaCount() == 0 && report.backlogRecords() == 0);
    }

    private boolean isKnownToBeInvolved(Topology topology, String nodeId) {
        Long arcId = involvingArcIds.get(nodeId);
        return arcId != null && topology.getPlacement(arcId).getInvolvedNodes().contains(nodeId);
    }
}
