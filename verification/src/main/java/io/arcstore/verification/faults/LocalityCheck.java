package io.arcstore.verification.faults;

import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.Arc;
import io.arcstore.routing.Page;
import io.arcstore.verification.history.SubringQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** Checks P3: while no other call is in flight, page reads change the request counters of the owners only. */
record LocalityCheck(ClusterObserver observer, Workload workload, Findings findings) {
    private static final int READ_COUNT = 50;

    /** Checks the first active root, which is a giant one, and a random one. */
    void checkLocality(RandomGenerator random) {
        List<RootHistory> roots = workload.getActiveRoots();
        RootHistory randomRoot = roots.get(random.nextInt(roots.size()));
        workload.runWhileSuspended(() -> {
            for (RootHistory root : List.of(roots.getFirst(), randomRoot)) {
                checkRoot(root, new CallGenerator(root, random).createPageRead());
            }
        });
    }

    /** Repeats the check of the first active root until one has a result, if migrations have prevented all so far. */
    void requireVerdict(RandomGenerator random) {
        if (hasVerdict()) {
            return;
        }
        RootHistory root = workload.getActiveRoots().getFirst();
        workload.runWhileSuspended(() -> Waits.waitUntilEmpty("a check of locality", () -> {
            checkRoot(root, new CallGenerator(root, random).createPageRead());
            return hasVerdict() ? List.of() : List.of("a migration or an unreachable node");
        }));
    }

    private boolean hasVerdict() {
        return findings.getVerdict(Promise.LOCALITY) != Findings.Verdict.UNTESTED;
    }

    private void checkRoot(RootHistory root, List<SubringQuery> queries) {
        readPages(root, queries); // Updates the route of the client, and outlasts the hedged attempts of earlier calls.
        Waits.sleep(Duration.ofMillis(100));
        ClusterStatus before = observer.getStatus();
        List<Page> pages = readPages(root, queries);
        ClusterStatus after = observer.getStatus();
        if (before.getEpoch() != after.getEpoch() || !isMeasurable(before) || !isMeasurable(after)) {
            findings.incrementCount("locality checks skipped during a migration");
            return;
        }
        Set<String> ownerIds = new TreeSet<>();
        List<Arc> arcs = ClusterObserver.findArcs(after.topology(), root.getCoordinate());
        arcs.forEach(arc -> ownerIds.addAll(arc.owners()));
        Map<String, Long> requestCounts = getRequestCounts(after);
        getRequestCounts(before).forEach((nodeId, count) -> requestCounts.merge(nodeId, -count, Long::sum));
        requestCounts.values().removeIf(count -> count == 0);
        Set<String> reportedIds = new TreeSet<>();
        pages.forEach(page -> reportedIds.addAll(page.nodes()));
        if (pages.size() == READ_COUNT
                && !reportedIds.isEmpty()
                && ownerIds.containsAll(requestCounts.keySet())
                && pages.stream().allMatch(page -> isNodeListValid(page.nodes(), requestCounts.keySet(), arcs))) {
            findings.addEvidence(Promise.LOCALITY, READ_COUNT);
            pages.forEach(page -> findings.incrementCount(
                    "locality pages served by " + page.nodes().size() + " nodes"));
        } else {
            findings.addViolation(
                    Promise.LOCALITY,
                    "%s pages of %s with owners %s named the nodes %s, and the request counters rose by %s; all changes: %s"
                            .formatted(
                                    pages.size(),
                                    root.getCoordinate(),
                                    ownerIds,
                                    reportedIds,
                                    requestCounts,
                                    subtractCounters(after, before)));
        }
    }

    /**
     * Returns whether each of {@code reportedIds} is in {@code contactedIds}, or is reported together with all owners of one of its
     * {@code arcs}. A page lists those if an attempt on that arc was unanswered.
     */
    static boolean isNodeListValid(List<String> reportedIds, Set<String> contactedIds, List<Arc> arcs) {
        return reportedIds.stream()
                .allMatch(nodeId -> contactedIds.contains(nodeId)
                        || arcs.stream()
                                .anyMatch(
                                        arc -> arc.owners().contains(nodeId) && reportedIds.containsAll(arc.owners())));
    }

    private List<Page> readPages(RootHistory root, List<SubringQuery> queries) {
        List<Page> pages = new ArrayList<>();
        for (int index = 0; index < READ_COUNT && pages.size() == index; index++) {
            workload.getClient().sendRead(root, queries).join().ifPresent(pages::add);
        }
        return pages;
    }

    /** Returns the nonzero differences of all counters by node, which identify the sender of unexpected requests. */
    private static Map<String, Long> subtractCounters(ClusterStatus after, ClusterStatus before) {
        Map<String, Long> differences = new TreeMap<>();
        for (NodeReport node : after.nodes()) {
            node.getCounters()
                    .forEach((name, count) -> differences.put(node.member().id() + " " + name, count));
        }
        for (NodeReport node : before.nodes()) {
            node.getCounters()
                    .forEach((name, count) -> differences.merge(node.member().id() + " " + name, -count, Long::sum));
        }
        differences.values().removeIf(count -> count == 0);
        return differences;
    }

    private static boolean isMeasurable(ClusterStatus status) {
        return status.getBacklogRecords() == 0 && status.nodes().stream().allMatch(NodeReport::isReachable);
    }

    private static Map<String, Long> getRequestCounts(ClusterStatus status) {
        Map<String, Long> counts = new TreeMap<>();
        for (NodeReport node : status.nodes()) {
            Map<String, Long> counters = node.getCounters();
            counts.put(
                    node.member().id(),
                    counters.getOrDefault("reads", 0L) + counters.getOrDefault("read_confirmations", 0L));
        }
        return counts;
    }
}
