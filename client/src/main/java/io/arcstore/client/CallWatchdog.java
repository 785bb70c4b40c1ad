package io.arcstore.client;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Ends the overdue calls of an I/O thread that a callback of the application blocks. Their timers are tasks of that thread, so they
 * would otherwise wait as long as the callback does. A thread that is slow for any other reason ends its calls itself.
 */
final class CallWatchdog implements AutoCloseable {
    private static final long CHECK_INTERVAL_MILLIS = 250;

    /** One callback must span this many checks, about 1 s. Unlike elapsed time, the count excludes pauses of the whole JVM. */
    private static final int CHECKS_UNTIL_BLOCKED = 5;

    private final Set<WatchedCall> calls = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("arcstore-watchdog", true));

    private final List<CallbackTracker> loops;

    /** The last callback that a check has found running on each loop. It belongs to {@link #timer}. */
    private final Map<CallbackTracker, Observation> observations = new HashMap<>();

    private record Observation(long callbackId, int checkCount) {}

    /** A call with a timeout. Its loop and the watchdog compete to start it and to end it. */
    final class WatchedCall {
        private final CallbackTracker loop;
        private final CompletableFuture<?> future;
        private final long timeoutNanos;
        private final boolean isWrite;

        // Guarded by this.
        private long startNanos = System.nanoTime();
        private boolean isStarted;
        private boolean isExpired;

        private WatchedCall(CallbackTracker loop, CompletableFuture<?> future, long timeoutNanos, boolean isWrite) {
            this.loop = loop;
            this.future = future;
            this.timeoutNanos = timeoutNanos;
            this.isWrite = isWrite;
        }

        /** Returns false if the call has been reported as never sent. */
        synchronized boolean tryStart() {
            // The router, and the node of a write, count the timeout from now, so the call must not be ended before.
            startNanos = System.nanoTime();
            isStarted = !isExpired;
            return isStarted;
        }

        void stopWatching() {
            calls.remove(this);
        }

        private synchronized void expireIfOverdue() {
            if (System.nanoTime() - startNanos > timeoutNanos) {
                isExpired = true;
                stopWatching();
                ArcstoreException failure = new ArcstoreException(
                        isWrite && isStarted ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE,
                        "the call timed out while the I/O thread of the client was blocked; callbacks of its futures must not block");
                // The callbacks of this call can block too.
                var unused = CompletableFuture.runAsync(() -> future.completeExceptionally(failure));
            }
        }
    }

    CallWatchdog(List<CallbackTracker> loops) {
        this.loops = loops;
        var unused = timer.scheduleWithFixedDelay(
                this::checkCalls, CHECK_INTERVAL_MILLIS, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    WatchedCall watchCall(CallbackTracker loop, CompletableFuture<?> future, long timeoutNanos, boolean isWrite) {
        WatchedCall call = new WatchedCall(loop, future, timeoutNanos, isWrite);
        calls.add(call);
        return call;
    }

    @Override
    public void close() {
        timer.shutdown();
    }

    private void checkCalls() {
        for (CallbackTracker loop : loops) {
            long callbackId = loop.getRunningCallbackId();
            if (callbackId == CallbackTracker.NO_CALLBACK) {
                continue;
            }
            Observation previous = observations.get(loop);
            int checkCount = previous != null && previous.callbackId() == callbackId ? previous.checkCount() + 1 : 1;
            observations.put(loop, new Observation(callbackId, checkCount));
            if (checkCount >= CHECKS_UNTIL_BLOCKED) {
                for (WatchedCall call : calls) {
                    if (call.loop == loop && loop.getRunningCallbackId() == callbackId) {
                        call.expireIfOverdue();
                    }
                }
            }
        }
    }
}
