package io.arcstore.protocol;

import io.arcstore.model.Arc;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The migration backlog: the records that are still to be copied, replayed or deleted. It combines what the nodes
 * report with the placement operations of the topology, so it also covers steps that no node has started or heard of. Every pending
 * step counts as at least one record.
 *
 * @param recordsByNode by member id, without the members that have none
 * @param isRebalancing whether the planner has yet to confirm that a change of the members, or the return of an evacuated one, is complete
 * @param isExact false if the records are only a lower bound, because no owner of a pending arc has answered, or because the share of an unreachable node is not planned
 */
public record Backlog(Map<String, Long> recordsByNode, boolean isRebalancing, boolean isExact) {
    /** Computes the backlog from the {@code statuses} of those members that answered. */
    public static Backlog compute(Topology topology, Collection<Response.NodeStatus> statuses) {
        return compute(topology, statuses, Set.of());
    }

    /**
     * The members answer at different moments, so an arc whose leadership is being transferred can seem to have no leader.
     *
     * @param currentArcIds the arcs that need no leader in {@code statuses}, as {@link #updateCurrentArcIds} has left them
     */
    public static Backlog compute(
            Topology topology, Collection<Response.NodeStatus> statuses, Set<Long> currentArcIds) {
        return compute(topology, statuses, currentArcIds, /* includesUnplannedCopies= */ true);
    }

    /** Adds the arcs whose leader is in {@code statuses} to {@code currentArcIds}, and removes those with a lagging owner. */
    public static void updateCurrentArcIds(Collection<Response.NodeStatus> statuses, Set<Long> currentArcIds) {
        addLedArcIds(statuses, currentArcIds);
        ReplicaStatus.findLaggingNodeIds(statuses).forEach((arcId, nodeIds) -> {
            if (!nodeIds.isEmpty()) {
                currentArcIds.remove(arcId);
            }
        });
    }

    private static void addLedArcIds(Collection<Response.NodeStatus> statuses, Set<Long> arcIds) {
        for (Response.NodeStatus status : statuses) {
            for (ReplicaStatus replica : status.replicas()) {
                if (status.nodeId().equals(replica.leader())) {
                    arcIds.add(replica.arc().id());
                }
            }
        }
    }

    private static Backlog compute(
            Topology topology,
            Collection<Response.NodeStatus> statuses,
            Set<Long> currentArcIds,
            boolean includesUnplannedCopies) {
        Map<Long, Map<String, Long>> documentCounts = new HashMap<>();
        Map<String, Long> records = new TreeMap<>();
        Set<Long> ledArcIds = new HashSet<>(currentArcIds);
        addLedArcIds(statuses, ledArcIds);
        for (Response.NodeStatus status : statuses) {
            for (ReplicaStatus replica : status.replicas()) {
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
        boolean isExact = answeringNodeIds.containsAll(topology.getCluster().joiningNodeIds());
        Set<String> leavingNodeIds = findLeavingNodeIds(topology);
        for (Placement placement : topology.getPlacements()) {
            Map<String, Long> counts =
                    documentCounts.getOrDefault(placement.arc().id(), Map.of());
            if (placement.isChanging()) {
                addOperation(placement, counts, records);
            }
            List<String> chargedNodeIds =
                    includesUnplannedCopies ? listUnplannedCopies(topology, placement, leavingNodeIds) : List.of();
            chargedNodeIds.forEach(nodeId -> records.merge(nodeId, Math.max(1, countDocuments(counts)), Long::sum));
            isExact &= placement.arc().owners().stream().anyMatch(counts::containsKey)
                    || (!placement.isChanging() && chargedNodeIds.isEmpty());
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
        leavingNodeIds.forEach(nodeId -> records.putIfAbsent(nodeId, 1L));
        records.keySet().removeIf(nodeId -> topology.findMember(nodeId) == null);
        return new Backlog(
                records, topology.getCluster().isRebalancing() || hasReturnedMember(topology, statuses), isExact);
    }

    /** An evacuated member answers before the controller has its first report. */
    private static boolean hasReturnedMember(Topology topology, Collection<Response.NodeStatus> statuses) {
        List<String> evacuatedNodeIds = topology.getCluster().listEvacuatedNodeIdsOutsideMaintenance();
        return statuses.stream()
                .anyMatch(status -> evacuatedNodeIds.contains(status.nodeId()) && !status.isDiskStalled());
    }

    /**
     * Counts the data replicas on members without a status that no leader has reported as current. They are no part of the backlog, so
     * that a change of the members can complete beside a node that is down.
     */
    public static long countUnconfirmedReplicas(Topology topology, Collection<Response.NodeStatus> statuses) {
        Set<String> answeringNodeIds =
                statuses.stream().map(Response.NodeStatus::nodeId).collect(Collectors.toSet());
        Set<Long> ledArcIds = new HashSet<>();
        addLedArcIds(statuses, ledArcIds);
        Map<Long, Set<String>> laggingNodeIds = ReplicaStatus.findLaggingNodeIds(statuses);
        return topology.getPlacements().stream()
                .map(Placement::arc)
                .filter(arc -> arc.id() != Arc.CONTROLLER_ID)
                .mapToLong(arc -> arc.owners().stream()
                        .filter(owner -> !answeringNodeIds.contains(owner))
                        .filter(owner -> !ledArcIds.contains(arc.id())
                                || laggingNodeIds
                                        .getOrDefault(arc.id(), Set.of())
                                        .contains(owner))
                        .count())
                .sum();
    }

    /**
     * Returns the part of the backlog that one node can report alone, so that the parts add up to about the total. The leader of an
     * arc counts its documents for each move or snapshot, because a receiver cannot know them. Any backlog that the topology shows counts as at least 1.
     */
    public static long computeNodeShare(Topology topology, Response.NodeStatus status) {
        Backlog known = compute(topology, List.of(status), Set.of(), /* includesUnplannedCopies= */ false);
        Set<String> leavingNodeIds = findLeavingNodeIds(topology);
        long records = known.getRecords(status.nodeId());
        for (ReplicaStatus replica : status.replicas()) {
            Placement placement = topology.findPlacement(replica.arc().id());
            if (placement != null && status.nodeId().equals(replica.leader())) {
                records += replica.usage().documentCount()
                        * placement.getTargetOwners().stream()
                                .filter(target -> !replica.arc().owners().contains(target)
                                        || replica.snapshotReceiverIds().contains(target))
                                .count();
                records += replica.usage().documentCount()
                        * listUnplannedCopies(topology, placement, leavingNodeIds)
                                .size();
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

    /**
     * Returns the node that is charged for each copy of an arc that is needed but has no move yet, as while a dead node leaves it no
     * receiver: a leaving owner, or after a raise of the replication factor the preferred leader.
     */
    private static List<String> listUnplannedCopies(
            Topology topology, Placement placement, Set<String> leavingNodeIds) {
        if (placement.arc().id() == Arc.CONTROLLER_ID) {
            return List.of();
        }
        List<String> targets = placement.getTargetOwners();
        int missingCount =
                topology.getCluster().isRebalancing() ? topology.getSettings().replicationFactor() - targets.size() : 0;
        return Stream.concat(
                        targets.stream().filter(leavingNodeIds::contains),
                        Collections.nCopies(Math.max(0, missingCount), placement.preferredLeader()).stream())
                .toList();
    }

    private static Set<String> findLeavingNodeIds(Topology topology) {
        return topology.getCluster().members().stream()
                .filter(Member::isLeaving)
                .map(Member::id)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static long countDocuments(Map<String, Long> documentCounts) {
        return documentCounts.values().stream().reduce(0L, Math::max);
    }

    private static long countMissingRecords(String nodeId, Map<String, Long> documentCounts) {
        return Math.max(1, countDocuments(documentCounts) - documentCounts.getOrDefault(nodeId, 0L));
    }
}
