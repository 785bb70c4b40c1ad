package io.arcstore.controller;

import io.arcstore.model.Member;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The most even distribution of an arc's replicas over the zones of some members.
 *
 * @param replicasPerZone the number of replicas in the fullest zone
 */
record ZoneSeparation(int zoneCount, int replicasPerZone) {
    private static final String REFUSAL_ADVICE =
            "; add a running node to the zone first, or, to remove a whole zone, stop its"
                    + " nodes, run 'arcstore cluster rebuild --zone' or, for a single node, wait for the rebuild delay, and repeat the command";

    /**
     * Throws INVALID_REQUEST if the change from {@code before} to {@code after} reduces the separation that the members
     * outside {@code failedNodeIds} provide.
     */
    static void validateRemoval(
            List<Member> before,
            List<Member> after,
            Set<String> failedNodeIds,
            int replicationFactor,
            String messagePrefix) {
        Predicate<Member> isLive = member -> !failedNodeIds.contains(member.id());
        Predicate<Member> isStaying = member -> !member.isLeaving();
        ZoneSeparation current = computeSeparation(before, isLive, replicationFactor);
        // A failed member replaces no other. It is still needed if the replicas of a leaving member wait for its
        // return.
        for (Predicate<Member> isCounted : List.of(isStaying.and(isLive), isStaying)) {
            ZoneSeparation previous = computeSeparation(before, isCounted, replicationFactor);
            ZoneSeparation next = computeSeparation(after, isCounted, replicationFactor);
            int requiredZoneCount = Math.min(current.zoneCount, previous.zoneCount);
            if (next.zoneCount < requiredZoneCount) {
                throw AdminEdits.createRefusal(messagePrefix + "zones: " + next.zoneCount + " where an arc now spans "
                        + requiredZoneCount + REFUSAL_ADVICE);
            }
            int allowedReplicasPerZone = Math.max(current.replicasPerZone, previous.replicasPerZone);
            if (next.replicasPerZone > allowedReplicasPerZone) {
                throw AdminEdits.createRefusal(messagePrefix + "nodes in a zone: another would hold "
                        + next.replicasPerZone + " replicas of each arc instead of " + allowedReplicasPerZone
                        + REFUSAL_ADVICE);
            }
        }
    }

    private static ZoneSeparation computeSeparation(
            List<Member> members, Predicate<Member> isCounted, int replicationFactor) {
        Collection<Long> zoneSizes = members.stream()
                .filter(isCounted)
                .collect(Collectors.groupingBy(Member::zone, Collectors.counting()))
                .values();
        long replicaCount = Math.min(replicationFactor, countReplicas(zoneSizes, replicationFactor));
        int replicasPerZone = IntStream.rangeClosed(0, replicationFactor)
                .filter(limit -> countReplicas(zoneSizes, limit) >= replicaCount)
                .findFirst()
                .orElseThrow();
        return new ZoneSeparation(Math.min(replicationFactor, zoneSizes.size()), replicasPerZone);
    }

    private static long countReplicas(Collection<Long> zoneSizes, int maxReplicasPerZone) {
        return zoneSizes.stream()
                .mapToLong(size -> Math.min(size, maxReplicasPerZone))
                .sum();
    }
}
