package io.arcstore.model.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A JSON Pointer (RFC 6901), which finds and replaces a value in the text of a document, in one pass for each level. Documents must have passed
 * {@link JsonDocuments#validate}. If a member name is repeated, its last occurrence counts, as in a merge patch.
 */
public final class JsonPointer {
    private static final Pattern INVALID_ESCAPE = Pattern.compile("~(?![01])");
    private static final Pattern ARRAY_INDEX = Pattern.compile("0|[1-9][0-9]{0,8}");
    /** The worst case of a search is the product of both lengths. */
    private static final int MAX_SEARCHED_NAME_BYTES = 32;

    private static final int NOT_FOUND = -1;

    private final String text;
    private final List<Token> tokens;

    /** {@code quotedName} is a JSON string. {@code arrayIndex} is {@link #NOT_FOUND} unless the token is an index. */
    @SuppressWarnings("ArrayRecordComponent")
    record Token(byte[] quotedName, int arrayIndex) {}

    /** The first {@code tokenCount} tokens lead to the value at {@code valueStart}, and the next one leads to none. */
    private record Match(int tokenCount, int valueStart) {}

    private JsonPointer(String text, List<Token> tokens) {
        this.text = text;
        this.tokens = tokens;
    }

    /** Throws INVALID_REQUEST unless {@code text} is a JSON Pointer within {@link Limits}. */
    public static JsonPointer parse(String text) {
        if (text.length() > Limits.MAX_POINTER_CHARACTERS) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "field has " + text.length() + " characters; the limit is " + Limits.MAX_POINTER_CHARACTERS);
        }
        if ((!text.isEmpty() && text.charAt(0) != '/')
                || (text.indexOf('~') >= 0 && INVALID_ESCAPE.matcher(text).find())
                || (hasSurrogate(text) && !UTF_8.newEncoder().canEncode(text))) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "field '" + text
                            + "' is not a JSON Pointer; expected a form such as '/address/city', with '~0' for '~' and '~1' for '/' in a name");
        }
        List<Token> tokens = Arrays.stream(text.split("/", -1))
                .skip(1)
                .map(JsonPointer::parseToken)
                .toList();
        if (tokens.size() > Limits.MAX_DOCUMENT_DEPTH) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "field has " + tokens.size() + " levels; the limit is " + Limits.MAX_DOCUMENT_DEPTH);
        }
        return new JsonPointer(text, tokens);
    }

    /** Returns the value in {@code json}, or null if there is none. */
    public @Nullable JsonValue findValue(byte[] json) {
        Match match = matchTokens(json);
        return match.tokenCount() == tokens.size() ? JsonValue.at(json, match.valueStart()) : null;
    }

    /**
     * Returns {@code json} with the valid JSON text {@code value} at this pointer. All other text is unchanged. A missing member is
     * appended to its object, inside new objects for its missing ancestors. Returns null if that needs a member of an array or a scalar.
     */
    public byte @Nullable [] putValue(byte[] json, byte[] value) {
        Match match = matchTokens(json);
        int start = match.valueStart();
        int end = JsonText.findValueEnd(json, start);
        ByteArrayOutputStream output = new ByteArrayOutputStream(json.length + value.length);
        if (match.tokenCount() == tokens.size()) {
            output.write(json, 0, start);
            output.writeBytes(value);
        } else if (json[start] == '{') {
            output.write(json, 0, end - 1);
            boolean isEmpty = JsonText.skipWhitespace(json, start + 1) == end - 1;
            appendMembers(output, !isEmpty, tokens.subList(match.tokenCount(), tokens.size()), value);
        } else {
            return null;
        }
        output.write(json, end, json.length - end);
        return output.toByteArray();
    }

    @Override
    public String toString() {
        return text;
    }

    List<Token> getTokens() {
        return tokens;
    }

    private static boolean hasSurrogate(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (Character.isSurrogate(text.charAt(index))) {
                return true;
            }
        }
        return false;
    }

    private static Token parseToken(String escaped) {
        return new Token(
                JsonText.quoteString(escaped.replace("~1", "/").replace("~0", "~")),
                ARRAY_INDEX.matcher(escaped).matches() ? Integer.parseInt(escaped) : NOT_FOUND);
    }

    /** Continues an open object with the nested members {@code path}, and closes it. */
    private static void appendMembers(
            ByteArrayOutputStream output, boolean needsComma, List<Token> path, byte[] value) {
        for (int index = 0; index < path.size(); index++) {
            if (index > 0 || needsComma) {
                output.write(index > 0 ? '{' : ',');
            }
            output.writeBytes(path.get(index).quotedName());
            output.write(':');
        }
        output.writeBytes(value);
        path.forEach(token -> output.write('}'));
    }

    private Match matchTokens(byte[] json) {
        int valueStart = JsonText.skipWhitespace(json, 0);
        for (int index = 0; index < tokens.size(); index++) {
            int childStart = switch (json[valueStart]) {
                case '{' -> findMember(json, valueStart, tokens.get(index).quotedName());
                case '[' -> findElement(json, valueStart, tokens.get(index).arrayIndex());
                default -> NOT_FOUND;
            };
            if (childStart == NOT_FOUND) {
                return new Match(index, valueStart);
            }
            valueStart = childStart;
        }
        return new Match(tokens.size(), valueStart);
    }

    private static int findMember(byte[] json, int objectStart, byte[] quotedName) {
        int foundStart = NOT_FOUND;
        for (int offset = JsonText.findNextMember(json, objectStart + 1); json[offset] != '}'; ) {
            int valueStart = JsonText.findValueStart(json, offset);
            if (JsonText.compareNames(json, offset, quotedName, 0) == 0) {
                if (foundStart == NOT_FOUND && !mayRepeatName(json, valueStart, quotedName)) {
                    return valueStart;
                }
                foundStart = valueStart;
            }
            offset = JsonText.findNextMember(json, JsonText.findValueEnd(json, valueStart));
        }
        return foundStart;
    }

    /** Without an escape, a name has only one spelling. The searches of a string are vectorized, so they beat a walk over the members. */
    private static boolean mayRepeatName(byte[] json, int start, byte[] quotedName) {
        if (quotedName.length > MAX_SEARCHED_NAME_BYTES) {
            return true;
        }
        String rest = new String(json, start, json.length - start, ISO_8859_1);
        return rest.indexOf('\\') >= 0 || rest.contains(new String(quotedName, 1, quotedName.length - 1, ISO_8859_1));
    }

    private static int findElement(byte[] json, int arrayStart, int arrayIndex) {
        int offset = JsonText.findNextMember(json, arrayStart + 1);
        for (int index = 0; index < arrayIndex && json[offset] != ']'; index++) {
            offset = JsonText.findNextMember(json, JsonText.findValueEnd(json, offset));
        }
        return arrayIndex == NOT_FOUND || json[offset] == ']' ? NOT_FOUND : offset;
    }
}
