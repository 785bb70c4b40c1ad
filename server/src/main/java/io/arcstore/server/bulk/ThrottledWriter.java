package io.arcstore.server.bulk;

import io.arcstore.routing.Operation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;

/** Limits the bytes that one or more importers have in flight together, by an {@link InFlightWindow}. It is thread-safe. */
public final class ThrottledWriter {
    public static final int MAX_IN_FLIGHT_BYTES = 8 << 20;

    /** Its holder is the next to be admitted, so small batches cannot starve a large one. */
    private final Lock admissionLock = new ReentrantLock(true);

    private final Lock windowLock = new ReentrantLock();
    private final Condition bytesReleased = windowLock.newCondition();
    private final InFlightWindow window;
    private final Function<List<Operation>, CompletableFuture<Long>> batchWriter;

    public ThrottledWriter(Function<List<Operation>, CompletableFuture<Long>> batchWriter) {
        this(MAX_IN_FLIGHT_BYTES, batchWriter);
    }

    public ThrottledWriter(int maxInFlightBytes, Function<List<Operation>, CompletableFuture<Long>> batchWriter) {
        this.window = new InFlightWindow(maxInFlightBytes);
        this.batchWriter = batchWriter;
    }

    public static long countBytes(List<Operation> batch) {
        return batch.stream()
                .mapToLong(operation -> operation.coordinate().length() + operation.json().length)
                .sum();
    }

    /** Blocks until {@code batch} fits the limit. */
    public CompletableFuture<Long> writeBatch(List<Operation> batch) {
        long byteCount = countBytes(batch);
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
