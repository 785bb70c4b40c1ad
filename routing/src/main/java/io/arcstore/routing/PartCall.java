package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.protocol.CommitResponse;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.write.PartAddress;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A step of a transaction, from the leader of one arc to that of another. It may be repeated freely. */
final class PartCall extends ArcCall {
    private final PartAddress address;
    private final long requestBytes;
    private final Function<Arc, @Nullable Request> requestFactory;

    PartCall(
            RouterContext context,
            PartAddress address,
            long requestBytes,
            Function<Arc, @Nullable Request> requestFactory,
            long timeoutNanos,
            Consumer<ArcReply> callback) {
        super(context, ArcTarget.LEADER, timeoutNanos, callback);
        this.address = address;
        this.requestBytes = requestBytes;
        this.requestFactory = requestFactory;
    }

    @Override
    Arc findArc() {
        return address.stripeIndex() == null
                ? context.table().getContaining(address.position())
                : context.table().getStripe(address.position(), address.stripeIndex());
    }

    @Override
    @Nullable
    Request createRequest(Arc arc) {
        return requestFactory.apply(arc);
    }

    /** The follower stays in use while it reaches a leader that this node does not. */
    @Override
    void onResult(Attempt attempt, Arc arc, Response response, long nowNanos) {
        if (!(response instanceof CommitResponse.Relayed relayed)) {
            complete(arc, response);
            return;
        }
        Peer leader = context.table().findMemberPeer(relayed.leaderId());
        if (leader != null && leader.isConnected() && !leader.isUnreachable(nowNanos)) {
            context.table().getRoute(arc).setLeader(relayed.leaderId());
        } else if (leader != null) {
            context.monitor().ping(leader, nowNanos);
        }
        complete(arc, relayed.response());
    }

    /** Its decider has admitted the transaction, and the queue may consist of earlier calls for the same parts. */
    @Override
    boolean isRefusedByLongQueue() {
        return false;
    }

    @Override
    long getRequestBytes() {
        return requestBytes;
    }

    @Override
    long getMinHedgeDelayNanos(Route route) {
        return WriteCall.POLL_DELAY_NANOS_PER_BYTE * requestBytes;
    }
}
