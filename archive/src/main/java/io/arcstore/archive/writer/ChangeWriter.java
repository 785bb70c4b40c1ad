package io.arcstore.archive.writer;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.ArchiveFile;
import io.arcstore.protocol.ArchiveRequest;
import io.arcstore.protocol.ArchiveResponse;
import io.arcstore.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Divides the changes of some seconds by root hash among as many nodes as their rate needs. A low rate then yields one object. */
final class ChangeWriter {
    private static final long SHARD_BYTES = ArchiveWorker.CHANGE_FILE_BYTES / 2;
    private static final int RECORD_OVERHEAD_BYTES = 256;
    private static final int ATTEMPT_COUNT = 3;
    private static final long MAX_WINDOW_SECONDS = 600;

    /** What a node gets of a backlog in one task, at the last rate. */
    private static final long MAX_TASK_BYTES = 64 << 20;

    private final ArchiveHost host;
    private final long createdEpoch;
    private long bytesPerSecond = Integer.MAX_VALUE;
    private long windowSeconds = 8;
    private int nextNodeIndex;

    ChangeWriter(ArchiveHost host, long createdEpoch) {
        this.host = host;
        this.createdEpoch = createdEpoch;
    }

    /** Returns how many seconds one call of {@link #writeChanges} should take at most. */
    long getWindowSeconds() {
        return windowSeconds;
    }

    /** Returns the durable files of all changes from {@code firstSecond} to {@code endSecond}, exclusive, which all arcs have resolved. */
    List<ArchiveFile> writeChanges(long firstSecond, long endSecond, List<String> nodeIds) throws InterruptedException {
        long seconds = endSecond - firstSecond;
        int shardCount = Math.clamp(Math.ceilDiv(bytesPerSecond * seconds, SHARD_BYTES), 1, nodeIds.size());
        long width = Long.divideUnsigned(-1, shardCount);
        List<CompletableFuture<Response>> calls = new ArrayList<>();
        for (int shard = 0; shard < shardCount; shard++) {
            long lastHash = shard == shardCount - 1 ? -1 : (shard + 1) * width - 1;
            nextNodeIndex = (nextNodeIndex + 1) % nodeIds.size();
            calls.add(callWorker(
                    new ArchiveRequest.WriteChangeFiles(createdEpoch, shard * width, lastHash, firstSecond, endSecond),
                    nodeIds,
                    nextNodeIndex,
                    ATTEMPT_COUNT));
        }
        List<ArchiveFile> files = new ArrayList<>();
        long previousWindowSeconds = windowSeconds;
        // Unless all tasks succeed, the next attempt is smaller and has all nodes.
        windowSeconds = Math.max(1, seconds / 2);
        bytesPerSecond = Integer.MAX_VALUE;
        try {
            CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)).get();
        } catch (ExecutionException e) {
            throw new ArcstoreException(ErrorCode.UNAVAILABLE, String.valueOf(e.getCause()));
        }
        calls.forEach(call -> files.addAll(
                call.resultNow().requireType(ArchiveResponse.WrittenFiles.class).files()));
        bytesPerSecond = files.stream()
                        .mapToLong(file -> file.jsonBytes() + file.recordCount() * RECORD_OVERHEAD_BYTES)
                        .sum()
                / seconds;
        windowSeconds = Math.clamp(
                nodeIds.size() * MAX_TASK_BYTES / (bytesPerSecond + 1),
                1,
                Math.min(MAX_WINDOW_SECONDS, 2 * previousWindowSeconds));
        return files;
    }

    private CompletableFuture<Response> callWorker(
            ArchiveRequest.WriteChangeFiles task, List<String> nodeIds, int nodeIndex, int attemptCount) {
        return host.callNode(nodeIds.get(nodeIndex % nodeIds.size()), task, ArchiveWorker.TASK_TIMEOUT)
                .thenCompose(response -> response instanceof Response.ErrorResponse && attemptCount > 1
                        ? callWorker(task, nodeIds, nodeIndex + 1, attemptCount - 1)
                        : CompletableFuture.completedFuture(response));
    }
}
