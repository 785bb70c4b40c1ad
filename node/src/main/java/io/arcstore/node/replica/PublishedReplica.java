package io.arcstore.node.replica;

import io.arcstore.model.Arc;
import io.arcstore.node.change.TransactionRow;
import io.arcstore.node.state.Transactions;
import io.arcstore.node.store.Keyspace;
import io.arcstore.protocol.ArcLineage;
import io.arcstore.protocol.ArcPosition;
import io.arcstore.raft.Membership;
import io.arcstore.raft.RaftLog;
import io.arcstore.raft.RecentKeys;
import io.arcstore.raft.Voter;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * What threads other than the event loop may know of one replica instance. Only the loop writes it, and each part is immutable.
 *
 * <ol>
 *   <li>The {@link LogState} is published before any Raft message leaves. So it has the term of every vote, and every entry that this
 *       instance has acknowledged or replicated, and it can answer a probe.
 *   <li>It is also published before any entry is applied. So a reader that finds no entry for its root above {@link
 *       AppliedState#readableIndex} <em>after</em> its scan has seen no part of a later write.
 *   <li>The {@link AppliedState} is published after entries are applied. An outdated one only makes that search fail.
 *   <li>It is withdrawn before documents change without an entry: by a discard, a snapshot or a repair. That starts a new generation.
 * </ol>
 *
 * <p>A split, a fence, a membership and a lock are entries that affect the root, so they need no withdrawal. See journal/io-threads.md.
 */
public final class PublishedReplica {
    /** How many committed entries are searched. The result of a reader that lags further is rejected. */
    private static final int MAX_COMMITTED_KEYS = 32;

    private static final int MAX_KEYS = 2048;

    private final Voter self;
    private final LongAdder readCount = new LongAdder();
    private volatile LogState logState;
    private volatile @Nullable AppliedState appliedState;
    /** It belongs to the loop. */
    private long generation;

    public record LogState(long term, RecentKeys keys) {}

    /**
     * The applied state of an intact replica. Whatever else a read must know of the entries up to {@code appliedIndex} belongs here, so
     * that it changes atomically with that index.
     *
     * @param leaderTerm the term in which this replica is an established leader, or 0
     * @param readableIndex the last applied entry that precedes every unlogged outcome
     * @param secondaryIntents those with changes. The entry that adds one affects its root.
     */
    public record AppliedState(
            long generation,
            Arc arc,
            Membership membership,
            Keyspace keyspace,
            long leaderTerm,
            long appliedIndex,
            long readableIndex,
            Transactions transactions,
            List<TransactionRow.Intent> secondaryIntents,
            long appliedTerm,
            ArcLineage lineage) {}

    public PublishedReplica(Voter self, long term, RaftLog log) {
        this.self = self;
        this.logState = new LogState(term, copyKeys(log));
    }

    public Voter getSelf() {
        return self;
    }

    public LogState getLogState() {
        return logState;
    }

    /** Returns null while only the event loop may read the documents of the replica. */
    public @Nullable AppliedState findAppliedState() {
        return appliedState;
    }

    /** Returns whether the documents of the root have not changed since {@code captured}, and no known entry will change them. */
    public boolean isCurrent(AppliedState captured, long rootHash) {
        AppliedState current = appliedState;
        return current != null
                && current.generation() == captured.generation()
                && logState.keys().findAffectingBound(rootHash, captured.readableIndex()) == captured.readableIndex();
    }

    /** Returns false unless {@code captured}, or the log after it, has {@code seen}. */
    public boolean hasPosition(AppliedState captured, @Nullable ArcPosition seen) {
        RecentKeys keys = logState.keys();
        return seen == null
                || (!captured.lineage().excludesPosition(seen, captured.appliedTerm(), captured.appliedIndex())
                        && (seen.index() <= captured.appliedIndex()
                                || (seen.index() <= keys.getLastIndex() && seen.term() == keys.getLastTerm())));
    }

    public void countRead() {
        readCount.increment();
    }

    long getReadCount() {
        return readCount.sum();
    }

    public void publishLog(long term, RaftLog log) {
        LogState previous = logState;
        if (!previous.keys().isCopyOf(log)) {
            logState = new LogState(term, copyKeys(log));
        } else if (previous.term() != term) {
            logState = new LogState(term, previous.keys());
        }
    }

    /** Returns the generation that the next {@link AppliedState} must have. */
    public long getGeneration() {
        return generation;
    }

    public void publishApplied(AppliedState state) {
        appliedState = state;
    }

    /** Invalidates every captured {@link AppliedState}. */
    public void withdrawApplied() {
        generation++;
        appliedState = null;
    }

    private static RecentKeys copyKeys(RaftLog log) {
        return log.copyRecentKeys(MAX_COMMITTED_KEYS, MAX_KEYS);
    }
}
