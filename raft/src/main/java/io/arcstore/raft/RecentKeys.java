package io.arcstore.raft;

/**
 * An immutable copy of the {@linkplain Entry#key keys} at the end of a log, committed or not, which any thread may search. All earlier
 * entries count as affecting every key.
 */
public final class RecentKeys {
    /** The key of an entry without a command. A root with this hash is only treated conservatively. */
    static final long NO_KEY = ~Entry.ALL_KEYS;

    private final long lastIndex;
    private final long lastTerm;
    private final long[] keys;

    RecentKeys(long lastIndex, long lastTerm, long[] keys) {
        this.lastIndex = lastIndex;
        this.lastTerm = lastTerm;
        this.keys = keys;
    }

    public long getLastIndex() {
        return lastIndex;
    }

    public long getLastTerm() {
        return lastTerm;
    }

    /** Returns whether {@code log} has the same entries as when it was copied. Equal ends imply equal logs. */
    public boolean isCopyOf(RaftLog log) {
        return lastIndex == log.getLastIndex() && lastTerm == log.getLastTerm();
    }

    /** Returns an upper bound of the entries that affect a read of {@code key}, or {@code minIndex} if that is higher. */
    public long findAffectingBound(long key, long minIndex) {
        long index = lastIndex;
        for (int offset = keys.length - 1;
                offset >= 0 && index > minIndex && key != Entry.ALL_KEYS;
                offset--, index--) {
            if (keys[offset] == key || keys[offset] == Entry.ALL_KEYS) {
                break;
            }
        }
        return Math.max(index, minIndex);
    }
}
