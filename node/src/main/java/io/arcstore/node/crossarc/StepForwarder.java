package io.arcstore.node.crossarc;

import io.arcstore.model.ErrorCode;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.Counters;
import io.arcstore.node.core.PeerCalls;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.protocol.PartitionStep;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import io.arcstore.raft.RaftNode;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Forwards a step that {@linkplain PartitionStep#needsLeader needs the leader} from a follower to its leader, and again to each new
 * one. A client sends such a step to a follower when its hint is stale or the leader is late, so the follower also {@linkplain
 * RaftNode#checkLeader checks} that leader.
 *
 * <p>Safety: the leader receives the request after the client has sent it, and the client receives the leader's result unchanged. A
 * tentative result names the voters that confirm it by their incarnation ids, not by its sender. So this node is only a part of the network.
 */
final class StepForwarder {
    /** Longer than the replacement of a late leader. The follower then serves the step itself, without a commit pause. */
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

    /** The follower serves further steps itself. */
    private static final int MAX_PENDING_STEPS = 256;

    private final Scheduler scheduler;
    private final PeerCalls calls;
    private final Counters counters;
    private final long maxResultBytes;
    private int pendingCount;

    /** A result passes through without a reservation, so the follower serves one above {@code maxResultBytes} itself. */
    StepForwarder(Scheduler scheduler, PeerCalls calls, Counters counters, long maxResultBytes) {
        this.scheduler = scheduler;
        this.calls = calls;
        this.counters = counters;
        this.maxResultBytes = maxResultBytes;
    }

    /** Either passes the result of another node to {@code responder} or runs {@code localRead}, perhaps at once. */
    void routeStep(
            ArcReplica replica,
            Request.Read read,
            Request.@Nullable TentativeRead tentativeRead,
            Consumer<Response> responder,
            Runnable localRead) {
        PartitionStep step = Objects.requireNonNull(read.partitionStep());
        if (!step.needsLeader() || replica.getRaft().isEstablishedLeader() || pendingCount >= MAX_PENDING_STEPS) {
            localRead.run();
            return;
        }
        Request.Read copy = new Request.Read(
                read.arcId(), read.arcEpoch(), read.root(), read.scans(), step.createForwardedCopy(maxResultBytes));
        Request request = tentativeRead == null
                ? copy
                : new Request.TentativeRead(copy, tentativeRead.confirmingVoterId(), tentativeRead.isLogProbed());
        pendingCount++;
        new PendingStep(replica, request, responder, localRead).forwardToLeader();
    }

    private final class PendingStep {
        private final ArcReplica replica;
        private final Request request;
        private final Consumer<Response> responder;
        private final Runnable localRead;
        private final long deadlineNanos = scheduler.getNanos() + TIMEOUT_NANOS;
        private boolean isComplete;

        PendingStep(ArcReplica replica, Request request, Consumer<Response> responder, Runnable localRead) {
            this.replica = replica;
            this.request = request;
            this.responder = responder;
            this.localRead = localRead;
        }

        void forwardToLeader() {
            RaftNode raft = replica.getRaft();
            if (isForwardingOver() || scheduler.getNanos() - deadlineNanos >= 0) {
                completeOnce(localRead);
                return;
            }
            String leaderId = raft.getLeaderId();
            if (leaderId != null && !raft.isLeader()) {
                counters.increment(Counter.FORWARDED_STEPS);
                calls.call(leaderId, request, TIMEOUT_NANOS, response -> onResponse(leaderId, response));
                raft.checkLeader();
            }
            replica.await(
                    () -> isForwardingOver() || !Objects.equals(raft.getLeaderId(), leaderId),
                    deadlineNanos,
                    this::forwardToLeader);
        }

        /** A replica that is no voter may never hear of the next leader. */
        private boolean isForwardingOver() {
            return isComplete
                    || replica.getRaft().isEstablishedLeader()
                    || !replica.getRaft().isVoter();
        }

        /** After a lost connection, or the result of a node that no longer leads, the step waits for the next leader. */
        private void onResponse(String leaderId, Response response) {
            Response content = response instanceof Response.TentativeResult tentative ? tentative.result() : response;
            if (content instanceof Response.ReadResult result) {
                if (leaderId.equals(
                        Objects.requireNonNull(result.partitionState()).leaderHint())) {
                    completeOnce(() -> responder.accept(response));
                }
            } else if (content instanceof Response.ErrorResponse error && error.code() != ErrorCode.OUTCOME_UNKNOWN) {
                completeOnce(localRead);
            }
        }

        private void completeOnce(Runnable completion) {
            if (!isComplete) {
                isComplete = true;
                pendingCount--;
                completion.run();
            }
        }
    }
}
