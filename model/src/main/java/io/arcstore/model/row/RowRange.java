package io.arcstore.model.row;

import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Position;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain RowKey#encode encoded keys} from {@code start} (inclusive) to {@code end} (exclusive). A range can hold
 * the rows of several arcs, so its reader must test their owners.
 */
@SuppressWarnings("ArrayRecordComponent")
public record RowRange(byte[] start, byte[] end) {
    /** The rows of all families. */
    public static final RowRange ALL = new RowRange(new byte[] {0}, new byte[] {(byte) 0xFF});

    private static final byte[] EMPTY = {};

    /** Returns a range with every row of {@code family} whose owner is in the non-empty {@code interval}. */
    public static RowRange ofInterval(KeyFamily family, Interval interval) {
        long firstHash = interval.start().getRootHash();
        long lastHash = getLastHash(interval);
        return switch (family.getOrder()) {
            case OWNER_FIRST ->
                new RowRange(
                        RowKeyCodec.encodeOwnerPrefix(family, interval.start()),
                        RowKeyCodec.encodeOwnerPrefix(family, interval.end()));
            case ROOT_FIRST -> ofRoots(family, 0, firstHash, 0, lastHash);
            case SECOND_FIRST -> ofRoots(family, 0, firstHash & (0xFFL << 56), Long.MAX_VALUE, lastHash);
        };
    }

    /** Returns the rows of a root-first or second-first family that have the given parts, sorted by qualifier and owner. */
    public static RowRange ofQualifierPrefix(KeyFamily family, long second, long rootHash, byte[] qualifierPrefix) {
        if (family.getOrder() == KeyFamily.Order.OWNER_FIRST) {
            throw new IllegalArgumentException("the key family " + family + " sorts by owner first");
        }
        byte[] prefix = RowKeyCodec.encodeRootPrefix(family, second, rootHash, qualifierPrefix);
        return new RowRange(prefix, getPrefixEnd(prefix));
    }

    /**
     * Returns one range for each bucket of the non-empty {@code interval}, ascending. They hold its rows of a second-first
     * family from {@code firstSecond} to {@code lastSecond}, both inclusive. Each range is sorted by second.
     */
    public static List<RowRange> listSecondRanges(
            KeyFamily family, Interval interval, long firstSecond, long lastSecond) {
        if (family.getOrder() != KeyFamily.Order.SECOND_FIRST) {
            throw new IllegalArgumentException("the key family " + family + " does not sort by second");
        }
        long firstHash = interval.start().getRootHash();
        long lastHash = getLastHash(interval);
        int firstBucket = RowKeyCodec.getBucket(firstHash);
        int lastBucket = RowKeyCodec.getBucket(lastHash);
        List<RowRange> ranges = new ArrayList<>();
        for (long bucket = firstBucket; bucket <= lastBucket; bucket++) {
            long lowestHash = bucket == firstBucket ? firstHash : bucket << 56;
            long highestHash = bucket == lastBucket ? lastHash : ((bucket + 1) << 56) - 1;
            ranges.add(ofRoots(family, firstSecond, lowestHash, lastSecond, highestHash));
        }
        return ranges;
    }

    private static RowRange ofRoots(
            KeyFamily family, long firstSecond, long firstHash, long lastSecond, long lastHash) {
        return new RowRange(
                RowKeyCodec.encodeRootPrefix(family, firstSecond, firstHash, EMPTY),
                getPrefixEnd(RowKeyCodec.encodeRootPrefix(family, lastSecond, lastHash, EMPTY)));
    }

    private static long getLastHash(Interval interval) {
        Position end = interval.end();
        return end.bytes().length == Position.HASH_BYTES ? end.getRootHash() - 1 : end.getRootHash();
    }

    /** Returns the lowest key above all that start with {@code prefix}. The code of a family is never {@code 0xFF}. */
    private static byte[] getPrefixEnd(byte[] prefix) {
        int length = prefix.length;
        while (prefix[length - 1] == (byte) 0xFF) {
            length--;
        }
        byte[] end = Arrays.copyOf(prefix, length);
        end[length - 1]++;
        return end;
    }

    /** Returns the part of this range from {@code encodedKey} on. */
    public RowRange startAt(byte[] encodedKey) {
        return intersect(new RowRange(encodedKey, end));
    }

    public RowRange intersect(RowRange other) {
        return new RowRange(
                Arrays.compareUnsigned(start, other.start) < 0 ? other.start : start,
                Arrays.compareUnsigned(end, other.end) < 0 ? end : other.end);
    }

    /** Returns whole root hashes that include the owner of every key in this range, whose bounds can be any bytes. */
    public IntervalSet findOwners() {
        IntervalSet owners = new IntervalSet();
        for (KeyFamily family : KeyFamily.values()) {
            byte[] code = {family.getCode()};
            RowRange part = intersect(new RowRange(code, getPrefixEnd(code)));
            if (!part.isEmpty()) {
                long firstHash = RowKeyCodec.decodeHashBound(family, part.start, false);
                long lastHash = RowKeyCodec.decodeHashBound(family, part.end, true);
                owners.add(new Interval(
                        Position.fromHash(firstHash),
                        Interval.ofRootHash(Position.fromHash(lastHash)).end()));
            }
        }
        return owners;
    }

    public boolean isEmpty() {
        return Arrays.compareUnsigned(start, end) >= 0;
    }

    public boolean contains(byte[] encodedKey) {
        return Arrays.compareUnsigned(start, encodedKey) <= 0 && Arrays.compareUnsigned(encodedKey, end) < 0;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RowRange range && Arrays.equals(start, range.start) && Arrays.equals(end, range.end);
    }

    @Override
    public int hashCode() {
        return 31 * Arrays.hashCode(start) + Arrays.hashCode(end);
    }

    @Override
    public String toString() {
        return "[" + HexFormat.of().formatHex(start) + ", " + HexFormat.of().formatHex(end) + ")";
    }
}
