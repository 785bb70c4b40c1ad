package io.arcstore.node.write;

import io.arcstore.model.ErrorCode;
import io.arcstore.node.core.PeerCalls;
import io.arcstore.node.core.PeerMonitor;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ErrorResponses;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.Outcome;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes a write to a leader that its client cannot reach. See journal/unreachable-leader.md.
 *
 * <p>Safety: the leader decides as for a direct attempt, and the client gets its response unchanged. Without one, the outcome is unknown.
 * The deadline is translated to the leader's clock and can only become earlier by that, so a delayed copy cannot outlive its call.
 */
public final class WriteRelay {
    /** A client repeats an attempt that takes longer. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Scheduler scheduler;
    private final ReplicaRegistry replicas;
    private final PeerMonitor peers;
    private final PeerCalls calls;
    private final ErrorResponses errorResponses;

    public WriteRelay(
            Scheduler scheduler,
            ReplicaRegistry replicas,
            PeerMonitor peers,
            PeerCalls calls,
            ErrorResponses errorResponses) {
        this.scheduler = scheduler;
        this.replicas = replicas;
        this.peers = peers;
        this.calls = calls;
        this.errorResponses = errorResponses;
    }

    /** Returns whether the write names the live leader that this node follows as unreachable. */
    public boolean canRelay(Request.Write write) {
        ArcReplica replica = write.unreachableLeaderId() == null ? null : replicas.find(write.arcId());
        return replica != null && isFollowing(replica, write.unreachableLeaderId());
    }

    /** Relays a write that {@link #canRelay} accepts. It stays charged to {@code channel} until its response. */
    public void relayWrite(Request.Write write, ReplyChannel channel, Consumer<Response> responder) {
        ArcReplica replica = Objects.requireNonNull(replicas.find(write.arcId()));
        String leaderId = Objects.requireNonNull(write.unreachableLeaderId());
        PendingRelay pending = new PendingRelay(write.arcId(), responder);
        calls.call(
                leaderId,
                write.withDeadline(translateDeadline(write, channel, leaderId)),
                TIMEOUT_NANOS,
                pending::complete);
        replica.await(
                () -> pending.responder == null || !isFollowing(replica, leaderId),
                scheduler.getNanos() + TIMEOUT_NANOS,
                () -> pending.complete(Response.ErrorResponse.of(
                        ErrorCode.OUTCOME_UNKNOWN, "node " + leaderId + " did not answer a relayed write")));
    }

    /** Returns the channel of a peer with the clock to which {@link #relayWrite} translates deadlines. */
    public ReplyChannel addClock(ReplyChannel peerChannel) {
        return new ReplyChannel() {
            @Override
            public boolean hasCapacity() {
                return peerChannel.hasCapacity();
            }

            @Override
            public long getClockMillis() {
                return Math.floorDiv(scheduler.getNanos(), TimeUnit.MILLISECONDS.toNanos(1));
            }
        };
    }

    private long translateDeadline(Request.Write write, ReplyChannel channel, String leaderId) {
        if (write.deadlineMillis() == Request.Write.NO_DEADLINE) {
            return Request.Write.NO_DEADLINE;
        }
        channel.onDeadlineTranslated();
        long remainingMillis = Math.min(
                write.deadlineMillis() - channel.getClockMillis(), TimeUnit.NANOSECONDS.toMillis(TIMEOUT_NANOS));
        long deadlineMillis = peers.predictClockMillis(leaderId, remainingMillis);
        return deadlineMillis == Request.Write.NO_DEADLINE ? deadlineMillis - 1 : deadlineMillis;
    }

    private boolean isFollowing(ArcReplica replica, @Nullable String leaderId) {
        return !replica.getRaft().isLeader() && Objects.equals(errorResponses.findLiveLeader(replica), leaderId);
    }

    private final class PendingRelay {
        private final long arcId;
        private @Nullable Consumer<Response> responder;

        PendingRelay(long arcId, Consumer<Response> responder) {
            this.arcId = arcId;
            this.responder = responder;
        }

        /** An unknown outcome gets the leader that this node knows now, so that the client retries there. */
        void complete(Response response) {
            Consumer<Response> receiver = responder;
            responder = null;
            if (receiver != null) {
                receiver.accept(
                        response instanceof Response.ErrorResponse error
                                        && error.code() == ErrorCode.OUTCOME_UNKNOWN
                                        && error.topologyEpoch() == 0
                                ? errorResponses.create(
                                        arcId, null, new Outcome.Refused(error.code(), error.message(), false))
                                : response);
            }
        }
    }
}
