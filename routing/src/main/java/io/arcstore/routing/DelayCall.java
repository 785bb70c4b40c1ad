package io.arcstore.routing;

import io.arcstore.protocol.Response;

/** Runs a task after a delay. Unlike a task of the scheduler, it also runs when the router is closed. */
final class DelayCall extends Call {
    private final Runnable task;

    DelayCall(Dispatcher dispatcher, long delayNanos, Runnable task) {
        super(dispatcher, delayNanos);
        this.task = task;
    }

    @Override
    long advance(long nowNanos) {
        return deadlineNanos;
    }

    @Override
    void onResponse(Attempt attempt, Response response, long nowNanos) {
        throw new IllegalStateException("a delay has sent the request " + attempt.request);
    }

    @Override
    void onFailure(Attempt attempt, boolean mayHaveArrived) {
        throw new IllegalStateException("a delay has sent the request " + attempt.request);
    }

    @Override
    void onAbort(String cause) {
        dispatcher.finish(this);
        task.run();
    }
}
