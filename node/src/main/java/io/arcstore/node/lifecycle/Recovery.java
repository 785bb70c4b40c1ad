package io.arcstore.node.lifecycle;

import io.arcstore.model.Arc;
import io.arcstore.node.wal.ReplicaId;
import io.arcstore.node.wal.SharedLog;
import io.arcstore.node.wal.WalCodec;
import io.arcstore.node.wal.WalRecord;
import io.arcstore.node.wal.WalRecord.AppendEnded;
import io.arcstore.node.wal.WalRecord.EntriesAppended;
import io.arcstore.node.wal.WalRecord.HardStateChanged;
import io.arcstore.node.wal.WalRecord.ReplicaCreated;
import io.arcstore.node.wal.WalRecord.ReplicaDescriptor;
import io.arcstore.node.wal.WalRecord.ReplicaDestroyed;
import io.arcstore.node.wal.WalRecord.ReplicaSummary;
import io.arcstore.node.wal.WalRecord.ReplicasListed;
import io.arcstore.node.wal.WalRecord.SnapshotInstalled;
import io.arcstore.node.wal.WalRecord.SplitOrigin;
import io.arcstore.raft.Entry;
import io.arcstore.raft.LogPosition;
import io.arcstore.raft.LogSlice;
import io.arcstore.raft.RaftLog;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Computes the replicas of a node from the applied positions in its document store and the records of its log. It writes nothing.
 *
 * <p>A crash leaves any pair of durable prefixes of the two, so the store may be behind the log or ahead of it. A gap in the entries
 * of a replica is harmless if the store covers it. Any other gap is a loss, which the replica reports in elections.
 */
final class Recovery implements SharedLog.ReplayListener {
    /** {@code incarnationId} is {@link ReplicaHistory#NO_INCARNATION} unless the replica has all that its last incarnation logged. */
    record RecoveredReplica(
            ReplicaDescriptor descriptor,
            ReplicaState state,
            RaftLog log,
            long incarnationId,
            List<Long> disconnectedAddresses,
            boolean hasEarlierDisconnectedSlices) {}

    private final Map<Long, LogPosition> storedPositions;
    private final LongFunction<LogSlice> sliceReader;
    private final long retainedBytesPerArc;
    private final Map<Long, ReplicaHistory> histories = new TreeMap<>();
    private final Version2Splits version2Splits = new Version2Splits();
    private long loadableBytes;
    private boolean hasLostRecords;
    private boolean hasOldCopies;

    private Recovery(Map<Long, LogPosition> storedPositions, LongFunction<LogSlice> sliceReader, long maxEntryBytes) {
        this.storedPositions = storedPositions;
        this.sliceReader = sliceReader;
        this.retainedBytesPerArc = maxEntryBytes / Math.max(1, storedPositions.size());
        this.loadableBytes = maxEntryBytes;
    }

    /**
     * Returns the replicas by arc id.
     *
     * @param storedPositions the applied entry of each state machine in the document store, by arc id
     * @param maxEntryBytes the limit of the applied entries in memory, and of the unapplied ones. The rest of those stay on disk.
     */
    static Map<Long, RecoveredReplica> recoverReplicas(
            Map<Long, LogPosition> storedPositions, SharedLog log, long maxEntryBytes) {
        Recovery recovery = new Recovery(storedPositions, log::readSlice, maxEntryBytes);
        log.replay(recovery);
        return recovery.resolveReplicas();
    }

    @Override
    public void onRecord(long address, WalRecord record) {
        switch (record) {
            case ReplicaCreated(ReplicaSummary summary) ->
                startHistory(summary.descriptor()).replaySummary(summary);
            case HardStateChanged hardState -> getHistory(hardState.id()).replayHardState(hardState);
            case EntriesAppended(ReplicaId id, LogSlice slice) -> replayEntries(getHistory(id), slice, address);
            case SnapshotInstalled(ReplicaId id, LogPosition(long term, long index)) ->
                replaySlice(getHistory(id), new LogSlice(index, term, List.of(), index, term));
            case ReplicaDestroyed(ReplicaId id) -> histories.remove(id.arcId());
            case ReplicasListed listed -> replayListing(listed.replicas());
            case AppendEnded _ -> {}
        }
    }

    @Override
    public void onRecordsLost() {
        hasLostRecords = true;
        histories.values().forEach(ReplicaHistory::markUnverified);
    }

    /**
     * A replica that a listing omits is created later, so an earlier gap holds none of its records. One whose creation is in a later
     * gap may be the child of a listed old copy.
     */
    private void replayListing(List<ReplicaSummary> summaries) {
        summaries.forEach(summary -> getHistory(summary.descriptor().id()).replaySummary(summary));
        hasOldCopies =
                summaries.stream().anyMatch(summary -> summary.hardState().isOldCopy());
        hasLostRecords = false;
    }

    private void replayEntries(ReplicaHistory history, LogSlice slice, long address) {
        version2Splits.observeSlice(history, slice);
        history.trackSlice(address, slice);
        if (!replaySlice(history, slice)) {
            history.disconnectedAddresses.add(address);
            return;
        }
        history.log.compactReplayed(history.getStartIndex(), history.storedPosition == null ? 0 : retainedBytesPerArc);
        if (slice.getEnd().index() > history.getStartIndex()) {
            loadableBytes -=
                    slice.entries().stream().mapToLong(Entry::getByteCount).sum();
            if (loadableBytes < 0) {
                history.log.unloadCommands(slice, address, sliceReader);
            }
        }
    }

    private boolean replaySlice(ReplicaHistory history, LogSlice slice) {
        return history.replaySlice(slice, mayAwaitSplit(history));
    }

    /** Returns whether the nearest ancestor with a stored state machine has yet to apply the split that leads to {@code history}. */
    private boolean mayAwaitSplit(@Nullable ReplicaHistory history) {
        SplitOrigin origin = history == null ? null : history.descriptor.origin();
        if (origin == null) {
            return false;
        }
        LogPosition parentPosition = storedPositions.get(origin.parentArcId());
        return parentPosition == null
                ? mayAwaitSplit(histories.get(origin.parentArcId()))
                : parentPosition.index() < origin.position().index();
    }

    private ReplicaHistory startHistory(ReplicaDescriptor descriptor) {
        ReplicaHistory history = new ReplicaHistory(
                descriptor, storedPositions.get(descriptor.id().arcId()));
        histories.put(descriptor.id().arcId(), history);
        return history;
    }

    /** Starts a history if the creation of {@code id} was truncated or lost. A later summary repeats it. */
    private ReplicaHistory getHistory(ReplicaId id) {
        ReplicaHistory history = histories.get(id.arcId());
        if (history == null || !history.descriptor.id().equals(id)) {
            history = startHistory(new ReplicaDescriptor(id, 0, null));
            history.log.setOldCopy(hasOldCopies && id.arcId() != Arc.CONTROLLER_ID);
            if (hasLostRecords) {
                history.markUnverified();
            }
        }
        return history;
    }

    /**
     * Without a gap after the last listing, a stored replica that is in no record was created after the last record. It may be a child,
     * which inherits an unbounded loss and the mark of an old copy, but only from a parent that still has them at the end of the log.
     */
    private void startUnloggedHistories() {
        hasOldCopies = (hasOldCopies && hasLostRecords)
                || histories.values().stream().anyMatch(history -> history.log.isOldCopy());
        hasLostRecords |= histories.values().stream().anyMatch(ReplicaHistory::hasUnboundedLoss);
        for (long arcId : storedPositions.keySet()) {
            if (!histories.containsKey(arcId)) {
                getHistory(new ReplicaId(arcId, WalCodec.VERSION_2_GENERATION));
            }
        }
    }

    private Map<Long, RecoveredReplica> resolveReplicas() {
        startUnloggedHistories();
        // A child has a higher arc id than its parent, so the parent is resolved first.
        Map<Long, RecoveredReplica> replicas = new LinkedHashMap<>();
        histories.forEach((arcId, history) -> replicas.put(arcId, resolveReplica(history, replicas)));
        return replicas;
    }

    private RecoveredReplica resolveReplica(ReplicaHistory history, Map<Long, RecoveredReplica> resolved) {
        LogPosition start = history.findStartPosition();
        boolean isStored = history.storedPosition != null;
        if (start == null
                || !(isStored || commitSplit(Objects.requireNonNull(history.descriptor.origin()), resolved))) {
            RaftLog detachedLog = history.resolveDetachedLog();
            return new RecoveredReplica(
                    history.descriptor,
                    ReplicaState.EMPTY,
                    detachedLog,
                    ReplicaHistory.NO_INCARNATION,
                    history.addEarlierDisconnectedAddresses(
                            detachedLog, List.copyOf(history.unstoredSliceEnds.keySet())),
                    !history.earlierDisconnectedAddresses.isEmpty());
        }
        history.alignLog(start);
        return new RecoveredReplica(
                history.descriptor,
                isStored ? ReplicaState.STORED : ReplicaState.AWAITING_SPLIT,
                history.log,
                history.getIntactIncarnationId(),
                history.addEarlierDisconnectedAddresses(
                        history.log, isStored ? history.disconnectedAddresses : history.listMissingSliceAddresses()),
                !history.earlierDisconnectedAddresses.isEmpty());
    }

    /** Returns whether the parent holds the unapplied entry of {@code origin}, and if so marks that entry as committed. */
    private boolean commitSplit(SplitOrigin origin, Map<Long, RecoveredReplica> resolved) {
        RecoveredReplica parent = resolved.get(origin.parentArcId());
        LogPosition split = origin.position();
        if (parent == null
                || parent.state() == ReplicaState.EMPTY
                || parent.log().getTerm(split.index()) != split.term()
                || Objects.requireNonNull(histories.get(origin.parentArcId())).getStartIndex() >= split.index()) {
            return false;
        }
        parent.log().alignToState(split.index(), split.term());
        return true;
    }
}
