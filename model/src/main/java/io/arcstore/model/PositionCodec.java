package io.arcstore.model;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The one mapping between coordinates and positions, used for routing and for storage.
 *
 * <p>A position is the big-endian XXH3 hash of the encoded root, then every encoded segment. A segment of up to 20
 * digits is the byte {@code 1 + n}, its {@code n} significant digits, and its count of leading zeros. Any other segment
 * is the byte {@code 0x20}, its UTF-8 bytes and a zero byte. No segment is a prefix of another and none starts with
 * {@code 0x00} or {@code 0xFF}, so a subtree is one interval.
 */
public final class PositionCodec {
    private static final Hasher64 HASHER = Hashing.xxh3_64();
    private static final int MAX_NUMERIC_DIGITS = 20;
    private static final int FIRST_NUMERIC_TAG = 0x01;
    private static final int TEXT_TAG = 0x20;

    private PositionCodec() {}

    public static Position encode(Coordinate coordinate, RootDepths rootDepths) {
        List<String> segments = coordinate.segments();
        int capacity = Position.HASH_BYTES;
        for (String segment : segments) {
            capacity += 3 * segment.length() + 2;
        }
        ByteBuffer buffer = ByteBuffer.allocate(capacity).position(Position.HASH_BYTES);
        int rootSegmentCount = Math.min(segments.size(), rootDepths.getDepth(coordinate));
        for (int index = 0; index < segments.size(); index++) {
            writeSegment(segments.get(index), buffer);
            if (index + 1 == rootSegmentCount) {
                buffer.putLong(0, hashBytes(buffer.array(), Position.HASH_BYTES, buffer.position()));
            }
        }
        return new Position(Arrays.copyOf(buffer.array(), buffer.position()));
    }

    /** Returns the coordinate at {@code position}, or throws INVALID_COORDINATE if the position is not one. */
    public static Coordinate decode(Position position) {
        byte[] bytes = position.bytes();
        List<String> segments = new ArrayList<>();
        for (int start = Position.HASH_BYTES; start < bytes.length; ) {
            int end = findSegmentEnd(bytes, start);
            String segment = end < 0 ? null : readSegment(bytes, start, end);
            if (segment == null) {
                throw new ArcstoreException(
                        ErrorCode.INVALID_COORDINATE,
                        "position " + position + " has a malformed segment at offset " + start);
            }
            segments.add(segment);
            start = end;
        }
        return new Coordinate(segments);
    }

    /** Returns the ancestor of a document position with {@code segmentCount} segments, or the position if it has no more. */
    public static Position truncate(Position position, int segmentCount) {
        byte[] bytes = position.bytes();
        int end = Position.HASH_BYTES;
        for (int index = 0; index < segmentCount && end >= 0 && end < bytes.length; index++) {
            end = findSegmentEnd(bytes, end);
        }
        return end < 0 ? position : position.getPrefix(end);
    }

    /** Returns the number of segments of a document position. */
    public static int countSegments(Position position) {
        int count = 0;
        for (int end = findSegmentEnd(position.bytes(), Position.HASH_BYTES);
                end >= 0;
                end = findSegmentEnd(position.bytes(), end)) {
            count++;
        }
        return count;
    }

    /** Returns the offset after the segment that starts at {@code start}, or -1 if no whole segment starts there. */
    public static int findSegmentEnd(byte[] bytes, int start) {
        if (start >= bytes.length) {
            return -1;
        }
        int tag = bytes[start];
        if (tag == TEXT_TAG) {
            for (int index = start + 1; index < bytes.length; index++) {
                if (bytes[index] == 0) {
                    return index + 1;
                }
            }
            return -1;
        }
        int digitCount = tag - FIRST_NUMERIC_TAG;
        int end = start + digitCount + 2;
        return digitCount >= 0 && digitCount <= MAX_NUMERIC_DIGITS && end <= bytes.length ? end : -1;
    }

    static long hashBytes(byte[] bytes, int start, int end) {
        return HASHER.hashBytesToLong(bytes, start, end - start);
    }

    /** Returns null unless the bytes from {@code start} to {@code end} are the canonical encoding of a segment. */
    private static @Nullable String readSegment(byte[] bytes, int start, int end) {
        String text = new String(bytes, start + 1, end - start - 2, StandardCharsets.UTF_8);
        int leadingZeroCount = bytes[end - 1] & 0xFF;
        String segment = leadingZeroCount == 0 ? text : "0".repeat(leadingZeroCount) + text;
        ByteBuffer canonical = ByteBuffer.allocate(3 * segment.length() + 2);
        writeSegment(segment, canonical);
        return Arrays.equals(bytes, start, end, canonical.array(), 0, canonical.position()) ? segment : null;
    }

    private static void writeSegment(String segment, ByteBuffer buffer) {
        byte[] bytes = segment.getBytes(StandardCharsets.UTF_8);
        if (!isNumeric(bytes)) {
            buffer.put((byte) TEXT_TAG).put(bytes).put((byte) 0);
            return;
        }
        int leadingZeroCount = 0;
        while (leadingZeroCount < bytes.length && bytes[leadingZeroCount] == '0') {
            leadingZeroCount++;
        }
        int digitCount = bytes.length - leadingZeroCount;
        buffer.put((byte) (FIRST_NUMERIC_TAG + digitCount))
                .put(bytes, leadingZeroCount, digitCount)
                .put((byte) leadingZeroCount);
    }

    private static boolean isNumeric(byte[] bytes) {
        for (byte character : bytes) {
            if (character < '0' || character > '9') {
                return false;
            }
        }
        return bytes.length <= MAX_NUMERIC_DIGITS;
    }
}
