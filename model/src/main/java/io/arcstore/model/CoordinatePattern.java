package io.arcstore.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A pattern of coordinates, in which a segment {@code *} matches one segment, and a final {@code **} any number. */
public final class CoordinatePattern {
    public static final String ALL = "**";

    private static final String ANY_SEGMENT = "*";
    private static final int MISMATCH = -1;
    private static final int TOO_FEW_SEGMENTS = -2;

    private final List<String> segments;

    /** The encoding of each of {@link #segments}, or an empty array for a wildcard. */
    private final List<byte[]> encodedSegments;

    private final boolean matchesDescendants;

    private CoordinatePattern(List<String> segments, boolean matchesDescendants) {
        this.segments = segments;
        this.matchesDescendants = matchesDescendants;
        this.encodedSegments =
                segments.stream().map(CoordinatePattern::encodeSegment).toList();
    }

    /** Throws INVALID_REQUEST if {@code text} is no valid pattern. */
    public static CoordinatePattern parse(String text) {
        List<String> segments;
        try {
            segments = Coordinate.parseStrictly(text).segments();
        } catch (ArcstoreException invalid) {
            throw new ArcstoreException(ErrorCode.INVALID_REQUEST, "pattern is invalid: " + invalid.getMessage());
        }
        int index = segments.indexOf(ALL);
        if (index >= 0 && index < segments.size() - 1) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "pattern '" + text + "' has '**' before its last segment; use '*' there");
        }
        return new CoordinatePattern(index < 0 ? segments : segments.subList(0, index), index >= 0);
    }

    /** Returns the segments before the first wildcard, or null if the pattern starts with one. */
    public @Nullable Coordinate findLiteralPrefix() {
        int index = segments.indexOf(ANY_SEGMENT);
        List<String> prefix = index < 0 ? segments : segments.subList(0, index);
        return prefix.isEmpty() ? null : new Coordinate(prefix);
    }

    public boolean matchesPosition(Position position) {
        int end = findPrefixEnd(position.bytes());
        return end == position.bytes().length || (end >= 0 && matchesDescendants);
    }

    /** Returns whether a descendant of the document at {@code position} can match. */
    public boolean matchesBelow(Position position) {
        int end = findPrefixEnd(position.bytes());
        return end == TOO_FEW_SEGMENTS || (end >= 0 && matchesDescendants);
    }

    /** Returns whether the document at {@code position}, or one of its descendants, can match. */
    public boolean matchesInSubtree(Position position) {
        return matchesPosition(position) || matchesBelow(position);
    }

    /** Returns {@code ancestor} with the literal segments that follow it in the pattern. */
    public Coordinate extendByLiterals(Coordinate ancestor) {
        List<String> extended = new ArrayList<>(ancestor.segments());
        while (extended.size() < segments.size()
                && !segments.get(extended.size()).equals(ANY_SEGMENT)) {
            extended.add(segments.get(extended.size()));
        }
        return new Coordinate(extended);
    }

    /** Returns the offset in a position after the segments that match those of the pattern, {@link #MISMATCH} or {@link #TOO_FEW_SEGMENTS}. */
    private int findPrefixEnd(byte[] bytes) {
        int start = Position.HASH_BYTES;
        for (int index = 0; index < encodedSegments.size(); index++) {
            byte[] literal = encodedSegments.get(index);
            int end = PositionCodec.findSegmentEnd(bytes, start);
            if (end < 0) {
                return TOO_FEW_SEGMENTS;
            }
            if (literal.length > 0 && !Arrays.equals(bytes, start, end, literal, 0, literal.length)) {
                return MISMATCH;
            }
            start = end;
        }
        return start;
    }

    /**
     * Returns null if the document at {@code position} matches. Otherwise it returns a greater boundary, which is the position of no
     * document, with no match between the two. Of {@code position}, the boundary shows only the hash and the segments that match.
     */
    public @Nullable Position findSkipBoundary(Position position) {
        byte[] bytes = position.bytes();
        int start = Position.HASH_BYTES;
        for (int index = 0; index < encodedSegments.size(); index++) {
            byte[] literal = encodedSegments.get(index);
            int end = PositionCodec.findSegmentEnd(bytes, start);
            if (end < 0) {
                return position.getSuccessor();
            }
            int order = literal.length == 0 ? 0 : Arrays.compareUnsigned(bytes, start, end, literal, 0, literal.length);
            if (order != 0) {
                // No coordinate has room for a longer literal.
                return order < 0 && start + literal.length < Position.MAX_BYTES - 1
                        ? createBoundaryBefore(bytes, start, literal)
                        : position.getPrefix(start).getSubtreeEnd();
            }
            start = end;
        }
        return matchesDescendants || start == bytes.length
                ? null
                : position.getPrefix(start).getSubtreeEnd();
    }

    /** Returns the boundary between the subtree of {@code literal}, below the first {@code length} of {@code bytes}, and all lesser siblings. */
    private static Position createBoundaryBefore(byte[] bytes, int length, byte[] literal) {
        byte[] child = Arrays.copyOf(bytes, length + literal.length);
        System.arraycopy(literal, 0, child, length, literal.length);
        if (child[child.length - 1] == 0) {
            return new Position(child).getPrefix(child.length - 1);
        }
        child[child.length - 1]--;
        return new Position(child).getSubtreeEnd();
    }

    private static byte[] encodeSegment(String segment) {
        if (segment.equals(ANY_SEGMENT)) {
            return new byte[0];
        }
        byte[] bytes = PositionCodec.encode(new Coordinate(List.of(segment)), RootDepths.DEFAULT)
                .bytes();
        return Arrays.copyOfRange(bytes, Position.HASH_BYTES, bytes.length);
    }
}
