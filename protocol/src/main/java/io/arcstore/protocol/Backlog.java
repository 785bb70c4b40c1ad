package io.arcstore.protocol;

import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The migration backlog: the records that are still to be copied, replayed or deleted. It combines what the nodes
 * report with the placement operations of the topology, so it also covers steps that no node has started or heard of. Every pending
 * step counts as at least one record.
 *
 * @param recordsByNode by member id, without the members that have none
 * @param isRebalancing whether the planner has yet to confirm that a change of the members is complete
 */
public record Backlog(Map<String, Long> recordsByNode, boolean isRebalancing) {
    /** Computes the backlog from the {@code statuses} of those members that answered. */
    public static Backlog compute(Topology topology, Collection<Response.NodeStatus> statuses) {
        Map<Long, Map<String, Long>> documentCounts = new HashMap<>();
        Map<String, Long> records = new TreeMap<>();
        Set<Long> ledArcIds = new HashSet<>();
        for (Response.NodeStatus status : statuses) {
            for (ReplicaStatus replica : status.replicas()) {
                if (status.nodeId().equals(replica.leader())) {
                    ledArcIds.add(replica.arc().id());
                }
                long documentCount = replica.usage().documentCount();
                documentCounts
                        .computeIfAbsent(replica.arc().id(), arcId -> new TreeMap<>())
                        .put(status.nodeId(), documentCount);
                Placement placement = topology.findPlacement(replica.arc().id());
                if (placement != null && !placement.getInvolvedNodes().contains(status.nodeId())) {
                    records.merge(status.nodeId(), Math.max(1, documentCount), Long::sum);
                }
            }
        }
        Map<Long, Set<String>> laggingNodeIds = ReplicaStatus.findLaggingNodeIds(statuses);
        Set<String> answeringNodeIds =
                statuses.stream().map(Response.NodeStatus::nodeId).collect(Collectors.toSet());
        for (Placement placement : topology.getPlacements()) {
            Map<String, Long> counts =
                    documentCounts.getOrDefault(placement.arc().id(), Map.of());
            if (placement.isChanging()) {
                addOperation(placement, counts, records);
            }
            // Only a leader knows the progress of the owners. One that did not answer may be that leader.
            boolean isLeaderless = !ledArcIds.contains(placement.arc().id())
                    && answeringNodeIds.containsAll(placement.arc().owners());
            for (String owner : placement.arc().owners()) {
                boolean isBehind = isLeaderless
                        || !counts.containsKey(owner)
                        || laggingNodeIds
                                .getOrDefault(placement.arc().id(), Set.of())
                                .contains(owner);
                if (isBehind && answeringNodeIds.contains(owner)) {
                    records.merge(owner, countMissingRecords(owner, counts), Long::sum);
                }
            }
        }
        for (Response.NodeStatus status : statuses) {
            records.merge(status.nodeId(), status.backlogRecords(), Math::max);
            records.remove(status.nodeId(), 0L);
        }
        for (Member member : topology.getCluster().members()) {
            if (member.isLeaving()) {
                records.putIfAbsent(member.id(), 1L);
            }
        }
        records.keySet().removeIf(nodeId -> topology.findMember(nodeId) == null);
        return new Backlog(records, topology.getCluster().isRebalancing());
    }

    /**
     * Returns the part of the backlog that one node can report alone, so that the parts add up to about the total. The leader of an
     * arc counts its documents for each move or snapshot, because a receiver cannot know them. Any backlog that the topology shows counts as at least 1.
     */
    public static long computeNodeShare(Topology topology, Response.NodeStatus status) {
        Backlog known = compute(topology, List.of(status));
        long records = known.getRecords(status.nodeId());
        for (ReplicaStatus replica : status.replicas()) {
            Placement placement = topology.findPlacement(replica.arc().id());
            if (placement != null && status.nodeId().equals(replica.leader())) {
                records += replica.usage().documentCount()
                        * placement.getTargetOwners().stream()
                                .filter(target -> !replica.arc().owners().contains(target)
                                        || replica.snapshotReceiverIds().contains(target))
                                .count();
            }
        }
        return Math.max(records, Math.min(1, known.getTotalRecords()));
    }

    public long getRecords(String nodeId) {
        return recordsByNode.getOrDefault(nodeId, 0L);
    }

    /** Returns the backlog of the cluster, which is zero only when no planned step remains. */
    public long getTotalRecords() {
        long total = recordsByNode.values().stream().mapToLong(Long::longValue).sum();
        return isRebalancing ? Math.max(1, total) : total;
    }

    /** Charges what is left of a copy to its receiver, and a placement operation that copies nothing to the preferred leader. */
    private static void addOperation(Placement placement, Map<String, Long> documentCounts, Map<String, Long> records) {
        boolean isCopying = false;
        for (String target : placement.getTargetOwners()) {
            if (!placement.arc().owners().contains(target)) {
                records.merge(target, countMissingRecords(target, documentCounts), Long::sum);
                isCopying = true;
            }
        }
        if (!isCopying) {
            records.merge(placement.preferredLeader(), 1L, Long::sum);
        }
    }

    private static long countMissingRecords(String nodeId, Map<String, Long> documentCounts) {
        long arcDocumentCount = documentCounts.values().stream().reduce(0L, Math::max);
        return Math.max(1, arcDocumentCount - documentCounts.getOrDefault(nodeId, 0L));
    }
}
