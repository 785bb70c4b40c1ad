package io.arcstore.raft;

/** The term and the index of an entry. */
public record LogPosition(long term, long index) {
    /** The end of an empty log. */
    public static final LogPosition NONE = new LogPosition(0, 0);

    /** Follows every entry. */
    public static final LogPosition UNBOUNDED = new LogPosition(1L << 62, 0);

    /** Returns whether a log that ends here is more up to date than one that ends at {@code other}. */
    public boolean isAfter(LogPosition other) {
        return term != other.term ? term > other.term : index > other.index;
    }

    public static LogPosition max(LogPosition first, LogPosition second) {
        return first.isAfter(second) ? first : second;
    }
}
