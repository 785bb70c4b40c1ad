package io.arcstore.server.archive;

import io.arcstore.archive.format.Manifest;
import io.arcstore.archive.writer.ArchiveHost;
import io.arcstore.archive.writer.IndexHistory;
import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ChangeFilter;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Topology;
import io.arcstore.node.Node;
import io.arcstore.node.archive.BaseScan;
import io.arcstore.node.capture.ChangeReader;
import io.arcstore.protocol.ArchiveRequest;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.server.net.NodeLoop;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs each call on the event loop of a node, and blocks the calling thread until its result. */
final class NodeArchiveHost implements ArchiveHost {
    /** Ends a wait for a loop that has stopped, or for a stalled disk. */
    private static final Duration LOOP_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);
    private static final int PAGE_BYTES = 1 << 20;
    private static final int READER_BYTES = 4 << 20;

    /** A reader tries another owner after each failure, so this many rounds find the leaders of all arcs. */
    private static final int ATTEMPT_COUNT = 8;

    private final Node node;
    private final NodeLoop loop;
    private final IndexHistory indexHistory = new IndexHistory();

    /** It knows the leaders from the last survey. A running survey owns it. Only the loop uses these two. */
    private @Nullable ChangeReader idleSurveyReader;

    private long surveyEpoch;

    NodeArchiveHost(Node node, NodeLoop loop) {
        this.node = node;
        this.loop = loop;
    }

    @Override
    public Topology getTopology() {
        return Objects.requireNonNull(node.getTopology());
    }

    @Override
    public List<Manifest.IndexSet> listIndexHistory() {
        return indexHistory.listIndexSets();
    }

    /** Call it after each change of the topology. Any node can become the coordinator while the archive is behind. */
    void recordIndexes() {
        indexHistory.recordDefinitions(
                Instant.now().getEpochSecond(),
                getTopology().getCluster().getIndexCatalog().listDefinitions());
    }

    @Override
    public ArcSurvey surveyArcs(long createdEpoch, long endSecond) throws InterruptedException {
        return retryRound(result -> {
            if (node.getHistoryGuard().isSuperseded()) {
                throw new ArcstoreException(ErrorCode.UNAVAILABLE, "the node may hold a superseded history");
            }
            ChangeReader reader = idleSurveyReader != null && surveyEpoch == createdEpoch
                    ? idleSurveyReader
                    : node.getArchiveSource().createReader(ChangeFilter.ALL, createdEpoch);
            idleSurveyReader = null;
            reader.pollArcs(endSecond == 0 ? ChangeRequest.NO_SECOND : endSecond - 1, failure -> {
                idleSurveyReader = reader;
                surveyEpoch = createdEpoch;
                completeRound(
                        result,
                        failure,
                        () -> new ArcSurvey(
                                reader.getMedianClockSecond(),
                                reader.getCompleteSecond(),
                                reader.getRetainedSecond(),
                                reader.getResolvedSecond(),
                                reader.getNewestSecond(),
                                reader.getGapSecond(),
                                reader.listLeaderIds()));
            });
        });
    }

    @Override
    public void confirmArchive(long createdEpoch) throws InterruptedException {
        this.<Response>awaitLoop(result -> node.getArchiveSource()
                        .callController(
                                new ControllerRequest.ConfirmArchive(createdEpoch),
                                PROBE_TIMEOUT.toNanos(),
                                result::complete))
                .requireType(ControllerResponse.Committed.class);
    }

    @Override
    public @Nullable List<Arc> findCoveringArcs(Interval interval) throws InterruptedException {
        return this.<Optional<List<Arc>>>awaitLoop(result -> result.complete(
                        Optional.ofNullable(node.getArchiveSource().findCoveringArcs(interval))))
                .orElse(null);
    }

    @Override
    public CompletableFuture<Response> callNode(String nodeId, Request request, Duration timeout) {
        CompletableFuture<Response> result = new CompletableFuture<>();
        loop.execute(() -> {
            node.getArchiveSource().callNode(nodeId, request, timeout.toNanos(), result::complete);
            scheduleProbe(nodeId, result);
        });
        return result;
    }

    /** A paused or partitioned node keeps its connection, and would hold its task until the timeout. */
    private void scheduleProbe(String nodeId, CompletableFuture<Response> result) {
        loop.schedule(PROBE_INTERVAL.toNanos(), () -> {
            if (result.isDone()) {
                return;
            }
            node.getArchiveSource()
                    .callNode(nodeId, new Request.GetTopology(Long.MAX_VALUE), PROBE_TIMEOUT.toNanos(), response -> {
                        if (response instanceof Response.ErrorResponse) {
                            result.complete(response);
                        } else {
                            scheduleProbe(nodeId, result);
                        }
                    });
        });
    }

    @Override
    public ChangeStream openChanges(long createdEpoch, ChangeFilter filter, long firstSecond, long endSecond)
            throws InterruptedException {
        ChangeReader reader = awaitLoop(result -> {
            ChangeReader created = node.getArchiveSource().createReader(filter, createdEpoch);
            created.selectSeconds(firstSecond, endSecond);
            result.complete(created);
        });
        return () -> this.<Optional<List<ChangeRecord>>>retryRound(result -> {
                    if (reader.getPosition().second() >= endSecond) {
                        result.complete(Optional.empty());
                        return;
                    }
                    reader.fetchChanges(
                            READER_BYTES,
                            /* advancesIdleArcs= */ true,
                            failure -> completeRound(
                                    result,
                                    failure,
                                    () -> Optional.of(reader.takeChanges(Integer.MAX_VALUE, Integer.MAX_VALUE).stream()
                                            .filter(change -> change.getSecond() < endSecond)
                                            .toList())));
                })
                .orElse(null);
    }

    @Override
    public DocumentStream openDocuments(ArchiveRequest.WriteBaseFile request) throws InterruptedException {
        BaseScan scan = awaitLoop(result -> {
            BaseScan opened = node.getArchiveSource().openBaseScan(request);
            if (!result.complete(opened)) {
                opened.close();
            }
        });
        return new DocumentStream() {
            @Override
            public long getEndSecond() {
                return scan.getEndSecond();
            }

            @Override
            public List<StoredDocument> readDocuments() throws InterruptedException {
                Optional<List<StoredDocument>> page = awaitLoop(result -> scan.readPage(PAGE_BYTES, result::complete));
                return page.orElseThrow(
                        () -> new ArcstoreException(ErrorCode.DATA_DAMAGED, "arc " + request.arcId() + " is damaged"));
            }

            @Override
            public void close() {
                loop.execute(scan::close);
            }
        };
    }

    private static <T> void completeRound(
            CompletableFuture<T> result, Response.@Nullable ErrorResponse failure, Supplier<T> value) {
        if (failure == null) {
            result.complete(value.get());
        } else {
            result.completeExceptionally(new ArcstoreException(failure.code(), failure.message()));
        }
    }

    private <T> T retryRound(Consumer<CompletableFuture<T>> round) throws InterruptedException {
        for (int attempt = 1; ; attempt++) {
            try {
                return awaitLoop(round);
            } catch (ArcstoreException e) {
                if (e.getCode() != ErrorCode.UNAVAILABLE || attempt == ATTEMPT_COUNT) {
                    throw e;
                }
                Thread.sleep(RETRY_DELAY);
            }
        }
    }

    /** After a timeout {@code task} may still be running, so its code, OUTCOME_UNKNOWN, is not retried. */
    private <T> T awaitLoop(Consumer<CompletableFuture<T>> task) throws InterruptedException {
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.execute(() -> {
            try {
                task.accept(result);
            } catch (ArcstoreException refusal) {
                result.completeExceptionally(refusal);
            }
        });
        try {
            return result.get(LOOP_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException e) {
            throw (ArcstoreException) Objects.requireNonNull(e.getCause());
        } catch (TimeoutException e) {
            if (result.cancel(false) || result.isCompletedExceptionally()) {
                throw new ArcstoreException(ErrorCode.OUTCOME_UNKNOWN, "the node has not answered in " + LOOP_TIMEOUT);
            }
            return result.resultNow();
        }
    }
}
