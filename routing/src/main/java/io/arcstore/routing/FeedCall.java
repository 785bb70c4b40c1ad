package io.arcstore.routing;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.protocol.ChangeRequest;
import io.arcstore.protocol.FeedPage;
import io.arcstore.protocol.Response;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a feed. Any member serves it. A long wait is a series of short ones, each from the cursor of the last.
 */
final class FeedCall extends Call {
    /** How long a node may be silent beyond the time in which it answers. */
    private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final RouterContext context;
    private final FeedNodes nodes;
    private final ChangeRequest.ReadFeed request;
    private final long waitEndNanos;
    private final Consumer<Response> callback;
    private @Nullable String cursor;

    private long nextAttemptNanos;
    private ErrorCode lastCode = ErrorCode.UNAVAILABLE;
    private String lastProblem = "";

    /** {@code timeoutNanos} starts after the wait of {@code request}. */
    FeedCall(
            RouterContext context,
            FeedNodes nodes,
            ChangeRequest.ReadFeed request,
            long timeoutNanos,
            Consumer<Response> callback) {
        super(context.dispatcher(), TimeUnit.MILLISECONDS.toNanos(request.waitMillis()) + timeoutNanos);
        this.context = context;
        this.nodes = nodes;
        this.request = request;
        // A caller that repeated a failed wait from "now" would skip the changes during that wait.
        this.waitEndNanos = ChangeRequest.ReadFeed.NOW.equals(request.cursor())
                ? startNanos
                : startNanos + TimeUnit.MILLISECONDS.toNanos(request.waitMillis());
        this.callback = callback;
        this.cursor = request.cursor();
    }

    @Override
    long advance(long nowNanos) {
        if (nowNanos < nextAttemptNanos) {
            return nextAttemptNanos;
        }
        abandonSilentAttempt();
        long waitMillis = Math.min(
                ChangeRequest.ReadFeed.MAX_WAIT_MILLIS,
                TimeUnit.NANOSECONDS.toMillis(Math.max(0, waitEndNanos - nowNanos)));
        dispatcher.send(this, selectPeer(nowNanos), request.withCursor(cursor, waitMillis), null, nowNanos);
        nextAttemptNanos = nowNanos
                + TimeUnit.MILLISECONDS.toNanos(waitMillis + ChangeRequest.ReadFeed.MAX_DELAY_MILLIS)
                + SILENCE_NANOS;
        return nextAttemptNanos;
    }

    @Override
    void onResponse(Attempt attempt, Response response, long nowNanos) {
        if (response instanceof Response.ErrorResponse error
                && (ArcCall.isRetryable(error.code()) || error.code() == ErrorCode.OVERLOADED)) {
            lastCode = error.code() == ErrorCode.OVERLOADED ? error.code() : ErrorCode.UNAVAILABLE;
            retryElsewhere(attempt.peer + " answered: " + error.message());
        } else if (response instanceof FeedPage page
                && page.changes().isEmpty()
                && request.limit() > 0
                && TimeUnit.NANOSECONDS.toMillis(waitEndNanos - nowNanos) > 0) {
            cursor = page.cursor();
            nextAttemptNanos = 0;
        } else {
            dispatcher.finish(this);
            callback.accept(response);
        }
    }

    @Override
    void onFailure(Attempt attempt, boolean mayHaveArrived) {
        retryElsewhere(attempt.peer.describeFailure(mayHaveArrived));
    }

    @Override
    void onAbort(String cause) {
        abandonSilentAttempt();
        dispatcher.finish(this);
        callback.accept(
                Response.ErrorResponse.of(lastCode, "no page of feed '" + request.name() + "' " + cause + lastProblem));
    }

    private void abandonSilentAttempt() {
        if (!pendingAttempts.isEmpty()) {
            lastProblem += "; " + getNewestAttempt().peer + " has not answered";
            dispatcher.abandonAttempts(this);
            nodes.recordFailure(request);
        }
    }

    private void retryElsewhere(String problem) {
        lastProblem = "; " + problem;
        nodes.recordFailure(request);
        nextAttemptNanos = dispatcher.getNanos() + RETRY_DELAY_NANOS;
        context.monitor().refreshTopologyInOutage(dispatcher.getNanos());
    }

    private Peer selectPeer(long nowNanos) {
        List<Member> members = context.table().getTopology().getCluster().members();
        int firstIndex = nodes.getMemberNumber(request);
        for (int offset = 0; offset < members.size(); offset++) {
            Peer peer = context.table()
                    .getPeer(members.get(Math.floorMod(firstIndex + offset, members.size()))
                            .address());
            if (!peer.isDown() && !peer.isSilent()) {
                return peer;
            }
            context.monitor().pingIfUnhealthy(peer, nowNanos);
        }
        return context.table()
                .getPeer(members.get(Math.floorMod(firstIndex, members.size())).address());
    }
}
