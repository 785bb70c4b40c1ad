package io.arcstore.node.lifecycle;

import io.arcstore.node.wal.ReplicaId;
import io.arcstore.node.wal.SharedLog;
import io.arcstore.node.wal.WalRecord.EntriesAppended;
import io.arcstore.node.wal.WalRecord.HardStateChanged;
import io.arcstore.node.wal.WalRecord.ReplicaDescriptor;
import io.arcstore.node.wal.WalRecord.ReplicaSummary;
import io.arcstore.node.wal.WalRecord.SnapshotInstalled;
import io.arcstore.node.wal.WalRecord.SplitOrigin;
import io.arcstore.raft.LogPosition;
import io.arcstore.raft.LogSlice;
import io.arcstore.raft.Membership;
import io.arcstore.raft.RaftLog;
import io.arcstore.raft.Voter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The identity, the hard state and the entries of one replica. All of its records reach the shared log through here. */
public final class DurableReplica {
    private static final int MAX_SLICE_BYTES = 4 << 20;

    private final ReplicaDescriptor descriptor;
    private final long incarnationId;
    private final RaftLog log;
    private final SharedLog sharedLog;

    /** The append with the creation of this replica, or with the listing that follows its recovery. */
    private final long creationSequence;

    /** An earlier process may have applied the entries up to this index. */
    final long recoveredCommitIndex;

    ReplicaState state;

    /**
     * No checkpoint logs the applied entries up to this index again, because they can hold the text of documents whose erasure is due. A
     * purge has omitted them, or they precede this process and so have an unknown age.
     */
    long purgedIndex;

    private boolean isSnapshotRecordUnsynced;

    /** The readable slices that no state machine can apply, until they are saved. */
    List<Supplier<LogSlice>> disconnectedSlices = List.of();

    /** Whether {@link #disconnectedSlices} must be saved even after the other owners have repaired this replica. */
    boolean areSlicesRetained;

    /** The incarnation of the previous process, if this one has recovered all that it logged. */
    long predecessorId = ReplicaHistory.NO_INCARNATION;

    DurableReplica(
            ReplicaDescriptor descriptor, long incarnationId, RaftLog log, ReplicaState state, SharedLog sharedLog) {
        this.descriptor = descriptor;
        this.incarnationId = incarnationId;
        this.log = log;
        this.state = state;
        this.sharedLog = sharedLog;
        this.creationSequence = sharedLog.getOpenSequence();
        this.recoveredCommitIndex = log.getCommitIndex();
        this.purgedIndex = recoveredCommitIndex;
    }

    public ReplicaId getId() {
        return descriptor.id();
    }

    /** Returns the oldest placement epoch whose topology may destroy this replica. */
    public long getMinEpoch() {
        Membership membership = log.getMembership();
        return Math.max(descriptor.epoch(), membership == null ? 0 : membership.epoch());
    }

    public long getIncarnationId() {
        return incarnationId;
    }

    public RaftLog getLog() {
        return log;
    }

    public void appendEntries(LogSlice slice, Runnable onDurable) {
        EntriesAppended record = new EntriesAppended(getId(), slice);
        Membership membership = log.getMembership();
        if (membership != null
                && (membership.voters().size() == 1 || membership.outgoing().size() == 1)) {
            sharedLog.appendOnlyCopy(record);
        } else {
            sharedLog.append(record);
        }
        sharedLog.runWhenDurable(onDurable);
    }

    public void recordHardState() {
        // A late input can raise the term of a destroyed replica, whose records must not follow those of its successor.
        if (state == ReplicaState.OPEN) {
            sharedLog.appendTerm(getHardState(), creationSequence);
        }
    }

    /** Records that the log was replaced by a snapshot that is durable in the document store. */
    public void recordSnapshot() {
        sharedLog.appendRequired(new SnapshotInstalled(getId(), log.getEnd()));
        isSnapshotRecordUnsynced = true;
        sharedLog.runWhenDurable(() -> isSnapshotRecordUnsynced = false);
    }

    /** Returns false while only the state machine shows a restart how far this replica has acknowledged. */
    public boolean canDiscardState() {
        return !isSnapshotRecordUnsynced;
    }

    public List<Supplier<LogSlice>> listDisconnectedSlices() {
        return areSlicesRetained || hasLostEntries() ? disconnectedSlices : List.of();
    }

    /** Returns whether the log must keep this replica and all its records, because they can be the last copy of writes. */
    public boolean hasUnsavedSlices() {
        return !listDisconnectedSlices().isEmpty();
    }

    /** Keeps the result of {@link #listDisconnectedSlices} until {@link #releaseDisconnectedSlices}, also after a repair. */
    public void retainDisconnectedSlices() {
        areSlicesRetained |= hasLostEntries();
    }

    public void releaseDisconnectedSlices() {
        disconnectedSlices = List.of();
    }

    public boolean hasLostEntries() {
        return log.getLostEnd().isAfter(LogPosition.NONE);
    }

    /**
     * Ends a loss once the {@code applied} membership has the admission of this replica, which follows every committed entry that it
     * had lost. That of the predecessor counts too, since it may have crashed before this record was durable.
     */
    public void clearLostEntriesIfAdmitted(String nodeId, Membership applied) {
        if ((hasLostEntries() || log.isOldCopy())
                && (applied.hasVoter(new Voter(nodeId, incarnationId))
                        || (predecessorId != ReplicaHistory.NO_INCARNATION
                                && applied.hasVoter(new Voter(nodeId, predecessorId))))) {
            log.setLostEnd(LogPosition.NONE);
            log.setOldCopy(false);
            sharedLog.append(getHardState());
        }
    }

    public boolean isAwaitingSplit() {
        return state == ReplicaState.AWAITING_SPLIT;
    }

    public @Nullable SplitOrigin findOrigin() {
        return descriptor.origin();
    }

    /** Returns the entries of the log, one in each slice, followed by the disconnected slices. */
    public List<Supplier<LogSlice>> listReadableSlices() {
        List<Supplier<LogSlice>> slices = new ArrayList<>();
        for (long index = log.getBaseIndex(); index < log.getLastIndex(); index++) {
            long previousIndex = index;
            slices.add(() -> log.getSlice(previousIndex, 1));
        }
        slices.addAll(disconnectedSlices);
        return slices;
    }

    ReplicaSummary createSummary() {
        return new ReplicaSummary(descriptor, getHardState(), log.getEnd());
    }

    /** Logs the entries after {@code appliedIndex} again. Even an empty slice shows a recovery how far the store must reach. */
    void appendEntriesAfter(long appliedIndex) {
        long previousIndex = appliedIndex;
        do {
            LogSlice slice = log.getSlice(previousIndex, MAX_SLICE_BYTES);
            sharedLog.append(new EntriesAppended(getId(), slice));
            previousIndex += slice.entries().size();
        } while (previousIndex < log.getLastIndex());
    }

    private HardStateChanged getHardState() {
        return new HardStateChanged(getId(), incarnationId, log.getCurrentTerm(), log.getLostEnd(), log.isOldCopy());
    }
}
