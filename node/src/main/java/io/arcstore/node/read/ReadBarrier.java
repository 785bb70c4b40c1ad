package io.arcstore.node.read;

import io.arcstore.model.ErrorCode;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.OutcomeTracker;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.raft.Entry;
import io.arcstore.raft.Membership;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Waits until the applied state of a replica includes every write to one root that was committed before the barrier was
 * created. Subclasses say what happens then.
 *
 * <p>An established leader needs the entries for the root that it has committed at that moment, and a quorum whose terms
 * are not higher afterwards. Any other voter needs the highest index that affects the root in the logs of a quorum,
 * since every committed entry is in one of them. It counts that quorum by its applied membership: a later membership
 * is itself an affecting entry, after which the barrier starts again.
 */
public abstract class ReadBarrier {
    final ArcReplica replica;
    final long rootHash;
    final long deadlineNanos;
    /** This node, then each node that was probed. */
    final List<String> nodes = new ArrayList<>(2);
    // Bit sets of the voters of membership, for the current attempt.
    /** The voters whose instances have confirmed. */
    int confirmedVoters;
    /** The active voters whose nodes were probed and have not answered. */
    int pendingVoters;
    /** The active voters of this node and of each node that was probed. */
    int visitedVoters;
    /** Increases when an attempt ends, so that late answers to it are ignored. */
    int attempt;

    @Nullable
    Membership membership;
    /** The term of an attempt by an established leader, or 0. */
    long leaderTerm;

    /** The voters of which the current attempt counts one as confirmed, because the client probes it, or null. */
    @Nullable
    ClientQuorum clientQuorum;

    /** The applied index at which the barrier last passed. A scan that starts then may miss any later entry. */
    long passedIndex;

    long changeCount;
    long requiredIndex;

    /** {@code rootHash} may be {@link Entry#ALL_KEYS}, for a read of the whole arc. */
    protected ReadBarrier(ArcReplica replica, long rootHash, long deadlineNanos) {
        this.replica = replica;
        this.rootHash = rootHash;
        this.deadlineNanos = deadlineNanos;
    }

    /** The state of {@code machine}, now or at any later time, may be read. No transaction locks the root now. */
    protected abstract void onPassed(ArcStateMachine machine);

    /** {@code code} is NOT_OWNER, OVERLOADED or UNAVAILABLE. */
    protected abstract void onFailed(ErrorCode code, String reason);

    /** Returns the request of a client that probes a voter itself, or null. A subclass that returns one must answer with {@link #createResponse}. */
    protected Request.@Nullable TentativeRead findTentativeRead() {
        return null;
    }

    /** Returns the node that the client probes itself, or null. */
    final @Nullable String findClientConfirmingVoterId() {
        Request.TentativeRead tentativeRead = findTentativeRead();
        return tentativeRead == null ? null : tentativeRead.confirmingVoterId();
    }

    /** Returns whether the client's probe searches the log, which the result of a follower needs. */
    final boolean isLogProbedByClient() {
        Request.TentativeRead tentativeRead = findTentativeRead();
        return tentativeRead != null && tentativeRead.isLogProbed();
    }

    /** Returns {@code result}, as a tentative one if the barrier has passed on the condition that the client's confirming voter confirms it. */
    protected final Response createResponse(Response.ReadResult result, boolean isNodeSlow) {
        return clientQuorum == null ? result : clientQuorum.createResult(result, leaderTerm, passedIndex, isNodeSlow);
    }

    /**
     * Runs {@code task} once no accepted loss can undo a write to the root that {@code machine} has applied so far, which is usually at
     * once. After a timeout the barrier fails instead.
     */
    protected final void runWhenLogged(ArcStateMachine machine, long nowNanos, Runnable task) {
        OutcomeTracker outcomes = machine.getOutcomes();
        long index = outcomes.getLastUnloggedWriteIndex(rootHash);
        if (outcomes.isLoggedThrough(index)) {
            task.run();
            return;
        }
        replica.await(() -> outcomes.isLoggedThrough(index), nowNanos + ReadConfirmer.TIMEOUT_NANOS, () -> {
            if (outcomes.isLoggedThrough(index) && machine.equals(replica.findMachine())) {
                task.run();
            } else {
                onFailed(ErrorCode.UNAVAILABLE, "awaits the logged outcome of a write in");
            }
        });
    }

    protected final long getRootHash() {
        return rootHash;
    }

    /** Returns the term in which the barrier has passed on an established leader, or 0. */
    protected final long getLeaderTerm() {
        return leaderTerm;
    }

    protected final ArcReplica getReplica() {
        return replica;
    }

    final void addNode(String nodeId) {
        if (!nodes.contains(nodeId)) {
            nodes.add(nodeId);
        }
    }

    protected final List<String> getNodes() {
        return nodes;
    }
}
