package io.arcstore.model.planner;

import io.arcstore.model.Member;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Computes the fraction of all data of which each member should hold a replica. Shares follow the weights as far as
 * distinct zones, machines and nodes allow: with three zones and three replicas, each zone holds all data once.
 */
final class ReplicaShares {
    private static final List<Function<Member, String>> LEVELS = List.of(Member::zone, Member::machine, Member::id);
    private static final int BISECTION_STEPS = 100;
    private static final double EPSILON = 1e-9;

    private ReplicaShares() {}

    /** Returns the shares by node id, in an order in which the members of each zone and machine are adjacent. */
    static Map<String, Double> computeShares(List<Member> members, int replicationFactor) {
        Map<String, Double> shares = new LinkedHashMap<>();
        if (!members.isEmpty()) {
            distributeShare(members, Math.min(replicationFactor, members.size()), 0, shares);
        }
        return shares;
    }

    private static void distributeShare(List<Member> members, double total, int level, Map<String, Double> shares) {
        if (members.size() == 1) {
            shares.put(members.get(0).id(), total);
            return;
        }
        Collection<List<Member>> groups = members.stream()
                .collect(Collectors.groupingBy(LEVELS.get(level), LinkedHashMap::new, Collectors.toList()))
                .values();
        int maxReplicas = findMaxReplicas(groups, total);
        List<Domain> domains = groups.stream()
                .map(group -> new Domain(
                        group,
                        group.stream().mapToDouble(Member::weight).sum(),
                        Math.min(group.size(), maxReplicas - 1),
                        Math.min(group.size(), maxReplicas)))
                .toList();
        double scale = findScale(domains, total);
        domains.forEach(domain -> distributeShare(domain.members, domain.getShare(scale), level + 1, shares));
    }

    /** Returns the least number of replicas of one arc that some group must hold. */
    private static int findMaxReplicas(Collection<List<Member>> groups, double total) {
        int maxReplicas = 0;
        int capacity = 0;
        do {
            maxReplicas++;
            for (List<Member> group : groups) {
                capacity += group.size() >= maxReplicas ? 1 : 0;
            }
        } while (capacity < total - EPSILON);
        return maxReplicas;
    }

    /** Returns the share per unit of weight at which the clamped shares add up to {@code total}. */
    private static double findScale(List<Domain> domains, double total) {
        double low = 0;
        double high = total / domains.stream().mapToDouble(Domain::weight).min().orElseThrow();
        for (int step = 0; step < BISECTION_STEPS; step++) {
            double middle = (low + high) / 2;
            double sum = 0;
            for (Domain domain : domains) {
                sum += domain.getShare(middle);
            }
            if (sum < total) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return high;
    }

    private record Domain(List<Member> members, double weight, int minShare, int maxShare) {
        double getShare(double scale) {
            return Math.max(minShare, Math.min(maxShare, weight * scale));
        }
    }
}
