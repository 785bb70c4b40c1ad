package io.arcstore.node.transaction;

import io.arcstore.model.Placement;
import io.arcstore.node.change.TransactionRow;
import io.arcstore.node.core.Counter;
import io.arcstore.node.evaluation.ArcLeader;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.CommitResponse;
import io.arcstore.protocol.DeferredTask;
import io.arcstore.protocol.write.PartAddress;
import io.arcstore.protocol.write.TransactionAttempt;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Asks the deciders about the old intents of one leader, and aborts those that will never commit. An abort has no record and is sent only
 * once, so this covers lost aborts, late prepares, and deciders that have failed over.
 *
 * <p>The commit row of a primary has the id of its intent, and is watched too. Only after an accepted loss can it outlive that of its decider.
 */
final class IntentResolver {
    /** An intent is old at the second scan that finds it. */
    private static final long SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The scans between two queries for one intent double up to this. */
    private static final int MAX_SKIPPED_SCANS = 8;

    /** An intent that delays nobody is old only after this many. On a slow network or under load, the queries would double the work of a decider. */
    private static final int UNCONTENDED_SCANS = 10;

    private static final int MAX_PENDING_QUERIES = 256;

    private final CommitServices services;
    private final ArcLeader leader;
    private final RowStep.Submitter submitter;
    private final DeferredTask scanTask;
    private Map<Long, Watch> watchesByIntentId = Map.of();
    private int pendingCount;

    private static final class Watch {
        int scanCount;
        int remainingScans = 1;
        int skippedScans = 1;
        boolean isPending;
    }

    IntentResolver(CommitServices services, ArcLeader leader, RowStep.Submitter submitter) {
        this.services = services;
        this.leader = leader;
        this.submitter = submitter;
        this.scanTask = new DeferredTask(services.scheduler(), SCAN_INTERVAL_NANOS, this::scanIntents);
    }

    /** Scans the applied rows until there are none. */
    void watchIntents() {
        if (leader.isLeading() && !leader.getMachine().getTransactionRows().isEmpty()) {
            scanTask.request();
        }
    }

    private void scanIntents() {
        Map<Long, Watch> previous = watchesByIntentId;
        watchesByIntentId = new HashMap<>();
        List<TransactionRow> rows =
                leader.isLeading() ? leader.getMachine().getTransactionRows().listRows() : List.of();
        Set<Long> contendedRootHashes = leader.getLocks().takeContendedRoots();
        for (TransactionRow row : rows) {
            if (row instanceof TransactionRow.Commit commit && commit.decision() != null) {
                continue;
            }
            Watch watch = Objects.requireNonNullElseGet(previous.get(row.id()), Watch::new);
            watchesByIntentId.put(row.id(), watch);
            watch.scanCount++;
            if (watch.remainingScans > 0) {
                watch.remainingScans--;
            } else if (!watch.isPending
                    && pendingCount < MAX_PENDING_QUERIES
                    && (watch.scanCount >= UNCONTENDED_SCANS
                            || isPlacementWaiting()
                            || (row instanceof TransactionRow.Intent intent
                                    && contendedRootHashes.contains(intent.getRootHash())))) {
                queryDecider(row.id(), row.attempt(), watch);
            }
        }
        watchIntents();
    }

    /** A split and a fence wait for intents. */
    private boolean isPlacementWaiting() {
        Placement placement = leader.getReplica().findPlacement();
        return placement != null
                && (placement.split() != null
                        || placement.isFencePending(leader.getMachine().getArc()));
    }

    private void queryDecider(long intentId, TransactionAttempt attempt, Watch watch) {
        watch.isPending = true;
        pendingCount++;
        PartAddress decider = PartAddress.ofPosition(attempt.decider());
        services.callPart(
                decider, arcId -> new CommitRequest.QueryIntent(arcId, decider, attempt.id(), intentId), response -> {
                    pendingCount--;
                    watch.isPending = false;
                    watch.remainingScans = watch.skippedScans;
                    watch.skippedScans = Math.min(2 * watch.skippedScans, MAX_SKIPPED_SCANS);
                    if (response instanceof CommitResponse.IntentStatus status && status.isAborted()) {
                        services.counters().increment(Counter.RESOLVED_INTENTS);
                        submitter.submitStep(step -> step.abortIntent(intentId), _ -> {});
                    }
                });
    }
}
