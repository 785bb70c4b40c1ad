package io.arcstore.server.http;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Bounds the large replies that are being rendered or sent. The size of a result is known only when it has arrived, so
 * one that does not fit is discarded, and its read is repeated once the bytes have been reserved, in arrival order.
 * A write cannot be repeated, so its result waits in the same queue, within a limit of its own.
 */
final class LargeReplyBudget {
    private static final int PERMIT_BYTES = 64 << 10;

    private static final int WAITING_BYTES_PER_LIMIT_BYTE = 4;

    private final int permitCount;
    private final long maxWaitingBytes;
    private final AtomicLong waitingBytes = new AtomicLong();
    private final Semaphore permits;
    private final Duration maxWait;

    LargeReplyBudget(long limitBytes, Duration maxWait) {
        this.permitCount = Math.clamp(limitBytes / PERMIT_BYTES, 1, Integer.MAX_VALUE);
        this.maxWaitingBytes = WAITING_BYTES_PER_LIMIT_BYTE * limitBytes;
        this.permits = new Semaphore(permitCount, true);
        this.maxWait = maxWait;
    }

    Reservation createReservation() {
        return new Reservation();
    }

    /** The share of the current request of one connection. */
    final class Reservation {
        private final AtomicInteger heldPermitCount = new AtomicInteger();

        /** Yields the reply of {@code handler} once it is small or reserved. A reply above the limit takes all of it. */
        CompletableFuture<Reply> runRequest(Supplier<CompletableFuture<Reply>> handler, BooleanSupplier isRepeatable) {
            return handler.get().thenCompose(reply -> {
                if (reply.estimatedBytes() <= PERMIT_BYTES) {
                    return CompletableFuture.completedFuture(reply);
                }
                int neededCount = (int) Math.min(permitCount, Math.ceilDiv(reply.estimatedBytes(), PERMIT_BYTES));
                if (tryHoldPermits(neededCount, Duration.ZERO)) {
                    return CompletableFuture.completedFuture(reply);
                }
                release();
                if (!isRepeatable.getAsBoolean()) {
                    return holdReply(reply, neededCount);
                }
                return CompletableFuture.runAsync(() -> awaitPermits(neededCount), Thread::startVirtualThread)
                        .thenCompose(_ -> runRequest(handler, isRepeatable));
            });
        }

        boolean isHeld() {
            return heldPermitCount.get() > 0;
        }

        boolean isDelayingOthers() {
            return isHeld() && permits.hasQueuedThreads();
        }

        void release() {
            if (isHeld()) {
                permits.release(heldPermitCount.getAndSet(0));
            }
        }

        private CompletableFuture<Reply> holdReply(Reply reply, int neededCount) {
            long byteCount = reply.estimatedBytes();
            boolean canWait = waitingBytes.getAndAdd(byteCount) < maxWaitingBytes;
            return CompletableFuture.supplyAsync(
                    () -> {
                        boolean isReserved = canWait && tryHoldPermits(neededCount, maxWait);
                        waitingBytes.addAndGet(-byteCount);
                        return isReserved
                                ? reply
                                : Reply.ofError(
                                        ErrorCode.OUTCOME_UNKNOWN,
                                        "the write was applied, but the server had no memory for its response of "
                                                + byteCount + " bytes");
                    },
                    Thread::startVirtualThread);
        }

        private void awaitPermits(int neededCount) {
            if (!tryHoldPermits(neededCount, maxWait)) {
                throw new ArcstoreException(
                        ErrorCode.OVERLOADED,
                        "the server had no memory for a large response within " + maxWait.toMillis()
                                + " ms; retry later");
            }
        }

        private boolean tryHoldPermits(int neededCount, Duration timeout) {
            int missingCount = neededCount - heldPermitCount.get();
            try {
                if (missingCount > 0 && permits.tryAcquire(missingCount, timeout.toNanos(), TimeUnit.NANOSECONDS)) {
                    heldPermitCount.addAndGet(missingCount);
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
            return heldPermitCount.get() >= neededCount;
        }
    }
}
