package io.arcstore.model;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A point in the order of all changes: by second, root hash, commit time, version, subtree deletes first, and position. It names
 * no arc, so it stays valid across splits and moves.
 *
 * @param suffix compares as unsigned bytes, and is empty at the start of {@code second}. Nobody modifies it.
 */
@SuppressWarnings("ArrayRecordComponent")
public record ChangeKey(long second, byte[] suffix) implements Comparable<ChangeKey> {
    /** Far above any commit time, and low enough for its microseconds to fit a long. */
    public static final long MAX_SECOND = 1L << 42;

    private static final byte[] EMPTY = {};

    public static ChangeKey ofSecond(long second) {
        return new ChangeKey(second, EMPTY);
    }

    public static ChangeKey max(ChangeKey first, ChangeKey second) {
        return first.isBefore(second) ? second : first;
    }

    public static ChangeKey min(ChangeKey first, ChangeKey second) {
        return first.isBefore(second) ? first : second;
    }

    /** Returns the smallest greater key. */
    public ChangeKey getSuccessor() {
        return new ChangeKey(second, Arrays.copyOf(suffix, suffix.length + 1));
    }

    public boolean isBefore(ChangeKey other) {
        return compareTo(other) < 0;
    }

    @Override
    public int compareTo(ChangeKey other) {
        return second != other.second
                ? Long.compare(second, other.second)
                : Arrays.compareUnsigned(suffix, other.suffix);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ChangeKey key && compareTo(key) == 0;
    }

    @Override
    public int hashCode() {
        return 31 * Long.hashCode(second) + Arrays.hashCode(suffix);
    }

    @Override
    public String toString() {
        return second + "/" + HexFormat.of().formatHex(suffix);
    }
}
