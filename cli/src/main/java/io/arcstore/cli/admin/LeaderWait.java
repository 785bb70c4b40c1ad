package io.arcstore.cli.admin;

import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.server.health.StatusSummary;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Waits until every arc has a leader that has committed, for which an emptied owner may first have to copy the arc. */
final class LeaderWait {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration LOG_INTERVAL = Duration.ofSeconds(5);

    private final Duration stallTimeout;
    private final List<String> lostNodeIds;
    private final boolean acceptsLogLoss;
    private final Map<String, Long> receivedBytesByNodeId = new HashMap<>();

    /** The wait fails after {@code stallTimeout} in which no further arc got a leader, and no owner of the others received data. */
    LeaderWait(Duration stallTimeout, List<String> lostNodeIds, boolean acceptsLogLoss) {
        this.acceptsLogLoss = acceptsLogLoss;
        this.stallTimeout = stallTimeout;
        this.lostNodeIds = lostNodeIds;
    }

    void waitForLeaders(Supplier<ClusterStatus> statusSource) throws InterruptedException {
        long lastProgressNanos = System.nanoTime();
        long lastLogNanos = lastProgressNanos;
        int minArcCount = Integer.MAX_VALUE;
        while (true) {
            ClusterStatus status = statusSource.get();
            StatusSummary summary = StatusSummary.compute(status);
            List<Long> arcIds = findLeaderlessArcIds(status);
            if (arcIds.isEmpty() && summary.stalenessEvidence().isEmpty()) {
                return;
            }
            long nowNanos = System.nanoTime();
            if (recordReceivedBytes(status, arcIds) || arcIds.size() < minArcCount) {
                minArcCount = Math.min(minArcCount, arcIds.size());
                lastProgressNanos = nowNanos;
                if (nowNanos - lastLogNanos >= LOG_INTERVAL.toNanos()) {
                    lastLogNanos = nowNanos;
                    System.err.println(arcIds.size() + " arcs have no leader yet; their owners are catching up");
                }
            } else if (nowNanos - lastProgressNanos >= stallTimeout.toNanos()) {
                throw new ArcstoreException(
                        ErrorCode.UNAVAILABLE,
                        describeStall(arcIds.isEmpty() ? List.of(Arc.CONTROLLER_ID) : arcIds, status, summary));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Returns whether an owner of {@code arcIds} has received snapshot data since the previous status. */
    private boolean recordReceivedBytes(ClusterStatus status, List<Long> arcIds) {
        Set<String> ownerIds = arcIds.stream()
                .flatMap(arcId -> status.topology().getPlacement(arcId).getInvolvedNodes().stream())
                .collect(Collectors.toSet());
        boolean hasReceived = false;
        for (NodeReport node : status.nodes()) {
            Long byteCount = node.getCounters().get("migrated_bytes_in");
            if (byteCount != null && ownerIds.contains(node.member().id())) {
                long totalCount = byteCount + node.getCounters().getOrDefault("migrated_bytes_reused", 0L);
                Long previousCount = receivedBytesByNodeId.put(node.member().id(), totalCount);
                hasReceived |= previousCount != null && totalCount > previousCount;
            }
        }
        return hasReceived;
    }

    private String describeStall(List<Long> arcIds, ClusterStatus status, StatusSummary summary) {
        Set<Long> lossArcIds = new TreeSet<>(summary.arcsWithLogLoss());
        lossArcIds.addAll(StatusSummary.findArcsWithoutReplica(status, lostNodeIds));
        Set<String> awaitedNodeIds = new TreeSet<>();
        summary.awaitedNodesByArc().values().forEach(awaitedNodeIds::addAll);
        return arcIds.size() + " arcs, such as arc " + arcIds.getFirst() + ", have no leader after "
                + stallTimeout.toSeconds() + " s without progress; "
                + (awaitedNodeIds.isEmpty()
                        ? "see 'arcstore status'"
                        : "arcs wait for " + String.join(", ", awaitedNodeIds))
                + (lossArcIds.isEmpty()
                        ? ""
                        : ". " + lossArcIds.size()
                                + " arcs have lost log entries or all their replicas; to continue without those, "
                                + (acceptsLogLoss
                                        ? "start every unreachable owner, or name it with --lost if its disk is gone"
                                        : "add --accept-log-loss"));
    }

    static List<Long> findLeaderlessArcIds(ClusterStatus status) {
        Set<Long> ledArcIds = status.nodes().stream()
                .flatMap(node -> node.getReplicas().stream())
                .filter(replica -> !replica.liveVoters().isEmpty())
                .map(replica -> replica.arc().id())
                .collect(Collectors.toSet());
        return status.topology().getPlacements().stream()
                .map(row -> row.arc().id())
                .filter(arcId -> !ledArcIds.contains(arcId))
                .toList();
    }
}
