package io.arcstore.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.IntPredicate;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Navigates the bytes of a document that has passed {@link JsonDocuments#validate}, without allocating. A member is
 * identified by the offset of the opening quote of its name.
 */
final class JsonText {
    private static final int END_OF_NAME = -1;
    private static final int UNICODE_ESCAPE_BYTES = 6;

    private JsonText() {}

    /** Returns {@code text} as a JSON string in UTF-8. */
    static byte[] quoteString(String text) {
        StringBuilder quoted = new StringBuilder("\"");
        JsonStringEncoder.getInstance().quoteAsString(text, quoted);
        return quoted.append('"').toString().getBytes(UTF_8);
    }

    static int skipWhitespace(byte[] json, int start) {
        int offset = start;
        while (json[offset] <= ' ') {
            offset++;
        }
        return offset;
    }

    /** Returns the offset of the next member or of the closing brace. {@code start} follows the opening brace or a value. */
    static int findNextMember(byte[] json, int start) {
        int offset = skipWhitespace(json, start);
        return json[offset] == ',' ? skipWhitespace(json, offset + 1) : offset;
    }

    static int findValueStart(byte[] json, int memberStart) {
        int colon = skipWhitespace(json, findStringEnd(json, memberStart));
        return skipWhitespace(json, colon + 1);
    }

    /** Returns the offset after the value that starts at {@code valueStart}. */
    static int findValueEnd(byte[] json, int valueStart) {
        return switch (json[valueStart]) {
            case '"' -> findStringEnd(json, valueStart);
            case '{', '[' -> findContainerEnd(json, valueStart);
            default -> findLiteralEnd(json, valueStart);
        };
    }

    /** Compares the names of two members by their code points, so that an escape equals the character that it denotes. */
    static int compareNames(byte[] left, int leftMemberStart, byte[] right, int rightMemberStart) {
        int leftOffset = leftMemberStart + 1;
        int rightOffset = rightMemberStart + 1;
        while (true) {
            while (left[leftOffset] == right[rightOffset] && left[leftOffset] > '"' && left[leftOffset] != '\\') {
                leftOffset++;
                rightOffset++;
            }
            int codePoint = readCodePoint(left, leftOffset);
            int difference = codePoint - readCodePoint(right, rightOffset);
            if (difference != 0 || codePoint == END_OF_NAME) {
                return difference;
            }
            leftOffset += getEncodedLength(left, leftOffset, codePoint);
            rightOffset += getEncodedLength(right, rightOffset, codePoint);
        }
    }

    /** Returns a hash that is equal for names that {@link #compareNames} finds equal. */
    static int hashName(byte[] json, int memberStart) {
        int hash = 0;
        for (int offset = memberStart + 1; json[offset] != '"'; ) {
            int codePoint = readCodePoint(json, offset);
            hash = 31 * hash + codePoint;
            offset += getEncodedLength(json, offset, codePoint);
        }
        return hash;
    }

    static void visitCodePoints(byte[] json, int stringStart, IntPredicate visitor) {
        for (int offset = stringStart + 1; json[offset] != '"'; ) {
            int codePoint = readCodePoint(json, offset);
            if (!visitor.test(codePoint)) {
                return;
            }
            offset += getEncodedLength(json, offset, codePoint);
        }
    }

    private static int findStringEnd(byte[] json, int start) {
        int offset = start + 1;
        while (json[offset] != '"') {
            if (json[offset++] == '\\') {
                offset++;
            }
        }
        return offset + 1;
    }

    private static int findContainerEnd(byte[] json, int start) {
        int offset = start + 1;
        for (int depth = 1; depth > 0; ) {
            byte character = json[offset];
            if (character == '{' || character == '[') {
                depth++;
            } else if (character == '}' || character == ']') {
                depth--;
            }
            offset = character == '"' ? findStringEnd(json, offset) : offset + 1;
        }
        return offset;
    }

    private static int findLiteralEnd(byte[] json, int start) {
        int offset = start;
        while (offset < json.length
                && json[offset] > ' '
                && json[offset] != ','
                && json[offset] != '}'
                && json[offset] != ']') {
            offset++;
        }
        return offset;
    }

    private static int readCodePoint(byte[] json, int offset) {
        byte first = json[offset];
        if (first == '\\') {
            return readEscape(json, offset);
        }
        if (first >= 0) {
            return first == '"' ? END_OF_NAME : first;
        }
        int length = getUtf8SequenceLength(first);
        int codePoint = first & (0x7F >> length);
        for (int index = 1; index < length; index++) {
            codePoint = (codePoint << 6) | (json[offset + index] & 0x3F);
        }
        return codePoint;
    }

    private static int readEscape(byte[] json, int offset) {
        byte kind = json[offset + 1];
        if (kind != 'u') {
            int index = "bfnrt".indexOf(kind);
            return index < 0 ? kind : "\b\f\n\r\t".charAt(index);
        }
        char first = readUnicodeEscape(json, offset);
        int next = offset + UNICODE_ESCAPE_BYTES;
        char second = json[next] == '\\' && json[next + 1] == 'u' ? readUnicodeEscape(json, next) : 0;
        return Character.isSurrogatePair(first, second) ? Character.toCodePoint(first, second) : first;
    }

    private static char readUnicodeEscape(byte[] json, int offset) {
        int codeUnit = 0;
        for (int index = 2; index < UNICODE_ESCAPE_BYTES; index++) {
            codeUnit = (codeUnit << 4) | Character.digit(json[offset + index], 16);
        }
        return (char) codeUnit;
    }

    /** Returns how many bytes at {@code offset} encode {@code codePoint}. */
    private static int getEncodedLength(byte[] json, int offset, int codePoint) {
        byte first = json[offset];
        if (first == '\\') {
            return json[offset + 1] == 'u' ? UNICODE_ESCAPE_BYTES * Character.charCount(codePoint) : 2;
        }
        return first >= 0 ? 1 : getUtf8SequenceLength(first);
    }

    private static int getUtf8SequenceLength(byte leadingByte) {
        return Integer.numberOfLeadingZeros(~leadingByte << 24);
    }
}
