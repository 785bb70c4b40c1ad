package io.arcstore.server.health;

import io.arcstore.client.ClusterStatus;
import io.arcstore.model.Arc;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.StalenessEvidence;
import io.arcstore.server.health.ArcAssessment.Report;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The data arcs that are at risk. A copy counts only if its node has answered, so an unknown one is missing.
 *
 * @param underreplicatedCount those with fewer intact, voting copies than owners or than the replication factor, or without a leader.
 *     It includes the unavailable ones.
 * @param unavailableCount those without a majority of connected voters, or whose recovery waits
 * @param unseparatedCount see {@link #countUnseparated}
 * @param minCopyCount the fewest copies of any data arc, and at most the replication factor
 */
public record ArcCounts(
        int totalCount,
        int underreplicatedCount,
        int unavailableCount,
        int unseparatedCount,
        int minCopyCount,
        boolean isControllerAvailable) {
    static ArcCounts compute(ClusterStatus status, StatusSummary summary) {
        Set<String> workingNodeIds = new HashSet<>();
        Map<Long, List<Report>> reportsByArcId = new HashMap<>();
        for (Response.NodeStatus node : status.getNodeStatuses()) {
            StalenessEvidence evidence = node.stalenessEvidence();
            if (!node.isDiskStalled() && (evidence == null || !evidence.stopsNode())) {
                workingNodeIds.add(node.nodeId());
                mapReplicas(node, status.topology())
                        .forEach((arcId, replica) -> reportsByArcId
                                .computeIfAbsent(arcId, _ -> new ArrayList<>())
                                .add(new Report(node, replica)));
            }
        }
        Set<Long> waitingArcIds = new HashSet<>(summary.awaitedNodesByArc().keySet());
        waitingArcIds.addAll(summary.arcsAwaitingController());
        waitingArcIds.addAll(summary.arcsWithLogLoss());
        int replicationFactor = status.topology().getSettings().replicationFactor();
        int totalCount = 0;
        int underreplicatedCount = 0;
        int unavailableCount = 0;
        int minCopyCount = replicationFactor;
        boolean isControllerAvailable = false;
        for (Placement row : status.topology().getPlacements()) {
            List<Report> reports = reportsByArcId.getOrDefault(row.arc().id(), List.of());
            boolean isMoving = row.move() != null
                    || reports.stream()
                            .anyMatch(report -> report.replica().arc().moveEpoch()
                                    != row.arc().moveEpoch());
            ArcAssessment arc = ArcAssessment.compute(row.arc(), isMoving, reports, workingNodeIds);
            // A voter that is cut off waits for the others, although they have a leader.
            boolean isAvailable = arc.hasMajority()
                    && (arc.hasLeader() || !waitingArcIds.contains(row.arc().id()));
            if (row.arc().id() == Arc.CONTROLLER_ID) {
                isControllerAvailable = isAvailable;
                continue;
            }
            boolean isComplete =
                    isAvailable && arc.hasLeader() && arc.copyCount() >= Math.max(arc.ownerCount(), replicationFactor);
            totalCount++;
            underreplicatedCount += isComplete ? 0 : 1;
            unavailableCount += isAvailable ? 0 : 1;
            minCopyCount = Math.min(minCopyCount, arc.copyCount());
        }
        return new ArcCounts(
                totalCount,
                underreplicatedCount,
                unavailableCount,
                countUnseparated(status.topology()),
                minCopyCount,
                isControllerAvailable);
    }

    /** Returns the replicas by arc id. One that has yet to apply a split also stands for the child arcs. */
    private static Map<Long, ReplicaStatus> mapReplicas(Response.NodeStatus node, Topology topology) {
        Map<Long, ReplicaStatus> replicas = new HashMap<>();
        for (ReplicaStatus replica : node.replicas()) {
            Arc arc = replica.arc();
            replicas.put(arc.id(), replica);
            Placement row = topology.findPlacement(arc.id());
            if (row != null && row.arc().splitEpoch() > arc.splitEpoch()) {
                topology.getArcIndex().findOverlapping(arc.extent().interval()).stream()
                        .filter(child -> child.splitEpoch() > arc.splitEpoch()
                                && child.owners().contains(node.nodeId()))
                        .forEach(child -> replicas.putIfAbsent(child.id(), replica));
            }
        }
        return replicas;
    }

    /** Counts the replicated data arcs that lose their majority with one zone, unless the cluster has only one. */
    public static int countUnseparated(Topology topology) {
        if (countZones(topology) < 2) {
            return 0;
        }
        Map<String, String> zonesByNodeId =
                topology.getCluster().members().stream().collect(Collectors.toMap(Member::id, Member::zone));
        return (int) topology.getPlacements().stream()
                .map(Placement::arc)
                .filter(arc -> arc.id() != Arc.CONTROLLER_ID && arc.owners().size() > 1)
                .map(arc -> arc.owners().stream()
                        .map(nodeId -> zonesByNodeId.getOrDefault(nodeId, nodeId))
                        .toList())
                .filter(zones -> zones.stream().anyMatch(zone -> 2 * Collections.frequency(zones, zone) > zones.size()))
                .count();
    }

    static long countZones(Topology topology) {
        return topology.getCluster().members().stream()
                .map(Member::zone)
                .distinct()
                .count();
    }
}
