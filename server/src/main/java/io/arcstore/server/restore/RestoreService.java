package io.arcstore.server.restore;

import io.arcstore.archive.format.Archive;
import io.arcstore.archive.format.DamagedArchiveException;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.BulkWriters;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Topology;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.RestoreCounts;
import io.arcstore.protocol.RestoreProgress;
import io.arcstore.protocol.RestoreRequest;
import io.arcstore.protocol.RestoreTask;
import io.arcstore.server.bulk.Retries;
import io.arcstore.server.bulk.ThrottledWriter;
import io.arcstore.server.net.NodeConfiguration;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the tasks of {@link RestoreRequest}s, each on a thread of its own and with a client of the cluster. It stores nothing: the command repeats
 * the tasks that a node loses. It is thread-safe.
 */
public final class RestoreService implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RestoreService.class);
    private static final long MAX_WAIT_MILLIS = 1000;

    /** About four times what a task can hold: a root, the changes that it sorts, and its writes in flight. */
    private static final long HEAP_BYTES_PER_TASK = 256 << 20;

    private static final int MAX_TASK_COUNT = 16;

    /** All nodes run tasks, so more only lengthens their queues, which costs polls of the leaders and garbage collections. See journal/restore.md. */
    private static final int MAX_IN_FLIGHT_BYTES_PER_TASK = 384 << 10;

    private final NodeConfiguration configuration;
    private final Map<Long, RunningTask> tasks = new ConcurrentHashMap<>();
    private final Semaphore permits;
    private final ReadPacer pacer;

    /** Slows the reading of archives while the node serves pages. */
    @FunctionalInterface
    public interface ReadPacer {
        /** Runs {@code task} on any thread, once {@code byteCount} more bytes may be read. */
        void submitTask(long byteCount, Runnable task);
    }

    public RestoreService(NodeConfiguration configuration, ReadPacer pacer) {
        this.pacer = pacer;
        this.configuration = configuration;
        this.permits = new Semaphore(Math.clamp(configuration.heapBytes() / HEAP_BYTES_PER_TASK, 1, MAX_TASK_COUNT));
    }

    /** The result completes normally, on any thread. */
    public CompletableFuture<Response> answerRequest(RestoreRequest request, @Nullable Topology topology) {
        if (request instanceof RestoreRequest.StartTask start
                && topology != null
                && !tasks.containsKey(start.taskId())) {
            if (!permits.tryAcquire()) {
                return refuseRequest(ErrorCode.OVERLOADED, "runs as many tasks of restores as its memory allows");
            }
            new RunningTask(start, topology).startTask();
        }
        RunningTask task = tasks.get(request.taskId());
        return task == null
                ? refuseRequest(ErrorCode.UNAVAILABLE, "does not have the task of the restore")
                : task.awaitProgress();
    }

    @Override
    public void close() {
        tasks.values().forEach(task -> task.thread.interrupt());
    }

    private CompletableFuture<Response> refuseRequest(ErrorCode code, String reason) {
        return CompletableFuture.completedFuture(
                Response.ErrorResponse.of(code, "node " + configuration.member().id() + " " + reason));
    }

    private RestoreProgress.Failure describeFailure(Throwable failure) {
        String prefix = "node " + configuration.member().id() + ": ";
        return switch (failure) {
            case CompletionException _, UncheckedIOException _
            when failure.getCause() != null -> describeFailure(failure.getCause());
            case ArcstoreException refusal ->
                new RestoreProgress.Failure(
                        refusal.getCode(),
                        prefix + refusal.getMessage(),
                        refusal.getCode() != ErrorCode.NOT_FOUND && Retries.isTransient(refusal.getCode()));
            case NoSuchFileException missing ->
                new RestoreProgress.Failure(
                        null, prefix + "the object " + missing.getFile() + " of the archive is missing", false);
            case DamagedArchiveException damage ->
                new RestoreProgress.Failure(null, prefix + damage.getMessage(), false);
            case IOException other -> new RestoreProgress.Failure(null, prefix + other, true);
            default -> {
                LOGGER.error("A task of a restore has failed.", failure);
                yield new RestoreProgress.Failure(null, prefix + failure, false);
            }
        };
    }

    private final class RunningTask {
        private static final int DOCUMENTS_PER_REPORT = 1024;

        private final long taskId;
        private final Thread thread;
        private final CompletableFuture<RestoreProgress> result = new CompletableFuture<>();
        private volatile RestoreCounts counts = RestoreCounts.ZERO;
        private volatile long lastRequestNanos = System.nanoTime();
        private long documentCount;

        RunningTask(RestoreRequest.StartTask request, Topology topology) {
            this.taskId = request.taskId();
            this.thread = Thread.ofPlatform().daemon().name("restore").unstarted(() -> runTask(request, topology));
        }

        void startTask() {
            tasks.put(taskId, this);
            thread.start();
            expireIfAbandoned();
        }

        CompletableFuture<Response> awaitProgress() {
            lastRequestNanos = System.nanoTime();
            return result.copy()
                    .completeOnTimeout(new RestoreProgress(counts, false, null), MAX_WAIT_MILLIS, TimeUnit.MILLISECONDS)
                    .thenApply(progress -> progress);
        }

        private void expireIfAbandoned() {
            if (System.nanoTime() - lastRequestNanos > TimeUnit.SECONDS.toNanos(RestoreRequest.TASK_TIMEOUT_SECONDS)) {
                tasks.remove(taskId);
                thread.interrupt();
            } else {
                CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(this::expireIfAbandoned);
            }
        }

        private void runTask(RestoreRequest.StartTask request, Topology topology) {
            RestoreProgress progress;
            try {
                progress = new RestoreProgress(restoreRange(request, topology), true, null);
            } catch (IOException | RuntimeException failure) {
                progress = new RestoreProgress(counts, true, describeFailure(failure));
            } finally {
                permits.release();
            }
            result.complete(progress);
        }

        private RestoreCounts restoreRange(RestoreRequest.StartTask request, Topology topology) throws IOException {
            request.location().checkFields();
            RestoreTask task = request.task();
            RootDepths rootDepths = topology.getSettings().rootDepths();
            List<String> seeds = topology.getCluster().members().stream()
                    .map(Member::address)
                    .toList();
            try (Archive archive = Archive.openArchive(request.location());
                    ArcstoreClient client = BulkWriters.openClient(configuration
                            .credentials()
                            .toClientOptions(seeds)
                            .withClusterId(topology.getClusterId()))) {
                ThrottledWriter writer = new ThrottledWriter(
                        MAX_IN_FLIGHT_BYTES_PER_TASK,
                        batch -> BulkWriters.writeRestoreBatch(client, task.restoreId(), batch));
                RangeRestorer restorer = new RangeRestorer(
                        task, rootDepths, cursor -> client.exportPageAsync(null, cursor), writer::writeBatch);
                new ArchiveReader(archive, request, new RestoreMapping(task.selection(), rootDepths), pacer)
                        .readDocuments(configuration.dataDirectory(), document -> addDocument(restorer, document));
                return restorer.finishRange();
            }
        }

        private void addDocument(RangeRestorer restorer, StoredDocument document) {
            if (Thread.currentThread().isInterrupted()) {
                throw new UncheckedIOException(new InterruptedIOException("the task was abandoned"));
            }
            restorer.addDocument(document);
            if (++documentCount % DOCUMENTS_PER_REPORT == 0) {
                counts = restorer.getCounts();
            }
        }
    }
}
