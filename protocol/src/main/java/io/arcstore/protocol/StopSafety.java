package io.arcstore.protocol;

import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Whether a set of nodes can be stopped now. A replica that is still recovering or catching up does not count, so the
 * answer also tells a rolling restart when to go on. A damaged replica votes, but needs an intact owner to apply writes and to repair it.
 * An arc that loses its leader, or is moving, also needs a majority whose nodes all reach each other: any of them may have the latest log.
 *
 * @param arcIdsWithoutMajority the arcs on those nodes that would be left without a majority of live voters, or without their last intact one
 */
public record StopSafety(List<Long> arcIdsWithoutMajority) {
    /** Checks {@code stoppedNodeIds}, given the {@code statuses} of those members that answered. Nodes in maintenance count as stopped. */
    public static StopSafety check(
            Topology topology, Collection<Response.NodeStatus> statuses, Collection<String> stoppedNodeIds) {
        List<String> maintenanceNodeIds = topology.getCluster().listMaintenanceNodeIds();
        Set<String> remainingNodeIds = statuses.stream()
                .filter(status -> !status.isDiskStalled())
                .map(Response.NodeStatus::nodeId)
                .filter(nodeId -> !stoppedNodeIds.contains(nodeId) && !maintenanceNodeIds.contains(nodeId))
                .collect(Collectors.toSet());
        Map<Long, List<ReplicaStatus>> leadersByArcId = statuses.stream()
                .flatMap(status -> status.replicas().stream())
                .filter(replica -> !replica.liveVoters().isEmpty())
                .collect(Collectors.groupingBy(replica -> replica.arc().id()));
        Map<Long, Set<String>> laggingNodeIds = ReplicaStatus.findLaggingNodeIds(statuses);
        Map<Long, Set<String>> damagedNodeIds = findDamagedNodeIds(statuses);
        PeerLinks links = PeerLinks.collect(statuses);
        return new StopSafety(topology.getPlacements().stream()
                .filter(row -> row.getInvolvedNodes().stream().anyMatch(stoppedNodeIds::contains))
                .filter(row -> !keepsMajority(
                        row,
                        leadersByArcId.getOrDefault(row.arc().id(), List.of()),
                        remainingNodeIds,
                        links,
                        laggingNodeIds.getOrDefault(row.arc().id(), Set.of()),
                        damagedNodeIds.getOrDefault(row.arc().id(), Set.of())))
                .map(row -> row.arc().id())
                .toList());
    }

    public boolean isSafe() {
        return arcIdsWithoutMajority.isEmpty();
    }

    public String describe() {
        return isSafe()
                ? "Safe to stop: every arc keeps a majority of live voters."
                : "Not safe to stop: " + arcIdsWithoutMajority.size()
                        + " arcs would have no majority of live voters that reach each other, or no intact one, and fail requests until the nodes return.";
    }

    private static Map<Long, Set<String>> findDamagedNodeIds(Collection<Response.NodeStatus> statuses) {
        return statuses.stream()
                .flatMap(status -> status.replicas().stream()
                        .filter(ReplicaStatus::isDamaged)
                        .map(replica -> Map.entry(replica.arc().id(), status.nodeId())))
                .collect(Collectors.groupingBy(
                        Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toSet())));
    }

    /** Checks every node that claims to lead, and the owners after a pending move, which can complete at any time. */
    private static boolean keepsMajority(
            Placement row,
            List<ReplicaStatus> leaders,
            Set<String> remainingNodeIds,
            PeerLinks links,
            Set<String> laggingNodeIds,
            Set<String> damagedNodeIds) {
        return !leaders.isEmpty()
                && hasMajority(row.getTargetOwners(), remainingNodeIds::contains)
                && (row.move() == null || links.hasConnectedMajority(row.getTargetOwners(), remainingNodeIds::contains))
                && leaders.stream().allMatch(leader -> {
                    List<String> owners = leader.arc().owners();
                    Predicate<String> isLive = nodeId -> remainingNodeIds.contains(nodeId)
                            && !laggingNodeIds.contains(nodeId)
                            && leader.liveVoters().contains(nodeId);
                    return canServeRequests(owners, damagedNodeIds, isLive)
                            && (remainingNodeIds.contains(leader.leader())
                                    || links.hasConnectedMajority(owners, isLive));
                });
    }

    /** An arc whose owners are all damaged needs only a majority, since its damage can be permanent and must not block an upgrade. */
    private static boolean canServeRequests(List<String> owners, Set<String> damagedNodeIds, Predicate<String> isLive) {
        return hasMajority(owners, isLive)
                && (damagedNodeIds.containsAll(owners)
                        || owners.stream().filter(isLive).anyMatch(nodeId -> !damagedNodeIds.contains(nodeId)));
    }

    private static boolean hasMajority(List<String> owners, Predicate<String> isLive) {
        return owners.stream().filter(isLive).count() > owners.size() / 2;
    }
}
