package io.arcstore.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.model.Limits;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Reduces a valid document to the values at some {@link JsonPointer}s. Each pointer finds the same value in the result as in the
 * document: members keep their ancestors, order and text, and an array element is preceded by a null for each omitted one.
 */
public final class JsonProjection {
    private static final byte[] NULL = "null".getBytes(UTF_8);

    private final List<JsonPointer.Token> tokens = new ArrayList<>();

    /** The projection of the child that each of {@link #tokens} names. */
    private final List<JsonProjection> children = new ArrayList<>();

    private boolean keepsWholeValue;

    /** A child to project. {@code nameStart} is the offset of a member's name, and {@code index} counts the earlier siblings. */
    private record Child(JsonProjection projection, int index, int nameStart, int valueStart) {}

    /** Output that can be taken back, when an ancestor has none of the selected values. */
    private static final class Output extends ByteArrayOutputStream {
        void truncateTo(int length) {
            count = length;
        }
    }

    private JsonProjection() {}

    /** Throws INVALID_REQUEST unless all {@code fields} are JSON Pointers. */
    public static JsonProjection compile(List<String> fields) {
        JsonProjection root = new JsonProjection();
        for (String field : fields) {
            JsonProjection node = root;
            for (JsonPointer.Token token : JsonPointer.parse(field).getTokens()) {
                node = node.addChild(token);
            }
            node.keepsWholeValue = true;
        }
        return root;
    }

    /** If {@code json} has none of the fields, an object yields {@code {}}, an array {@code []}, and a scalar {@code null}. A result above the size limit of a document is replaced by {@code json}. */
    public byte[] projectDocument(byte[] json) {
        Output output = new Output();
        int start = JsonText.skipWhitespace(json, 0);
        writeValue(json, start, output);
        if (output.size() > Limits.MAX_DOCUMENT_BYTES) {
            // Only the nulls for omitted elements can be longer than the text that they replace.
            return json;
        }
        return output.size() == 0 ? NULL.clone() : output.toByteArray();
    }

    private JsonProjection addChild(JsonPointer.Token token) {
        for (int index = 0; index < tokens.size(); index++) {
            if (Arrays.equals(tokens.get(index).quotedName(), token.quotedName())) {
                return children.get(index);
            }
        }
        JsonProjection child = new JsonProjection();
        tokens.add(token);
        children.add(child);
        return child;
    }

    /** Returns whether the output has a selected value. If not, it has an empty container or nothing. */
    private boolean writeValue(byte[] json, int start, Output output) {
        if (keepsWholeValue) {
            output.write(json, start, JsonText.findValueEnd(json, start) - start);
            return true;
        }
        boolean isObject = json[start] == '{';
        if (!isObject && json[start] != '[') {
            return false;
        }
        output.write(json[start]);
        int writtenCount = 0;
        for (Child child : findChildren(json, start, isObject)) {
            int length = output.size();
            if (writtenCount > 0) {
                output.write(',');
            }
            if (isObject) {
                output.write(json, child.nameStart(), child.valueStart() - child.nameStart());
            } else {
                for (int index = writtenCount; index < child.index(); index++) {
                    output.writeBytes(NULL);
                    output.write(',');
                }
            }
            if (child.projection().writeValue(json, child.valueStart(), output)) {
                writtenCount = child.index() + 1;
            } else {
                output.truncateTo(length);
            }
        }
        output.write(isObject ? '}' : ']');
        return writtenCount > 0;
    }

    /** Returns them in the order of the text. Of a repeated name, the last occurrence counts. */
    private List<Child> findChildren(byte[] json, int start, boolean isObject) {
        List<Child> found = new ArrayList<>(tokens.size());
        int offset = JsonText.findNextMember(json, start + 1);
        for (int index = 0; json[offset] != '}' && json[offset] != ']'; index++) {
            int valueStart = isObject ? JsonText.findValueStart(json, offset) : offset;
            for (int tokenIndex = 0; tokenIndex < tokens.size(); tokenIndex++) {
                JsonPointer.Token token = tokens.get(tokenIndex);
                if (isObject
                        ? JsonText.compareNames(json, offset, token.quotedName(), 0) == 0
                        : token.arrayIndex() == index) {
                    JsonProjection projection = children.get(tokenIndex);
                    found.removeIf(earlier -> earlier.projection().equals(projection));
                    found.add(new Child(projection, index, offset, valueStart));
                }
            }
            offset = JsonText.findNextMember(json, JsonText.findValueEnd(json, valueStart));
        }
        return found;
    }
}
