package io.arcstore.server.health;

import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ReplicaStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The changes of the placement that are pending, and what keeps them from completing.
 *
 * @param isPending whether an arc moves, or a change of the members has moves that are not planned yet
 * @param copiedRecords those that the receivers of the moving arcs already have
 * @param blockers one clause for each cause
 */
public record MigrationState(
        boolean isPending,
        long movingArcCount,
        long copiedRecords,
        List<String> blockers,
        List<String> blockingNodeIds) {
    static MigrationState compute(ClusterStatus status, StatusSummary summary, ArcCounts arcs) {
        Topology topology = status.topology();
        List<Placement> moving = topology.getPlacements().stream()
                .filter(row -> row.move() != null)
                .toList();
        boolean isPending = !moving.isEmpty()
                || topology.getCluster().isRebalancing()
                || topology.getCluster().members().stream().anyMatch(Member::isLeaving);
        if (!isPending) {
            return new MigrationState(false, 0, 0, List.of(), List.of());
        }
        Set<String> neededNodeIds = new HashSet<>(topology.getCluster().joiningNodeIds());
        for (Placement row : moving) {
            neededNodeIds.addAll(listReceivers(row));
            neededNodeIds.addAll(
                    summary.awaitedNodesByArc().getOrDefault(row.arc().id(), Set.of()));
        }
        // The planner gives a faulty node no replica. So if nothing moves while records remain, those wait for such a
        // node.
        boolean isUnplanned = moving.isEmpty() && hasUnplannedCopies(topology);
        List<String> blockers = new ArrayList<>();
        List<String> blockingNodeIds = new ArrayList<>();
        if (!arcs.isControllerAvailable()) {
            blockers.add("the controller has no majority");
        }
        for (NodeReport node : status.nodes()) {
            String fault = NodeFaults.describeFault(node);
            Member member = node.member();
            boolean isNeeded = isUnplanned
                    ? !member.isLeaving()
                    : neededNodeIds.contains(member.id()) && !NodeFaults.canReceiveReplicas(node);
            if (fault != null && isNeeded) {
                blockers.add(fault);
                blockingNodeIds.add(member.id());
            }
        }
        return new MigrationState(true, moving.size(), countCopiedRecords(status), blockers, blockingNodeIds);
    }

    private static long countCopiedRecords(ClusterStatus status) {
        long recordCount = 0;
        for (NodeReport node : status.nodes()) {
            for (ReplicaStatus replica : node.getReplicas()) {
                Placement row = status.topology().findPlacement(replica.arc().id());
                if (row != null && listReceivers(row).contains(node.member().id())) {
                    recordCount += replica.usage().documentCount();
                }
            }
        }
        return recordCount;
    }

    private static List<String> listReceivers(Placement row) {
        return row.getTargetOwners().stream()
                .filter(nodeId -> !row.arc().owners().contains(nodeId))
                .toList();
    }

    private static boolean hasUnplannedCopies(Topology topology) {
        return topology.getPlacements().stream()
                .map(Placement::getTargetOwners)
                .anyMatch(owners -> owners.size() < topology.getSettings().replicationFactor()
                        || owners.stream()
                                .anyMatch(nodeId -> topology.getMember(nodeId).isLeaving()));
    }
}
