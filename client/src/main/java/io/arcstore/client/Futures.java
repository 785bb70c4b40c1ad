package io.arcstore.client;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/**
 * Waits for the futures of a client, on any thread but an I/O thread. An interrupt ends the wait and stays pending. A thread that
 * is already interrupted starts no call.
 */
final class Futures {
    private static final FastThreadLocal<Boolean> IS_IO_THREAD = new FastThreadLocal<>();

    private Futures() {}

    static void markIoThread() {
        IS_IO_THREAD.set(true);
    }

    static boolean isIoThread() {
        return IS_IO_THREAD.isSet();
    }

    static void requireOtherThread() {
        if (isIoThread()) {
            throw new IllegalStateException("a blocking call on the I/O thread "
                    + Thread.currentThread().getName() + " would deadlock; use the asynchronous form");
        }
    }

    /** Starts {@code call}, which changes nothing, and waits for it. */
    static <T> T await(Supplier<CompletableFuture<T>> call) {
        return awaitCall(call, ErrorCode.UNAVAILABLE);
    }

    /** Starts {@code call}, which can take effect after an interrupt, and waits for it. */
    static <T> T awaitChange(Supplier<CompletableFuture<T>> call) {
        return awaitCall(call, ErrorCode.OUTCOME_UNKNOWN);
    }

    private static <T> T awaitCall(Supplier<CompletableFuture<T>> call, ErrorCode codeAfterInterrupt) {
        requireOtherThread();
        if (Thread.currentThread().isInterrupted()) {
            throw new ArcstoreException(ErrorCode.UNAVAILABLE, "the thread was interrupted before the call");
        }
        try {
            return call.get().get();
        } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
            ArcstoreException failure =
                    new ArcstoreException(codeAfterInterrupt, "the thread was interrupted during the call");
            failure.initCause(interrupt);
            throw failure;
        } catch (ExecutionException failure) {
            if (failure.getCause() instanceof ArcstoreException cause) {
                // A new exception has the stack trace of the caller.
                throw new ArcstoreException(
                        cause.getCode(), String.valueOf(cause.getMessage()), cause.getOperationIndex());
            }
            throw new CompletionException(failure.getCause());
        }
    }
}
