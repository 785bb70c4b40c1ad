package io.arcstore.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The future of a call, and of every stage that depends on it. It refuses to block an I/O thread, which may have to complete it. */
final class CallFuture<T> extends CompletableFuture<T> {
    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        return new CallFuture<>();
    }

    @Override
    public T join() {
        checkWaitingThread();
        return super.join();
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
        checkWaitingThread();
        return super.get();
    }

    @Override
    public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        checkWaitingThread();
        return super.get(timeout, unit);
    }

    private void checkWaitingThread() {
        if (!isDone()) {
            Futures.requireOtherThread();
        }
    }
}
