package io.arcstore.cli.memory;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.model.Limits;
import java.util.Base64;
import java.util.Random;
import java.util.function.IntFunction;

/**
 * JSON objects that are expensive in different ways. Each starts with a member {@code "v"}, and has no null and no
 * whitespace, so patching one with another that differs only in {@code "v"} yields exactly the patch.
 */
enum DocumentShape {
    INCOMPRESSIBLE_STRING,
    MOST_MEMBERS,
    NESTED_MEMBERS,
    DEEPEST_MEMBERS,
    MOST_ELEMENTS,
    ESCAPED_NAMES;

    static final int MIN_BYTES = 32;
    private static final String PREFIX = "{\"v\":1";

    /** Returns a document of at most {@code maxBytes}, and as close to it as the shape allows. */
    byte[] createDocument(int maxBytes, Random random) {
        int contentBytes = maxBytes - MIN_BYTES;
        return switch (this) {
            case INCOMPRESSIBLE_STRING -> {
                byte[] content = new byte[contentBytes / 4 * 3];
                random.nextBytes(content);
                String text = PREFIX + ",\"s\":\"" + Base64.getEncoder().encodeToString(content);
                yield (text + "x".repeat(maxBytes - text.length() - 2) + "\"}").getBytes(UTF_8);
            }
            case MOST_MEMBERS -> joinMembers(maxBytes, index -> formatName(index) + "0");
            case NESTED_MEMBERS -> joinMembers(maxBytes, index -> formatName(index) + nestObjects(20));
            case DEEPEST_MEMBERS ->
                joinMembers(maxBytes, index -> formatName(index) + nestObjects(Limits.MAX_DOCUMENT_DEPTH - 1));
            case MOST_ELEMENTS -> (PREFIX + ",\"a\":[" + "{},".repeat(contentBytes / 3) + "0]}").getBytes(UTF_8);
            case ESCAPED_NAMES -> joinMembers(maxBytes, index -> "\"\\u20ac" + index + "\":{}");
        };
    }

    /** Returns a copy of {@code document} with another value of {@code "v"}. */
    static byte[] changeDocument(byte[] document) {
        byte[] changed = document.clone();
        int offset = PREFIX.length() - 1;
        changed[offset] = (byte) ('1' + (changed[offset] - '0') % 9);
        return changed;
    }

    private static String formatName(int index) {
        return "\"_" + Integer.toString(index, Character.MAX_RADIX) + "\":";
    }

    private static String nestObjects(int depth) {
        return "{\"\":".repeat(depth) + "0" + "}".repeat(depth);
    }

    private static byte[] joinMembers(int maxBytes, IntFunction<String> memberFactory) {
        StringBuilder text = new StringBuilder(maxBytes).append(PREFIX);
        for (int index = 0; ; index++) {
            String member = memberFactory.apply(index);
            if (text.length() + member.length() + 2 > maxBytes) {
                return text.append('}').toString().getBytes(UTF_8);
            }
            text.append(',').append(member);
        }
    }
}
