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
        for (int index = 0; index < segments.size(); index++) {
            capacity += 3 * segments.get(index).length() + 2;
        }
        byte[] bytes = new byte[capacity];
        int length = Position.HASH_BYTES;
        int rootSegmentCount = Math.min(segments.size(), rootDepths.getDepth(coordinate));
        for (int index = 0; index < segments.size(); index++) {
            length = writeSegment(segments.get(index), bytes, length);
            if (index + 1 == rootSegmentCount) {
                ByteBuffer.wrap(bytes).putLong(0, hashBytes(bytes, Position.HASH_BYTES, length));
            }
        }
        return new Position(Arrays.copyOf(bytes, length));
    }

    /** Returns the coordinate at {@code position}, or throws INVALID_COORDINATE if the position is not one. */
    public static Coordinate decode(Position position) {
        byte[] bytes = position.bytes();
        // A segment of two bytes decodes to up to 300 bytes of heap.
        if (bytes.length > Position.MAX_BYTES) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_COORDINATE,
                    "position has " + bytes.length + " bytes; the limit is " + Position.MAX_BYTES);
        }
        List<String> segments = new ArrayList<>();
        for (int start = Position.HASH_BYTES; start < bytes.length; ) {
            int end = findSegmentEnd(bytes, start);
            segments.add(decodeSegment(position, start, end));
            start = end;
        }
        return new Coordinate(segments);
    }

    /** Returns the text of the coordinate of a stored document. Unlike {@link #decode}, it does not validate the segments. */
    public static String decodePath(Position position) {
        return new String(decodeUtf8Path(position), StandardCharsets.UTF_8);
    }

    /** Returns the result of {@link #decodePath} in UTF-8. */
    public static byte[] decodeUtf8Path(Position position) {
        byte[] bytes = position.bytes();
        byte[] path = new byte[bytes.length];
        int length = 0;
        int start = Position.HASH_BYTES;
        do {
            int end = findSegmentEnd(bytes, start);
            if (end < 0) {
                throw createMalformedError(position, start);
            }
            int leadingZeroCount = bytes[end - 1] & 0xFF;
            if (leadingZeroCount > 0) {
                path = Arrays.copyOf(path, path.length + leadingZeroCount);
                Arrays.fill(path, length, length + leadingZeroCount, (byte) '0');
                length += leadingZeroCount;
            }
            System.arraycopy(bytes, start + 1, path, length, end - start - 2);
            length += end - start - 2;
            path[length++] = '/';
            start = end;
        } while (start < bytes.length);
        return Arrays.copyOf(path, length - 1);
    }

    /** Returns the bytes of {@link #decodeUtf8Path} inside a JSON string, without decoding it. */
    public static int countEscapedPathBytes(Position position) {
        byte[] bytes = position.bytes();
        int byteCount = -1;
        int start = Position.HASH_BYTES;
        for (int end = findSegmentEnd(bytes, start); end >= 0; start = end, end = findSegmentEnd(bytes, start)) {
            int leadingZeroCount = bytes[end - 1] & 0xFF;
            byteCount += 1 + leadingZeroCount;
            for (int index = start + 1; index < end - 1; index++) {
                byteCount += bytes[index] == '"' || bytes[index] == '\\' ? 2 : 1;
            }
        }
        return byteCount;
    }

    /** Returns the last segment of the coordinate at {@code position}, without decoding the others. */
    public static String decodeLastSegment(Position position) {
        byte[] bytes = position.bytes();
        int start = Position.HASH_BYTES;
        int end = findSegmentEnd(bytes, start);
        while (end >= 0 && end < bytes.length) {
            start = end;
            end = findSegmentEnd(bytes, start);
        }
        return decodeSegment(position, start, end);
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

    /** Returns whether the hash of {@code position} is that of its first {@code rootDepth} whole segments, or of all if it has fewer. */
    public static boolean hasOwnHash(Position position, int rootDepth) {
        byte[] bytes = position.bytes();
        int end = Position.HASH_BYTES;
        for (int index = 0; index < rootDepth; index++) {
            end = Math.max(end, findSegmentEnd(bytes, end));
        }
        return position.getRootHash() == hashBytes(bytes, Position.HASH_BYTES, end);
    }

    /** Returns the root that {@code boundary} divides, or null if it lies between two roots. */
    public static @Nullable Position findEnclosingRoot(Position boundary) {
        byte[] bytes = boundary.bytes();
        for (int end = findSegmentEnd(bytes, Position.HASH_BYTES); end >= 0; end = findSegmentEnd(bytes, end)) {
            if (hashBytes(bytes, Position.HASH_BYTES, end) == boundary.getRootHash()) {
                Position root = boundary.getPrefix(end);
                return Interval.ofDescendants(root).contains(boundary) ? root : null;
            }
        }
        return null;
    }

    /** Returns false for a boundary that no coordinate has. */
    public static boolean isDocumentPosition(Position position) {
        int segmentCount = countSegments(position);
        return segmentCount > 0 && truncate(position, segmentCount).equals(position);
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

    private static String decodeSegment(Position position, int start, int end) {
        String segment = end < 0 ? null : readSegment(position.bytes(), start, end);
        if (segment == null) {
            throw createMalformedError(position, start);
        }
        return segment;
    }

    private static ArcstoreException createMalformedError(Position position, int offset) {
        return new ArcstoreException(
                ErrorCode.INVALID_COORDINATE, "position " + position + " has a malformed segment at offset " + offset);
    }

    /** Returns null unless the bytes from {@code start} to {@code end} are the canonical encoding of a segment. */
    private static @Nullable String readSegment(byte[] bytes, int start, int end) {
        String text = new String(bytes, start + 1, end - start - 2, StandardCharsets.UTF_8);
        int leadingZeroCount = bytes[end - 1] & 0xFF;
        String segment = leadingZeroCount == 0 ? text : "0".repeat(leadingZeroCount) + text;
        byte[] canonical = new byte[3 * segment.length() + 2];
        return Arrays.equals(bytes, start, end, canonical, 0, writeSegment(segment, canonical, 0)) ? segment : null;
    }

    /** Writes {@code segment} at {@code start}, and returns the offset after it. */
    private static int writeSegment(String segment, byte[] output, int start) {
        byte[] bytes = segment.getBytes(StandardCharsets.UTF_8);
        boolean isNumeric = isNumeric(bytes);
        int leadingZeroCount = 0;
        while (isNumeric && leadingZeroCount < bytes.length && bytes[leadingZeroCount] == '0') {
            leadingZeroCount++;
        }
        int byteCount = bytes.length - leadingZeroCount;
        output[start] = (byte) (isNumeric ? FIRST_NUMERIC_TAG + byteCount : TEXT_TAG);
        System.arraycopy(bytes, leadingZeroCount, output, start + 1, byteCount);
        output[start + 1 + byteCount] = (byte) leadingZeroCount;
        return start + byteCount + 2;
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
