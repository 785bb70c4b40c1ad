package io.arcstore.cli.data;

import io.arcstore.routing.Operation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;

/** Limits the bytes that one or more importers have in flight together, by an {@link InFlightWindow}. It is thread-safe. */
final class ThrottledWriter {
    /** Its holder is the next to be admitted, so small batches cannot starve a large one. */
    private final Lock admissionLock = new ReentrantLock(true);

    private final Lock windowLock = new ReentrantLock();
    private final Condition bytesReleased = windowLock.newCondition();
    private final InFlightWindow window = new InFlightWindow();
    private final Function<List<Operation>, CompletableFuture<Long>> batchWriter;

    ThrottledWriter(Function<List<Operation>, CompletableFuture<Long>> batchWriter) {
        this.batchWriter = batchWriter;
    }

    /** Blocks until {@code batch} fits the limit. */
    CompletableFuture<Long> writeBatch(List<Operation> batch) {
        long byteCount = batch.stream()
                .mapToLong(operation -> operation.coordinate().length() + operation.json().length)
                .sum();
        acquireBytes(byteCount);
        long startNanos = System.nanoTime();
        return CompletableFuture.completedFuture(batch)
                .thenCompose(batchWriter)
                .whenComplete((_, _) -> releaseBytes(byteCount, System.nanoTime() - startNanos));
    }

    private void acquireBytes(long byteCount) {
        admissionLock.lock();
        windowLock.lock();
        try {
            while (!window.tryAcquire(byteCount)) {
                bytesReleased.awaitUninterruptibly();
            }
        } finally {
            windowLock.unlock();
            admissionLock.unlock();
        }
    }

    private void releaseBytes(long byteCount, long latencyNanos) {
        windowLock.lock();
        try {
            window.releaseBytes(byteCount, latencyNanos);
            bytesReleased.signal();
        } finally {
            windowLock.unlock();
        }
    }
}
