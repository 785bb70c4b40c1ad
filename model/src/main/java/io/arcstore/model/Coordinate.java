package io.arcstore.model;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A validated path such as {@code users/8812/orders/1042}. Segments are compared exactly, without normalization. */
public record Coordinate(List<String> segments) {
    private static final int MAX_QUOTED_CHARACTERS = 120;

    public Coordinate {
        segments = List.copyOf(segments);
        if (segments.isEmpty() || segments.size() > Limits.MAX_COORDINATE_SEGMENTS) {
            throw createError(
                    segments, "has " + segments.size() + " segments; expected 1 to " + Limits.MAX_COORDINATE_SEGMENTS);
        }
        int byteCount = segments.size() - 1;
        for (String segment : segments) {
            byteCount += validateSegment(segments, segment);
        }
        if (byteCount > Limits.MAX_COORDINATE_BYTES) {
            throw createLengthError(segments, byteCount);
        }
    }

    /** Parses slash-separated segments. One leading and one trailing slash are ignored. */
    public static Coordinate parse(String path) {
        return new Coordinate(splitPath(path));
    }

    /**
     * Like {@link #parse}, for a coordinate that is written or granted. It refuses a trailing slash, with which a path that
     * was built from an empty id would name the parent.
     */
    public static Coordinate parseStrictly(String path) {
        if (path.endsWith("/")) {
            throw createError(
                    List.of(path),
                    "ends with a slash, which usually means an empty id; add the id or remove the slash");
        }
        return parse(path);
    }

    /** Returns the descendant at {@code relativePath}, or this coordinate if the path is empty. */
    public Coordinate resolve(String relativePath) {
        if (relativePath.isEmpty()) {
            return this;
        }
        List<String> resolved = new ArrayList<>(segments);
        resolved.addAll(splitPath(relativePath));
        return new Coordinate(resolved);
    }

    /** Returns the ancestor with at most {@code segmentCount} segments. */
    public Coordinate getPrefix(int segmentCount) {
        return segmentCount >= segments.size() ? this : new Coordinate(segments.subList(0, segmentCount));
    }

    @Override
    public String toString() {
        return String.join("/", segments);
    }

    private static List<String> splitPath(String path) {
        if (path.indexOf('/') < 0) {
            return List.of(path);
        }
        int start = path.startsWith("/") ? 1 : 0;
        int end = path.length() > start && path.endsWith("/") ? path.length() - 1 : path.length();
        // Each segment takes about 50 bytes of heap, so the length is checked first.
        if (end - start > Limits.MAX_COORDINATE_BYTES) {
            int byteCount = path.substring(start, end).getBytes(StandardCharsets.UTF_8).length;
            throw createLengthError(List.of(path), byteCount);
        }
        return Arrays.asList(path.substring(start, end).split("/", -1));
    }

    /** Returns the UTF-8 length of a valid segment. */
    private static int validateSegment(List<String> segments, String segment) {
        if (segment.isEmpty()) {
            throw createError(segments, "has an empty segment");
        }
        if (segment.equals(".") || segment.equals("..")) {
            throw createError(segments, "has the reserved segment '" + segment + "'");
        }
        int byteCount = 0;
        for (int index = 0; index < segment.length(); ) {
            char character = segment.charAt(index);
            if (character > '/' && character <= '~') { // Most of printable ASCII needs no other check.
                byteCount++;
                index++;
                continue;
            }
            int codePoint = segment.codePointAt(index);
            if (codePoint == '/') {
                throw createError(segments, "has a slash inside a segment");
            }
            if (Character.isISOControl(codePoint)) {
                throw createError(segments, String.format("has the control character U+%04X", codePoint));
            }
            if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
                throw createError(segments, String.format("has the unpaired surrogate U+%04X", codePoint));
            }
            byteCount += codePoint < 0x80 ? 1 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
            index += Character.charCount(codePoint);
        }
        return byteCount;
    }

    private static ArcstoreException createLengthError(List<String> segments, int byteCount) {
        return createError(segments, "has " + byteCount + " bytes; the limit is " + Limits.MAX_COORDINATE_BYTES);
    }

    private static ArcstoreException createError(List<String> segments, String problem) {
        String path = String.join("/", segments);
        if (path.length() > MAX_QUOTED_CHARACTERS) {
            path = path.substring(0, MAX_QUOTED_CHARACTERS) + "...";
        }
        return new ArcstoreException(
                ErrorCode.INVALID_COORDINATE,
                "coordinate '" + path.replaceAll("[\\p{Cc}\\p{Cs}]", "?") + "' " + problem);
    }
}
