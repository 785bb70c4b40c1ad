package io.arcstore.node.lifecycle;

import io.arcstore.node.wal.WalRecord.HardStateChanged;
import io.arcstore.node.wal.WalRecord.ReplicaDescriptor;
import io.arcstore.node.wal.WalRecord.ReplicaSummary;
import io.arcstore.node.wal.WalRecord.SplitOrigin;
import io.arcstore.raft.LogPosition;
import io.arcstore.raft.LogSlice;
import io.arcstore.raft.RaftLog;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What the records replayed so far say about one generation of a replica. */
final class ReplicaHistory {
    static final long NO_INCARNATION = 0;

    final RaftLog log = new RaftLog();

    /** The applied entry of the state machine in the document store, if there is one. */
    final @Nullable LogPosition storedPosition;

    /** The log addresses of the slices that follow a gap. */
    final List<Long> disconnectedAddresses = new ArrayList<>();

    /** Without a stored state machine, the end of each slice by its log address, in log order. */
    final Map<Long, LogPosition> unstoredSliceEnds = new LinkedHashMap<>();

    /**
     * The log addresses of the slices that followed a gap in an earlier recovery, whose process may have failed to save them. After a
     * repair, the stored state machine covers that gap.
     */
    final Set<Long> earlierDisconnectedAddresses = new HashSet<>();

    /** The end of each slice that follows lost records, by its log address. */
    private final Map<Long, LogPosition> sliceEndsAfterLoss = new LinkedHashMap<>();

    private LogPosition maxSliceEndAfterLoss = LogPosition.NONE;

    ReplicaDescriptor descriptor;
    private long incarnationId = NO_INCARNATION;

    /** The loss that an earlier recovery found. */
    private LogPosition recordedLostEnd = LogPosition.NONE;

    /** The end that the log is known to have had, by records that follow a gap. */
    private LogPosition expectedEnd = LogPosition.NONE;

    private LogPosition listedEnd = LogPosition.NONE;

    /** Whether records of the shared log were lost, and no summary of this replica has followed. */
    private boolean isUnverified;

    /** Whether records of the shared log were lost at any time since this history began. */
    private boolean hasMissedRecords;

    ReplicaHistory(ReplicaDescriptor descriptor, @Nullable LogPosition storedPosition) {
        this.descriptor = descriptor;
        this.storedPosition = storedPosition;
    }

    /** Returns the entry from which a state machine will continue, or null if the replica can get one only by a snapshot. */
    @Nullable
    LogPosition findStartPosition() {
        SplitOrigin origin = descriptor.origin();
        return storedPosition != null || origin == null ? storedPosition : origin.position();
    }

    /** Returns the index up to which the replica needs no entries. */
    long getStartIndex() {
        LogPosition start = findStartPosition();
        return start == null ? 0 : start.index();
    }

    /**
     * Returns false if {@code slice} follows a gap, so that its entries cannot be used.
     *
     * @param mayAwaitSplit whether a parent may still create the state machine that applies the entries before a gap
     */
    boolean replaySlice(LogSlice slice, boolean mayAwaitSplit) {
        if (storedPosition == null && slice.previousIndex() < log.getBaseIndex()) {
            // The replay began among the records that a checkpoint was deleting, and this is that checkpoint.
            expectedEnd = LogPosition.max(expectedEnd, log.getEnd());
            log.reset(slice.previousIndex(), slice.previousTerm());
        }
        // In an intact log, only a checkpoint or a snapshot leaves a gap. A deleted state machine has covered it.
        // A replica that needs a snapshot keeps its last entries after any gap, since it has acknowledged them.
        boolean allowsGap = storedPosition == null && (!mayAwaitSplit || !hasMissedRecords || log.getLastIndex() == 0);
        boolean isConnected = log.replay(slice, allowsGap ? Long.MAX_VALUE : getStartIndex());
        if (!isConnected) {
            expectedEnd = LogPosition.max(expectedEnd, slice.getEnd());
        }
        return isConnected;
    }

    void trackSlice(long address, LogSlice slice) {
        if (storedPosition == null) {
            unstoredSliceEnds.put(address, slice.getEnd());
        }
        if (hasMissedRecords) {
            sliceEndsAfterLoss.put(address, slice.getEnd());
            maxSliceEndAfterLoss = LogPosition.max(maxSliceEndAfterLoss, slice.getEnd());
        }
    }

    void replayHardState(HardStateChanged hardState) {
        incarnationId = hardState.incarnationId();
        recordedLostEnd = hardState.lostEnd();
        log.setOldCopy(hardState.isOldCopy());
        log.observeTerm(hardState.term());
    }

    void replaySummary(ReplicaSummary summary) {

        descriptor = summary.descriptor();
        replayHardState(summary.hardState());
        listedEnd = summary.logEnd();
        if (isUnverified) {
            expectedEnd = LogPosition.max(expectedEnd, listedEnd);
            isUnverified = false;
        }
        // Only a recovery that has found a gap lists a log that ends before an earlier slice.
        if (recordedLostEnd.isAfter(LogPosition.NONE) && maxSliceEndAfterLoss.isAfter(listedEnd)) {
            sliceEndsAfterLoss.forEach((address, end) -> {
                if (end.isAfter(listedEnd)) {
                    earlierDisconnectedAddresses.add(address);
                }
            });
        }
    }

    /** Makes the log continue from {@code start}. Entries that do not connect to it are lost. */
    void alignLog(LogPosition start) {
        expectedEnd = LogPosition.max(expectedEnd, log.getEnd());
        log.alignToState(start.index(), start.term());
        recordLossUpTo(computeKnownEnd());
    }

    /** Returns the log of a replica that has no state machine. Its entries stay, unless no committed entry is known to precede them. */
    RaftLog resolveDetachedLog() {
        recordLossUpTo(LogPosition.max(computeKnownEnd(), listedEnd));
        return log.getCommitIndex() < log.getBaseIndex() ? log.createEmptySuccessor() : log;
    }

    /** Returns the addresses in {@link #unstoredSliceEnds} of the slices that the log does not hold to their end. */
    List<Long> listMissingSliceAddresses() {
        return unstoredSliceEnds.entrySet().stream()
                .filter(slice -> !log.getPosition(slice.getValue().index()).equals(slice.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns the addresses of the slices to save, in log order. {@code disconnected} are those that this recovery cannot use. */
    List<Long> addEarlierDisconnectedAddresses(RaftLog recoveredLog, List<Long> disconnected) {
        if (earlierDisconnectedAddresses.isEmpty()) {
            return disconnected;
        }
        Set<Long> addresses = new TreeSet<>(earlierDisconnectedAddresses);
        if (recoveredLog.getLostEnd().isAfter(LogPosition.NONE)) {
            addresses.addAll(disconnected);
        }
        return List.copyOf(addresses);
    }

    void markUnverified() {
        isUnverified = true;
        hasMissedRecords = true;
    }

    boolean hasUnboundedLoss() {
        return recordedLostEnd.equals(LogPosition.UNBOUNDED);
    }

    /** Returns the logged incarnation id, unless that incarnation has lost something. */
    long getIntactIncarnationId() {
        return isUnverified || expectedEnd.isAfter(log.getEnd()) ? NO_INCARNATION : incarnationId;
    }

    private void recordLossUpTo(LogPosition knownEnd) {
        log.setLostEnd(knownEnd.isAfter(log.getEnd()) ? knownEnd : LogPosition.NONE);
    }

    private LogPosition computeKnownEnd() {
        return isUnverified ? LogPosition.UNBOUNDED : LogPosition.max(expectedEnd, recordedLostEnd);
    }
}
