package io.arcstore.node.state;

import io.arcstore.model.Extent;
import io.arcstore.model.Fence;
import io.arcstore.model.Split;
import io.arcstore.protocol.Mutation;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.TransactionId;
import io.arcstore.protocol.Vote;
import io.arcstore.raft.Voter;
import java.util.List;

/** The content of a log entry. */
public sealed interface Command {
    /**
     * A write of a client; if it spans arcs, the start of its transaction.
     *
     * @param timeMillis the clock of the leader, which decides only how long the result is kept for retries
     */
    record ApplyWrite(long timeMillis, Request.Write write) implements Command {}

    /** Sets the write fence. It has no effect while a transaction is open, and is then proposed again. */
    record SetFence(Fence fence) implements Command {}

    /** Splits the arc, and makes {@code leader} lead the new arcs. It has no effect while a transaction is open. */
    record SplitArc(Split split, Voter leader) implements Command {}

    /** On a participant: evaluates its part of a transaction, and locks the root until {@link FinishTransaction}. */
    record PrepareTransaction(TransactionId id, Extent extent, List<Mutation> mutations) implements Command {}

    /** On the home arc: evaluates its own part and decides, given the combined vote of the participants. */
    record DecideTransaction(TransactionId id, long timeMillis, Vote vote) implements Command {}

    /** On a participant: applies its part with {@code version}, or discards it if that is 0. */
    record FinishTransaction(TransactionId id, Extent extent, long version) implements Command {}

    /** On the home arc: closes the transaction, after every participant has finished. */
    record ForgetTransaction(TransactionId id) implements Command {}
}
