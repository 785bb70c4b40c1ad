package io.arcstore.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one replica after a base index. Entries up to the base are committed and applied. All entries are in
 * memory, except those that {@link #unloadCommands} left on disk during startup, and those that {@link #spillCommands} has moved there.
 */
public final class RaftLog {
    /** The term reported for an index that the log does not hold. */
    public static final long UNKNOWN_TERM = -1;

    /** The term of a state that was created again after the loss of every replica. It precedes that of any entry. */
    public static final long RECREATED_TERM = 0;

    private static final int INITIAL_CAPACITY = 16;
    private static final int COMPACTED_KEY_COUNT = 32;
    /** The slot, the byte offset and the address, with the unused capacity of their arrays. */
    public static final int SPILLED_ENTRY_BYTES = 28;

    /** A ring buffer: entry {@code i} is in slot {@code i % length}. */
    private @Nullable Entry[] entries = new Entry[INITIAL_CAPACITY];
    /** For each slot, the total bytes of all entries up to and including it. */
    private long[] byteOffsets = new long[INITIAL_CAPACITY];

    /** A ring buffer of the keys of the last compacted entries; {@link Entry#ALL_KEYS} where they are unknown. */
    private final long[] compactedKeys = new long[COMPACTED_KEY_COUNT];

    private final Deque<Long> membershipIndexes = new ArrayDeque<>();
    private @Nullable Membership baseMembership;
    private long baseByteOffset;
    private long baseIndex;
    private long baseTerm;
    private long lastIndex;
    private long commitIndex;
    private long currentTerm;
    private long maxRecoveredDurableTerm = Long.MAX_VALUE;

    private LogPosition lostEnd = LogPosition.NONE;
    private boolean isOldCopy;
    private @Nullable UnloadedEntries unloaded;
    private @Nullable UnloadedEntries spilled;
    private long spilledIndex;

    public long getBaseIndex() {
        return baseIndex;
    }

    public long getLastIndex() {
        return lastIndex;
    }

    public long getLastTerm() {
        return getTerm(lastIndex);
    }

    public LogPosition getEnd() {
        return getPosition(lastIndex);
    }

    public LogPosition getPosition(long index) {
        return new LogPosition(getTerm(index), index);
    }

    /** Returns a bound of the entries that this replica may have acknowledged and no longer holds, or {@link LogPosition#NONE}. */
    public LogPosition getLostEnd() {
        return lostEnd;
    }

    public void setLostEnd(LogPosition position) {
        lostEnd = position;
    }

    /** Returns whether this log comes from a disk that is proven to be an old copy, and has not been admitted since. */
    public boolean isOldCopy() {
        return isOldCopy;
    }

    public void setOldCopy(boolean isOld) {
        isOldCopy = isOld;
    }

    /** Returns an empty log with the current term, for which all entries of this one are lost. */
    public RaftLog createEmptySuccessor() {
        RaftLog successor = new RaftLog();
        successor.observeTerm(getCurrentTerm());
        successor.lostEnd = LogPosition.max(lostEnd, getEnd());
        successor.isOldCopy = isOldCopy;
        successor.maxRecoveredDurableTerm = maxRecoveredDurableTerm;
        return successor;
    }

    public long getCommitIndex() {
        return commitIndex;
    }

    /** Returns the highest term that this log has held or been told of. */
    public long getCurrentTerm() {
        return Math.max(currentTerm, getLastTerm());
    }

    public void observeTerm(long term) {
        currentTerm = Math.max(currentTerm, term);
    }

    /** Observes a term that has outlived its process, but that a power cut can still erase. */
    public void restoreUnsyncedTerm(long term) {
        if (term > getCurrentTerm()) {
            maxRecoveredDurableTerm = getCurrentTerm();
            observeTerm(term);
        }
    }

    /** Returns the term that is durable when a replica starts on this log. */
    long getRecoveredDurableTerm() {
        return Math.min(getCurrentTerm(), maxRecoveredDurableTerm);
    }

    public long getTerm(long index) {
        if (index < baseIndex || index > lastIndex) {
            return UNKNOWN_TERM;
        }
        return index == baseIndex ? baseTerm : getSlotEntry(index).term();
    }

    public Entry getEntry(long index) {
        Entry entry = getSlotEntry(index);
        UnloadedEntries source = index <= spilledIndex ? spilled : unloaded;
        return source != null && UnloadedEntries.isPlaceholder(entry) ? source.readEntry(index) : entry;
    }

    /** Returns the entry or its placeholder, which has the same term and membership. */
    private Entry getSlotEntry(long index) {
        if (index <= baseIndex || index > lastIndex) {
            throw new IllegalStateException(
                    "index " + index + " is outside the log (" + baseIndex + ", " + lastIndex + "]");
        }
        return Objects.requireNonNull(entries[getSlot(index)]);
    }

    /** Returns the entries after {@code previousIndex}: at least one if there is any, and no more once they reach {@code maxBytes}. */
    public LogSlice getSlice(long previousIndex, long maxBytes) {
        List<Entry> slice = new ArrayList<>();
        for (long index = previousIndex + 1;
                index <= lastIndex && getByteCount(previousIndex, index - 1) < maxBytes;
                index++) {
            slice.add(getEntry(index));
        }
        return new LogSlice(
                previousIndex,
                getTerm(previousIndex),
                slice,
                Math.min(commitIndex, previousIndex + slice.size()),
                getCurrentTerm());
    }

    /** Returns the bytes of the entries held that are after {@code afterIndex}, up to {@code toIndex}. */
    public long getByteCount(long afterIndex, long toIndex) {
        return getByteOffset(toIndex) - getByteOffset(afterIndex);
    }

    /** Returns the latest membership, committed or not, or null if neither a state nor an entry has supplied one. */
    public @Nullable Membership getMembership() {
        return membershipIndexes.isEmpty()
                ? baseMembership
                : getSlotEntry(membershipIndexes.getLast()).membership();
    }

    /** Returns the latest membership that is known to be committed, or null if neither a state nor such an entry has supplied one. */
    public @Nullable Membership findCommittedMembership() {
        Membership committed = baseMembership;
        for (long index : membershipIndexes) {
            if (index <= commitIndex) {
                committed = getSlotEntry(index).membership();
            }
        }
        return committed;
    }

    boolean isAttachedToState() {
        return baseMembership != null;
    }

    /** Returns the index of the latest membership, or an index of the committed prefix if that is compacted. */
    long getMembershipIndex() {
        return membershipIndexes.isEmpty() ? baseIndex : membershipIndexes.getLast();
    }

    /**
     * Returns the highest index above {@code afterIndex} whose entry affects a read of {@code key}, or 0. Where entries
     * are compacted, or more than {@code maxScannedEntries} deep, it assumes that they do.
     */
    public long findLastAffecting(long key, long afterIndex, int maxScannedEntries) {
        long oldestUnscannedIndex = Math.max(baseIndex, lastIndex - maxScannedEntries);
        for (long index = lastIndex; index > afterIndex; index--) {
            if (index <= oldestUnscannedIndex || getSlotEntry(index).affects(key)) {
                return index;
            }
        }
        return 0;
    }

    /**
     * Copies the keys of the uncommitted entries and of the last {@code committedCount} others, but at most {@code maxCount}. They include
     * compacted entries, because a leader compacts an entry before its followers have applied it.
     */
    public RecentKeys copyRecentKeys(int committedCount, int maxCount) {
        long[] keys = new long[(int) Math.min(Math.min(maxCount, lastIndex), lastIndex - commitIndex + committedCount)];
        for (int offset = 0; offset < keys.length; offset++) {
            keys[offset] = getAffectedKey(lastIndex - keys.length + 1 + offset);
        }
        return new RecentKeys(lastIndex, getLastTerm(), keys);
    }

    private long getAffectedKey(long index) {
        if (index <= baseIndex) {
            return index <= baseIndex - COMPACTED_KEY_COUNT
                    ? Entry.ALL_KEYS
                    : compactedKeys[Math.floorMod(index, COMPACTED_KEY_COUNT)];
        }
        Entry entry = getSlotEntry(index);
        if (entry.membership() != null) {
            return Entry.ALL_KEYS;
        }
        return entry.command().length == 0 ? RecentKeys.NO_KEY : entry.key();
    }

    /**
     * Adds a stored slice during startup. If there is a gap before it, the state machine, which has applied {@code appliedIndex},
     * must cover that gap. Otherwise only the term is taken, and the result is false.
     */
    public boolean replay(LogSlice slice, long appliedIndex) {
        observeTerm(slice.currentTerm());
        if (!mergeIfConnected(slice)) {
            if (slice.previousIndex() > appliedIndex) {
                return false;
            }
            reset(slice.previousIndex(), slice.previousTerm());
            merge(slice.previousIndex(), slice.entries());
        }
        commitIndex = Math.max(Math.min(commitIndex, lastIndex), slice.commitIndex());
        return true;
    }

    /** A checkpoint may repeat entries that are already compacted here. Those are skipped. */
    private boolean mergeIfConnected(LogSlice slice) {
        List<Entry> newEntries = slice.entries();
        long skippedCount = Math.max(0, baseIndex - slice.previousIndex());
        if (skippedCount > newEntries.size()) {
            return true;
        }
        long previousIndex = slice.previousIndex() + skippedCount;
        long previousTerm = skippedCount == 0
                ? slice.previousTerm()
                : newEntries.get((int) skippedCount - 1).term();
        if (getTerm(previousIndex) != previousTerm) {
            return false;
        }
        merge(previousIndex, newEntries.subList((int) skippedCount, newEntries.size()));
        return true;
    }

    /** During startup, drops the committed entries up to {@code appliedIndex}, except for the last {@code retainedBytes} of them. */
    public void compactReplayed(long appliedIndex, long retainedBytes) {
        long endIndex = Math.min(appliedIndex, commitIndex);
        while (baseIndex < endIndex && getByteCount(baseIndex, endIndex) > retainedBytes) {
            compactTo(baseIndex + 1);
        }
    }

    /**
     * During startup, frees the commands of {@code slice}, which was just replayed. Until {@link #loadCommands}, each use of one
     * passes {@code address} to {@code sliceReader}.
     */
    public void unloadCommands(LogSlice slice, long address, LongFunction<LogSlice> sliceReader) {
        long firstIndex = Math.max(baseIndex, slice.previousIndex()) + 1;
        if (unloaded == null) {
            unloaded = new UnloadedEntries(firstIndex, sliceReader);
        }
        replaceCommands(slice, Math.max(firstIndex, unloaded.getFirstIndex()), address, unloaded);
    }

    /**
     * Frees the commands of the applied {@code slice}, which follows {@link #getSpilledIndex}. Until it is compacted, each use of one
     * passes {@code address} to {@code sliceReader}, which may throw {@link UnreadableEntryException}.
     */
    public void spillCommands(LogSlice slice, long address, LongFunction<LogSlice> sliceReader) {
        if (spilled == null) {
            spilled = new UnloadedEntries(baseIndex + 1, sliceReader);
        }
        replaceCommands(slice, slice.previousIndex() + 1, address, spilled);
        spilledIndex = slice.getEnd().index();
    }

    /** Returns the index of the last spilled entry, or the base index. */
    public long getSpilledIndex() {
        return Math.max(baseIndex, spilledIndex);
    }

    /** Returns the memory that the entries up to {@code appliedIndex} take. */
    public long getHeapBytes(long appliedIndex) {
        long spilledCount = spilled == null ? 0 : spilledIndex - spilled.getFirstIndex() + 1;
        return getByteCount(spilledIndex, appliedIndex) + spilledCount * SPILLED_ENTRY_BYTES;
    }

    private void replaceCommands(LogSlice slice, long firstIndex, long address, UnloadedEntries target) {
        for (long index = firstIndex;
                index <= slice.previousIndex() + slice.entries().size();
                index++) {
            Entry entry = getSlotEntry(index);
            if (entry.command().length > 0) {
                entries[getSlot(index)] = target.addEntry(index, entry.term(), address);
            }
        }
    }

    /** Returns an upper bound of the bytes of the entries after {@code afterIndex} that are only on disk. */
    public long getUnloadedBytes(long afterIndex) {
        if (unloaded == null) {
            return 0;
        }
        long startIndex = Math.max(afterIndex, unloaded.getFirstIndex() - 1);
        long endIndex = Math.min(lastIndex, unloaded.getLastIndex());
        return startIndex < endIndex ? getByteCount(startIndex, endIndex) : 0;
    }

    /** Reads the commands that {@link #unloadCommands} has freed into memory. */
    public void loadCommands() {
        for (long index = getSpilledIndex() + 1; unloaded != null && index <= lastIndex; index++) {
            entries[getSlot(index)] = getEntry(index);
        }
        unloaded = null;
    }

    /** Aligns the log with a state machine that has applied {@code index}. A log that lacks this entry is discarded. */
    public void alignToState(long index, long term) {
        if (getTerm(index) != term) {
            reset(index, term);
        }
        commitTo(index);
    }

    /** Like {@link #alignToState}, and sets the membership of that state. */
    public void attachToState(long index, long term, Membership membership) {
        alignToState(index, term);
        baseMembership = membership;
    }

    void append(Entry entry) {
        if (lastIndex - baseIndex == entries.length) {
            resize(entries.length * 2);
        }
        long byteOffset = getByteOffset(lastIndex) + entry.getByteCount();
        lastIndex++;
        entries[getSlot(lastIndex)] = entry;
        byteOffsets[getSlot(lastIndex)] = byteOffset;
        if (entry.membership() != null) {
            membershipIndexes.addLast(lastIndex);
        }
    }

    /** Returns the first index at which {@code newEntries}, which follow {@code previousIndex}, contradict the log, or 0. */
    long findConflict(long previousIndex, List<Entry> newEntries) {
        for (int offset = 0; offset < newEntries.size() && previousIndex + offset < lastIndex; offset++) {
            if (getTerm(previousIndex + offset + 1) != newEntries.get(offset).term()) {
                return previousIndex + offset + 1;
            }
        }
        return 0;
    }

    /** Adds entries that follow the held entry {@code previousIndex}. Existing entries are dropped only from a conflict on. */
    void merge(long previousIndex, List<Entry> newEntries) {
        long conflictIndex = findConflict(previousIndex, newEntries);
        while (conflictIndex != 0 && lastIndex >= conflictIndex) {
            if (getSlotEntry(lastIndex).membership() != null) {
                membershipIndexes.removeLast();
            }
            entries[getSlot(lastIndex--)] = null;
        }
        for (long offset = lastIndex - previousIndex; offset < newEntries.size(); offset++) {
            append(newEntries.get((int) offset));
        }
    }

    void commitTo(long index) {
        if (index > lastIndex) {
            throw new IllegalStateException("commit index " + index + " is above the last index " + lastIndex);
        }
        commitIndex = Math.max(commitIndex, index);
    }

    /** Drops the entries up to {@code index}, which must be applied. */
    void compactTo(long index) {
        while (baseIndex < index) {
            Entry entry = getSlotEntry(baseIndex + 1);
            if (entry.membership() != null) {
                baseMembership = entry.membership();
                membershipIndexes.removeFirst();
            }
            baseIndex++;
            compactedKeys[Math.floorMod(baseIndex, COMPACTED_KEY_COUNT)] =
                    entry.membership() == null ? entry.key() : Entry.ALL_KEYS;
            baseTerm = entry.term();
            baseByteOffset = byteOffsets[getSlot(baseIndex)];
            entries[getSlot(baseIndex)] = null;
        }
        if (baseIndex >= spilledIndex) {
            spilled = null;
        }
        if (entries.length > INITIAL_CAPACITY * 16 && (lastIndex - baseIndex) * 16 < entries.length) {
            resize(entries.length / 2);
        }
    }

    /** Drops all entries and the commit index, and continues after the entry {@code index} of {@code term}. */
    public void reset(long index, long term) {
        Arrays.fill(entries, null);
        Arrays.fill(compactedKeys, Entry.ALL_KEYS);
        membershipIndexes.clear();
        baseByteOffset = 0;
        baseIndex = index;
        baseTerm = term;
        lastIndex = index;
        commitIndex = 0;
        unloaded = null;
        spilled = null;
        spilledIndex = 0;
    }

    private long getByteOffset(long index) {
        return index <= baseIndex ? baseByteOffset : byteOffsets[getSlot(index)];
    }

    private int getSlot(long index) {
        return (int) (index & (entries.length - 1));
    }

    private void resize(int capacity) {
        @Nullable Entry[] newEntries = new Entry[capacity];
        long[] newByteOffsets = new long[capacity];
        for (long index = baseIndex + 1; index <= lastIndex; index++) {
            newEntries[(int) (index & (capacity - 1))] = entries[getSlot(index)];
            newByteOffsets[(int) (index & (capacity - 1))] = byteOffsets[getSlot(index)];
        }
        entries = newEntries;
        byteOffsets = newByteOffsets;
    }
}
