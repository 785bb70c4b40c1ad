package io.arcstore.cli.data;

import io.arcstore.routing.Operation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** Limits the document bytes that several importers have in flight together. It is thread-safe. */
final class ThrottledWriter {
    private final Semaphore availableBytes = new Semaphore(Importer.MAX_IN_FLIGHT_BYTES, true);
    private final Function<List<Operation>, CompletableFuture<Long>> batchWriter;

    ThrottledWriter(Function<List<Operation>, CompletableFuture<Long>> batchWriter) {
        this.batchWriter = batchWriter;
    }

    /** Blocks until {@code batch} fits the limit. */
    CompletableFuture<Long> writeBatch(List<Operation> batch) {
        int byteCount = Math.min(
                Importer.MAX_IN_FLIGHT_BYTES,
                batch.stream().mapToInt(operation -> operation.json().length).sum());
        availableBytes.acquireUninterruptibly(byteCount);
        return CompletableFuture.completedFuture(batch)
                .thenCompose(batchWriter)
                .whenComplete((_, _) -> availableBytes.release(byteCount));
    }
}
