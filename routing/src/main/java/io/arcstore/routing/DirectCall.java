package io.arcstore.routing;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.function.Consumer;

/** A single attempt at one node. Without an answer it yields UNAVAILABLE if it was not sent, else OUTCOME_UNKNOWN. */
final class DirectCall extends Call {
    private final Peer peer;
    private final Request request;
    private final Consumer<Response> callback;

    DirectCall(Dispatcher dispatcher, Peer peer, Request request, long timeoutNanos, Consumer<Response> callback) {
        super(dispatcher, timeoutNanos);
        this.peer = peer;
        this.request = request;
        this.callback = callback;
    }

    @Override
    boolean acceptsDivergentHistory() {
        return true;
    }

    @Override
    long advance(long nowNanos) {
        if (pendingAttempts.isEmpty()) {
            dispatcher.send(this, peer, request, null, nowNanos);
        }
        return deadlineNanos;
    }

    @Override
    void onResponse(Attempt attempt, Response response, long nowNanos) {
        dispatcher.finish(this);
        callback.accept(response);
    }

    @Override
    void onFailure(Attempt attempt, boolean mayHaveArrived) {
        fail(mayHaveArrived, peer.describeFailure(mayHaveArrived));
    }

    @Override
    void onAbort(String cause) {
        fail(!pendingAttempts.isEmpty(), "no answer from " + peer + " " + cause);
    }

    private void fail(boolean mayHaveArrived, String message) {
        dispatcher.finish(this);
        callback.accept(
                Response.ErrorResponse.of(mayHaveArrived ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE, message));
    }
}
