package io.arcstore.cli.admin;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.model.planner.MemberValidator;
import io.arcstore.protocol.RepairResponse;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.server.health.StatusSummary;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * One run of {@code cluster scrub}. The nodes verify their files in parallel. Then it repeats rounds of repairs and comparisons,
 * until the replicas of each arc have been equal once, or the rounds make no more progress.
 */
final class ClusterScrub {
    /** A step takes as long as its data needs. It ends earlier if its node stops answering status requests. */
    private static final Duration STEP_TIMEOUT = Duration.ofDays(1);

    private static final Duration LIVENESS_INTERVAL = Duration.ofSeconds(5);
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration ROUND_DELAY = Duration.ofMillis(250);

    private static final long MAX_SMALL_ARC_BYTES = 1 << 20;
    private static final int MAX_CONCURRENT_COMPARISONS = 8;

    private final ArcstoreClient client;
    private final Set<Long> equalArcIds = ConcurrentHashMap.newKeySet();
    private final Map<Long, String> problemsByArcId = new ConcurrentHashMap<>();
    private final Map<Long, String> salvageErrorsByArcId = new HashMap<>();
    private final Map<String, String> problemsByNodeId = new ConcurrentSkipListMap<>();
    private final AtomicInteger damagedFileCount = new AtomicInteger();
    private final AtomicInteger mismatchCount = new AtomicInteger();

    /**
     * {@code problems} names each node and each arc that could not be verified, with the cause. {@code undecidableCountsByNodeId}
     * counts from the start of each node, so that it includes the writes of an interrupted scrub.
     */
    record Report(
            int comparedArcCount,
            int damagedFileCount,
            int mismatchCount,
            long repairedDocumentCount,
            Set<Long> emptiedArcIds,
            Set<Long> unrepairableArcIds,
            Map<String, Long> undecidableCountsByNodeId,
            List<String> problems) {
        boolean isIntact() {
            return unrepairableArcIds.isEmpty() && problems.isEmpty();
        }
    }

    ClusterScrub(ArcstoreClient client) {
        this.client = client;
    }

    Report runScrub(boolean acceptsLoss) throws InterruptedException {
        ClusterStatus initial = client.getStatus();
        verifyNodes(initial);
        Set<Long> emptiedArcIds = new TreeSet<>();
        long progress = -1;
        long deadlineNanos = 0;
        ClusterStatus status = initial;
        while (true) {
            runOnReachableNodes(status, this::repairDamage);
            if (acceptsLoss) {
                emptiedArcIds.addAll(salvageArcs(initial));
            }
            ClusterStatus before = client.getStatus();
            runOnReachableNodes(before, nodeId -> compareLedArcs(before, nodeId));
            status = client.getStatus();
            long repairedCount = countRepairedDocuments(initial, status);
            if (repairedCount + equalArcIds.size() + emptiedArcIds.size() > progress) {
                progress = repairedCount + equalArcIds.size() + emptiedArcIds.size();
                deadlineNanos = System.nanoTime() + PROGRESS_TIMEOUT.toNanos();
            }
            Set<Long> unrepairableArcIds = findUnrepairableArcIds(status.nodes());
            List<String> problems = describePendingArcs(status, acceptsLoss ? Set.of() : unrepairableArcIds);
            if (problems.isEmpty() || System.nanoTime() - deadlineNanos >= 0) {
                if (acceptsLoss) {
                    saveRetainedRanges(status);
                }
                return new Report(
                        equalArcIds.size(),
                        damagedFileCount.get(),
                        mismatchCount.get(),
                        repairedCount,
                        emptiedArcIds,
                        unrepairableArcIds,
                        acceptsLoss ? countUndecidableWrites(status) : Map.of(),
                        Stream.concat(problemsByNodeId.values().stream(), problems.stream())
                                .toList());
            }
            Thread.sleep(ROUND_DELAY);
        }
    }

    /**
     * If {@code newFactor} is below that of {@code topology}, verifies and repairs the files of all nodes, and throws unless any
     * {@code newFactor} of them include an intact one. A node that is down can return in time to keep its replicas, so only one
     * that is leaving needs no verification.
     */
    void requireReadableFiles(Topology topology, int newFactor) {
        if (newFactor >= topology.getSettings().replicationFactor()) {
            return;
        }
        MemberValidator.validateReplicationFactor(
                newFactor, topology.getCluster().members());
        ClusterStatus initial = client.getStatus();
        verifyNodes(initial);
        Set<String> repairedNodeIds = ConcurrentHashMap.newKeySet();
        runOnReachableNodes(initial, nodeId -> {
            if (repairDamage(nodeId) instanceof Response.Done) {
                repairedNodeIds.add(nodeId);
            }
        });
        int faultyNodeCount = 0;
        for (NodeReport node : client.getStatus().nodes()) {
            String nodeId = node.member().id();
            boolean isVerified =
                    node.isReachable() && repairedNodeIds.contains(nodeId) && !problemsByNodeId.containsKey(nodeId);
            boolean isFaulty = StatusSummary.countDamagedReplicas(node) > 0
                    || !(isVerified || node.member().isLeaving());
            if (isFaulty && ++faultyNodeCount >= newFactor) {
                throw new ArcstoreException(
                        ErrorCode.UNAVAILABLE,
                        "node " + nodeId + " has damaged or unverified files, so the other copies must stay; "
                                + (node.isReachable()
                                        ? "run 'arcstore cluster scrub'"
                                        : "it is unreachable, so first start it, on an empty data directory if its disk is lost,"
                                                + " or add a node and run 'arcstore node replace'"));
            }
        }
    }

    private Response repairDamage(String nodeId) {
        return callStep(nodeId, new ScrubRequest.RepairDamage(/* acceptsLoss= */ false));
    }

    private void verifyNodes(ClusterStatus status) {
        status.nodes().stream()
                .filter(node -> !node.isReachable())
                .map(node -> node.member().id())
                .forEach(nodeId -> problemsByNodeId.put(nodeId, "the files of node " + nodeId + ": it is unreachable"));
        runOnReachableNodes(status, this::verifyFiles);
    }

    private void verifyFiles(String nodeId) {
        Response response = callStep(nodeId, new ScrubRequest.VerifyFiles());
        if (response instanceof Response.ErrorResponse errorResponse) {
            problemsByNodeId.put(nodeId, "the files of node " + nodeId + ": " + errorResponse.message());
        } else {
            damagedFileCount.addAndGet(
                    response.requireType(RepairResponse.FileVerification.class).damagedFileCount());
        }
    }

    /** A replica that is behind another one declines. Returns the ids of the arcs that were salvaged on nodes that emptied a range. */
    private Set<Long> salvageArcs(ClusterStatus initial) {
        Set<Long> emptiedArcIds = new TreeSet<>();
        ClusterStatus status = client.getStatus();
        for (NodeReport node : initial.nodes()) {
            String nodeId = node.member().id();
            List<NodeReport> before = selectNode(status, nodeId);
            Set<Long> arcIds = findUnrepairableArcIds(before);
            if (arcIds.isEmpty()) {
                continue;
            }
            if (callStep(nodeId, new ScrubRequest.RepairDamage(/* acceptsLoss= */ true))
                    instanceof Response.ErrorResponse error) {
                arcIds.forEach(arcId -> salvageErrorsByArcId.put(arcId, error.message()));
            }
            status = client.getStatus();
            List<NodeReport> after = selectNode(status, nodeId);
            arcIds.removeAll(findUnrepairableArcIds(after));
            if (sumCounter(after, "emptied_ranges") > sumCounter(before, "emptied_ranges")) {
                emptiedArcIds.addAll(arcIds);
            }
        }
        return emptiedArcIds;
    }

    /** An arc whose every replica is lost cannot continue, but the owners that skipped its split still have its documents. */
    private void saveRetainedRanges(ClusterStatus status) {
        for (Placement placement : status.topology().getPlacements()) {
            long arcId = placement.arc().id();
            if (equalArcIds.contains(arcId)) {
                continue;
            }
            for (String nodeId : placement.getInvolvedNodes()) {
                if (!problemsByNodeId.containsKey(nodeId)
                        && callStep(nodeId, new ScrubRequest.SaveRetainedRanges(arcId))
                                instanceof Response.ErrorResponse error) {
                    problemsByNodeId.put(nodeId, "the retained ranges of node " + nodeId + ": " + error.message());
                }
            }
        }
    }

    /** A node limits the rate of each comparison, so only small arcs, which mostly wait for round trips, are compared concurrently. */
    private void compareLedArcs(ClusterStatus status, String nodeId) {
        Map<Boolean, List<Long>> arcIdsByIsSmall = selectNode(status, nodeId).stream()
                .flatMap(node -> node.getReplicas().stream())
                .filter(replica -> nodeId.equals(replica.leader()))
                .filter(replica -> !equalArcIds.contains(replica.arc().id()))
                .collect(Collectors.partitioningBy(
                        replica -> replica.usage().byteCount() <= MAX_SMALL_ARC_BYTES,
                        Collectors.mapping(replica -> replica.arc().id(), Collectors.toList())));
        arcIdsByIsSmall.forEach((isSmall, arcIds) -> arcIds.stream()
                .gather(Gatherers.mapConcurrent(isSmall ? MAX_CONCURRENT_COMPARISONS : 1, arcId -> {
                    compareReplicas(nodeId, arcId);
                    return arcId;
                }))
                .forEach(_ -> {}));
    }

    private void compareReplicas(String leaderId, long arcId) {
        Response response = callStep(leaderId, new ScrubRequest.CompareReplicas(arcId));
        if (response instanceof Response.ErrorResponse errorResponse) {
            problemsByArcId.put(arcId, errorResponse.message());
            return;
        }
        RepairResponse.Comparison comparison = response.requireType(RepairResponse.Comparison.class);
        String problem =
                "its replicas differ" + (comparison.unresolvedCount() > 0 ? ", and no majority of them agrees" : "");
        if (comparison.mismatchCount() == 0) {
            equalArcIds.add(arcId);
        } else if (!problem.equals(problemsByArcId.put(arcId, problem))) {
            mismatchCount.addAndGet(comparison.mismatchCount());
        }
    }

    private List<String> describePendingArcs(ClusterStatus status, Set<Long> excludedArcIds) {
        return status.topology().getPlacements().stream()
                .map(row -> row.arc().id())
                .filter(arcId -> !equalArcIds.contains(arcId) && !excludedArcIds.contains(arcId))
                .map(arcId -> "arc " + arcId + ": "
                        + salvageErrorsByArcId.getOrDefault(
                                arcId, problemsByArcId.getOrDefault(arcId, "it has no leader")))
                .toList();
    }

    private Response callStep(String nodeId, ScrubRequest request) {
        CompletableFuture<Response> step = client.callNodeAsync(nodeId, request, STEP_TIMEOUT);
        while (true) {
            step.copy()
                    .completeOnTimeout(new Response.Done(), LIVENESS_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)
                    .join();
            if (step.isDone()) {
                return step.join();
            }
            if (client.callNode(nodeId, new Request.GetNodeStatus(), LIVENESS_INTERVAL)
                    instanceof Response.ErrorResponse errorResponse) {
                return errorResponse;
            }
        }
    }

    private static void runOnReachableNodes(ClusterStatus status, Consumer<String> task) {
        status.nodes().stream()
                .filter(NodeReport::isReachable)
                .map(node -> CompletableFuture.runAsync(
                        () -> task.accept(node.member().id()), Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static Set<Long> findUnrepairableArcIds(List<NodeReport> nodes) {
        return nodes.stream()
                .flatMap(node -> node.getReplicas().stream())
                .filter(ReplicaStatus::isUnrepairable)
                .map(replica -> replica.arc().id())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** The counter of a node that has restarted since {@code initial} can be lower. */
    private static long countRepairedDocuments(ClusterStatus initial, ClusterStatus current) {
        return current.nodes().stream()
                .mapToLong(node -> Math.max(
                        0,
                        sumCounter(List.of(node), "repaired_documents")
                                - sumCounter(selectNode(initial, node.member().id()), "repaired_documents")))
                .sum();
    }

    private static Map<String, Long> countUndecidableWrites(ClusterStatus status) {
        Map<String, Long> countsByNodeId = new TreeMap<>();
        status.nodes()
                .forEach(node ->
                        countsByNodeId.put(node.member().id(), sumCounter(List.of(node), "undecidable_writes")));
        countsByNodeId.values().removeIf(count -> count == 0);
        return countsByNodeId;
    }

    private static long sumCounter(List<NodeReport> nodes, String name) {
        return nodes.stream()
                .mapToLong(node -> node.getCounters().getOrDefault(name, 0L))
                .sum();
    }

    private static List<NodeReport> selectNode(ClusterStatus status, String nodeId) {
        return status.nodes().stream()
                .filter(node -> node.member().id().equals(nodeId))
                .toList();
    }
}
