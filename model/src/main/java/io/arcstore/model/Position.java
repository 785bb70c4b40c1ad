package io.arcstore.model;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A point of the ownership space, ordered by unsigned bytes: the encoding of a coordinate (see {@link PositionCodec}),
 * or a boundary between such encodings. It has at least {@link #HASH_BYTES} bytes, which nobody modifies.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Position(byte[] bytes) implements Comparable<Position> {
    private static final VarHandle BIG_ENDIAN_LONG =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    public static final int HASH_BYTES = Long.BYTES;
    /** Exceeds the encoding of any coordinate, which adds two bytes to a segment, and any boundary next to one. */
    public static final int MAX_BYTES = HASH_BYTES + Limits.MAX_COORDINATE_BYTES + 2 * Limits.MAX_COORDINATE_SEGMENTS;

    /** The inclusive lower bound of all document positions. */
    public static final Position MIN = fromHash(0);
    /** The exclusive upper bound of all document positions. */
    public static final Position MAX = fromHash(-1).getSubtreeEnd();

    public Position {
        if (bytes.length < HASH_BYTES) {
            throw new IllegalArgumentException(
                    "position has " + bytes.length + " bytes; expected at least " + HASH_BYTES);
        }
    }

    /** Returns the boundary just before the roots whose hash is {@code hash}, read as an unsigned number. */
    public static Position fromHash(long hash) {
        return new Position(ByteBuffer.allocate(HASH_BYTES).putLong(hash).array());
    }

    public long getRootHash() {
        return (long) BIG_ENDIAN_LONG.get(bytes, 0);
    }

    public Position withRootHash(long hash) {
        return new Position(ByteBuffer.wrap(bytes.clone()).putLong(hash).array());
    }

    /** Returns the smallest greater position, which precedes every descendant. */
    public Position getSuccessor() {
        return new Position(Arrays.copyOf(bytes, bytes.length + 1));
    }

    /** Returns the boundary just after every descendant. */
    public Position getSubtreeEnd() {
        byte[] end = Arrays.copyOf(bytes, bytes.length + 1);
        end[bytes.length] = (byte) 0xFF;
        return new Position(end);
    }

    public Position getPrefix(int length) {
        return length >= bytes.length ? this : new Position(Arrays.copyOf(bytes, length));
    }

    public boolean startsWith(Position prefix) {
        int length = prefix.bytes.length;
        return bytes.length >= length && Arrays.equals(bytes, 0, length, prefix.bytes, 0, length);
    }

    public boolean isBefore(Position other) {
        return compareTo(other) < 0;
    }

    public static Position min(Position first, Position second) {
        return first.isBefore(second) ? first : second;
    }

    public static Position max(Position first, Position second) {
        return first.isBefore(second) ? second : first;
    }

    @Override
    public int compareTo(Position other) {
        return compareTo(other.bytes, 0, other.bytes.length);
    }

    /** Compares with the position in a range of {@code array}. */
    public int compareTo(byte[] array, int start, int end) {
        return Arrays.compareUnsigned(bytes, 0, bytes.length, array, start, end);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Position position && Arrays.equals(bytes, position.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(bytes);
    }
}
