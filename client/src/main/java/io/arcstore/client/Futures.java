package io.arcstore.client;

import io.arcstore.model.ArcstoreException;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Waits for the futures of a client, on any thread but an I/O thread. */
final class Futures {
    private static final FastThreadLocal<Boolean> IS_IO_THREAD = new FastThreadLocal<>();

    private Futures() {}

    static void markIoThread() {
        IS_IO_THREAD.set(true);
    }

    static boolean isIoThread() {
        return IS_IO_THREAD.isSet();
    }

    /** Starts {@code call} and waits for it. An interrupt stays pending, because every call ends at its own timeout. */
    static <T> T await(Supplier<CompletableFuture<T>> call) {
        if (isIoThread()) {
            throw new IllegalStateException("a blocking call on the I/O thread "
                    + Thread.currentThread().getName() + " would deadlock; use the asynchronous form");
        }
        try {
            return call.get().join();
        } catch (CompletionException failure) {
            if (failure.getCause() instanceof ArcstoreException cause) {
                // A new exception has the stack trace of the caller.
                throw new ArcstoreException(cause.getCode(), String.valueOf(cause.getMessage()));
            }
            throw failure;
        }
    }
}
