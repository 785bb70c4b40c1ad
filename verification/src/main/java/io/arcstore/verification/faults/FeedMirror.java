package io.arcstore.verification.faults;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.Coordinate;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feature;
import io.arcstore.model.Feed;
import io.arcstore.model.Interval;
import io.arcstore.model.RootDepths;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.FeedPage;
import io.arcstore.verification.history.FeedChecker;
import io.arcstore.verification.history.ObservedChange;
import io.arcstore.verification.history.ObservedDocument;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates a feed under load, scans, and applies the changes of each shard on a thread of its own. At the end the mirror must equal the export,
 * and the changes of each audited root must agree with its history.
 *
 * <p>A gap is correct only after an override, which loses nothing here. An expired cursor is correct only in a run that fills disks; the consumer
 * then scans again, and only its mirror is checked.
 */
final class FeedMirror implements AutoCloseable {
    private static final String FEED_NAME = "mirror";
    private static final int SHARD_COUNT = 2;

    /** Exceeds every outage that a run survives, and is short enough for a long run to sweep. */
    private static final Duration RETENTION = Waits.PROGRESS_TIMEOUT.plusMinutes(1);

    private static final Feed FEED =
            Feed.define(FEED_NAME, 1, null, SHARD_COUNT, RETENTION.toSeconds(), /* hasPrevious= */ true);

    private final ArcstoreClient client;
    private final Workload workload;
    private final boolean fillsDisks;
    private final Findings findings;
    private final List<ShardConsumer> consumers = new ArrayList<>();
    private final List<CompletableFuture<Void>> threads = new ArrayList<>();
    private long creationInvokedAt;
    private long creationCompletedAt;
    private volatile boolean isLoadStopped;
    private volatile boolean isClosed;

    FeedMirror(ArcstoreClient client, Workload workload, boolean fillsDisks, Findings findings) {
        this.client = client;
        this.workload = workload;
        this.fillsDisks = fillsDisks;
        this.findings = findings;
    }

    /** Has no effect on a cluster without feeds, or a second time. */
    void startMirror(Topology topology) {
        if (!consumers.isEmpty() || !topology.isEnabled(Feature.FEEDS)) {
            return;
        }
        creationInvokedAt = findings.getElapsedNanos();
        Waits.retryUntilSuccess(
                "the creation of a feed",
                () -> client.callController(
                                new ControllerRequest.CreateFeed(FEED, ControllerRequest.ANY_EPOCH),
                                Duration.ofSeconds(10))
                        .requireType(ControllerResponse.Committed.class));
        Waits.retryUntilSuccess(
                "the start of a feed", () -> client.readFeed(new ChangeRequest.ReadFeed(FEED_NAME, 0, null, 0, 0)));
        creationCompletedAt = findings.getElapsedNanos();
        findings.logEvent("the feed has started");
        IntStream.range(0, SHARD_COUNT).forEach(shard -> consumers.add(new ShardConsumer(shard)));
        consumers.forEach(consumer -> threads.add(workload.startThread(consumer::consumeChanges)));
    }

    /** Every write has ended. */
    void stopAndCheck(Collection<RootHistory> roots) {
        isLoadStopped = true;
        threads.forEach(CompletableFuture::join);
        consumers.forEach(ShardConsumer::checkMirror);
        if (consumers.isEmpty() || !consumers.stream().allMatch(consumer -> consumer.isContinuous)) {
            return;
        }
        consumers.forEach(consumer -> runCheck(() -> FeedChecker.checkOrder(consumer.changes)));
        Map<String, List<ObservedChange>> changesByRoot = consumers.stream()
                .flatMap(consumer -> consumer.changes.stream())
                .collect(Collectors.groupingBy(change -> RootDepths.DEFAULT
                        .getRoot(Coordinate.parse(change.coordinate()))
                        .toString()));
        for (RootHistory root : roots) {
            FeedChecker checker = new FeedChecker(
                    root.getCoordinate(),
                    creationInvokedAt,
                    creationCompletedAt,
                    List.of(changesByRoot.getOrDefault(root.getCoordinate(), List.of())));
            runCheck(() -> findings.addCount(
                    "feed changes matched with acknowledged writes",
                    checker.checkHistory(root.getRecorder().getOperations())));
        }
    }

    /** Returns the changes of all shards, those of each root in order, or null if a cursor has expired. Call it after the check. */
    @Nullable
    List<ObservedChange> findAllChanges() {
        return consumers.stream().allMatch(consumer -> consumer.isContinuous)
                ? consumers.stream()
                        .flatMap(consumer -> consumer.changes.stream())
                        .toList()
                : null;
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private void runCheck(Runnable check) {
        try {
            check.run();
        } catch (AssertionError violation) {
            findings.addViolation(Promise.FEED, String.valueOf(violation.getMessage()));
        }
    }

    private final class ShardConsumer {
        private final int shard;
        private final List<ObservedChange> changes = new ArrayList<>();
        private NavigableMap<String, ObservedDocument> mirror = new TreeMap<>();
        private @Nullable String cursor;
        private boolean isContinuous = true;
        private int gapCount;

        ShardConsumer(int shard) {
            this.shard = shard;
        }

        void consumeChanges() {
            boolean isAtEnd = false;
            while (!isClosed && !isAtEnd) {
                isAtEnd = Waits.retryUntilSuccess("a page of the feed", this::consumePage);
            }
        }

        /** Returns whether it has reached the last change of the run. */
        private boolean consumePage() {
            if (cursor == null) {
                String firstCursor = client.readFeed(new ChangeRequest.ReadFeed(FEED_NAME, shard, null, 0, 0))
                        .cursor();
                mirror = exportDocuments();
                cursor = firstCursor;
                findings.logEvent("shard " + shard + " of the mirror has its export");
            }
            boolean isLast = isLoadStopped;
            FeedPage page;
            try {
                page = client.readFeed(new ChangeRequest.ReadFeed(
                        FEED_NAME, shard, cursor, ThreadLocalRandom.current().nextInt(1, 2000), isLast ? 0 : 1000));
            } catch (ArcstoreException failure) {
                if (failure.getCode() == ErrorCode.CURSOR_EXPIRED) {
                    recordLoss("expired cursors", fillsDisks);
                    isContinuous = false;
                    cursor = null;
                }
                throw failure;
            }
            List<ObservedChange> observed = page.changes().stream()
                    .map(change -> ObservedChange.of(change, RootHistory::decodeValue))
                    .toList();
            for (ObservedChange change : observed) {
                if (change.type() == ChangeRecord.Type.GAP) {
                    gapCount++;
                } else {
                    change.applyTo(mirror);
                    changes.add(change);
                }
            }
            findings.addCount("feed changes", observed.size());
            cursor = page.cursor();
            return isLast && observed.isEmpty();
        }

        private void recordLoss(String kind, boolean isPermitted) {
            findings.incrementCount("feed " + kind);
            if (!isPermitted) {
                findings.addViolation(Promise.FEED, "shard " + shard + " has " + kind + " without a cause");
            }
        }

        void checkMirror() {
            if (gapCount > 0) {
                recordLoss(
                        "gaps",
                        Waits.retryUntilSuccess("the topology", client::fetchTopology)
                                        .getCluster()
                                        .findLastOverride()
                                != null);
            }
            Map<String, ObservedDocument> exported = exportDocuments();
            Stream.concat(mirror.keySet().stream(), exported.keySet().stream())
                    .distinct()
                    .forEach(coordinate -> findings.checkPromise(
                            Promise.FEED,
                            Objects.equals(mirror.get(coordinate), exported.get(coordinate)),
                            () -> "the mirror has " + mirror.get(coordinate) + ", and the export "
                                    + exported.get(coordinate)));
        }

        private NavigableMap<String, ObservedDocument> exportDocuments() {
            Interval hashes = FEED.createFilter(shard, RootDepths.DEFAULT).getInterval();
            return new ConcurrentExport(client, workload).exportDocuments(hashes);
        }
    }
}
