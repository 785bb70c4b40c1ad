package io.arcstore.node.crossarc;

import io.arcstore.model.ErrorCode;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.Counters;
import io.arcstore.node.core.PeerCalls;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.PartitionStep;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import io.arcstore.raft.RaftNode;
import io.arcstore.routing.Router;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Forwards a step that {@linkplain PartitionStep#needsLeader needs the leader} from a follower to its leader, and again to each new
 * one. A client sends such a step to a follower when the leader is unknown or late, so the follower also {@linkplain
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

    /** Either passes the result of another node to {@code responder} or passes a responder to {@code localRead}, perhaps at once. */
    void routeStep(
            ArcReplica replica,
            Request.Read read,
            Request.@Nullable TentativeRead tentativeRead,
            Consumer<Response> responder,
            Consumer<Consumer<Response>> localRead) {
        PartitionStep step = Objects.requireNonNull(read.partitionStep());
        if (!step.needsLeader() || replica.getRaft().isEstablishedLeader() || pendingCount >= MAX_PENDING_STEPS) {
            localRead.accept(responder);
            return;
        }
        Request.Read copy = new Request.Read(
                read.arcId(), read.arcEpoch(), read.root(), read.scans(), step.createCopyForLeader(maxResultBytes));
        Request request = tentativeRead == null
                ? copy
                : new Request.TentativeRead(copy, tentativeRead.confirmingVoterId(), tentativeRead.isLogProbed());
        pendingCount++;
        new PendingStep(replica, request, responder, localRead).forwardToLeader();
    }

    /** The leader of such an arc is late because of the arc itself. A successor would be too, and would first have to repeat the aborted attempts. */
    private static boolean isBusyWithTransactions(ArcReplica replica) {
        ArcStateMachine machine = replica.findMachine();
        return machine != null && machine.getTransactionRows().isBusy();
    }

    private final class PendingStep {
        private final ArcReplica replica;
        private final Request request;
        private final Consumer<Response> responder;
        private final Runnable localRead;
        private final long deadlineNanos = scheduler.getNanos() + TIMEOUT_NANOS;

        private final List<String> calledNodeIds = new ArrayList<>(1);
        private boolean isComplete;

        PendingStep(
                ArcReplica replica,
                Request request,
                Consumer<Response> responder,
                Consumer<Consumer<Response>> localRead) {
            this.replica = replica;
            this.request = request;

            this.responder = response -> responder.accept(addCalledNodes(response));
            this.localRead = () -> localRead.accept(this.responder);
        }

        void forwardToLeader() {
            RaftNode raft = replica.getRaft();
            if (isForwardingOver() || scheduler.getNanos() - deadlineNanos >= 0) {
                completeOnce(localRead);
                return;
            }
            String leaderId = raft.getLeaderId();
            if (leaderId != null && !raft.isLeader()) {

                calledNodeIds.add(leaderId);
                counters.increment(Counter.FORWARDED_STEPS);
                calls.call(leaderId, request, TIMEOUT_NANOS, response -> onResponse(leaderId, response));
                if (!isBusyWithTransactions(replica)) {
                    raft.checkLeader();
                }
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

        /** A leader that has not answered has also taken part in the read. */
        private Response addCalledNodes(Response response) {
            return switch (response) {
                case Response.ReadResult result -> addCalledNodes(result);
                case Response.TentativeResult tentative ->
                    new Response.TentativeResult(
                            addCalledNodes(tentative.result()),
                            tentative.leaderTerm(),
                            tentative.confirmingVoterIncarnationId(),
                            tentative.otherVoterIncarnationId(),
                            tentative.coveredIndex(),
                            tentative.isNodeSlow());
                case Response.ErrorResponse error -> error.withNodes(Router.mergeNodes(error.nodes(), calledNodeIds));
                default -> response;
            };
        }

        private Response.ReadResult addCalledNodes(Response.ReadResult result) {
            return result.withNodes(Router.mergeNodes(result.nodes(), calledNodeIds));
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
