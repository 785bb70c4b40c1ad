package io.arcstore.verification.limits;

import io.arcstore.model.Limits;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;

/**
 * The member that brings a document to an exact size. A history holds the name of the padding instead of its bytes.
 * A document whose padding differs in any byte is not abbreviated, so it fails the comparison.
 */
public enum Padding {
    /** An incompressible string, in a document of the maximum size. */
    TEXT(Limits.MAX_DOCUMENT_BYTES, Padding::createString),
    /** Nested objects, in a document of the maximum size. Merging them with themselves changes no byte. */
    TREE(Limits.MAX_DOCUMENT_BYTES, Padding::createTree),
    /** The maximum number of operations with this padding has the maximum size of a batch, less a remainder. */
    BATCH_SHARE(Limits.MAX_BATCH_BYTES / Limits.MAX_BATCH_OPERATIONS, Padding::createString);

    private static final int TREE_DEPTH = 20;

    private final int prefixLength = formatPrefix(0).length();
    private final String abbreviatedSuffix = "\"" + name() + "\"}";

    @SuppressWarnings("ImmutableEnumChecker")
    private final byte[] suffix;

    Padding(int documentBytes, IntFunction<String> jsonFactory) {
        suffix = (jsonFactory.apply(documentBytes - prefixLength - 1) + "}").getBytes(StandardCharsets.UTF_8);
    }

    /** Returns the abbreviated document {@code id}. */
    public String createValue(int id) {
        return formatPrefix(id) + abbreviatedSuffix;
    }

    /** Returns a merge patch that changes the id of a padded document, and keeps its size. */
    static String createIdPatch(int id) {
        return String.format(Locale.ROOT, "{\"id\":\"%010d\"}", id);
    }

    /** Returns the bytes of {@code value}, with its padding expanded if it has one. */
    public static byte[] expandValue(String value) {
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        for (Padding padding : values()) {
            if (value.endsWith(padding.abbreviatedSuffix)) {
                byte[] json = Arrays.copyOf(bytes, padding.prefixLength + padding.suffix.length);
                System.arraycopy(padding.suffix, 0, json, padding.prefixLength, padding.suffix.length);
                return json;
            }
        }
        return bytes;
    }

    /** The inverse of {@link #expandValue}. */
    public static String abbreviateDocument(byte[] json) {
        for (Padding padding : values()) {
            if (json.length > padding.prefixLength
                    && Arrays.equals(
                            json, padding.prefixLength, json.length, padding.suffix, 0, padding.suffix.length)) {
                return new String(json, 0, padding.prefixLength, StandardCharsets.UTF_8) + padding.abbreviatedSuffix;
            }
        }
        return new String(json, StandardCharsets.UTF_8);
    }

    /** Returns {@code length} random characters that need no escape in JSON. */
    public static String drawText(RandomGenerator random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return Base64.getUrlEncoder().encodeToString(bytes).substring(0, length);
    }

    private static String formatPrefix(int id) {
        return createIdPatch(id).replace("}", ",\"padding\":");
    }

    private static String createString(int byteCount) {
        return "\"" + drawText(new SplittableRandom(byteCount), byteCount - 2) + "\"";
    }

    private static String createTree(int byteCount) {
        String nestedObject = "{\"a\":".repeat(TREE_DEPTH) + 1 + "}".repeat(TREE_DEPTH);
        StringBuilder tree = new StringBuilder(byteCount).append('{');
        for (int index = 0; tree.length() + 2 * nestedObject.length() < byteCount; index++) {
            tree.append("\"m").append(index).append("\":").append(nestedObject).append(',');
        }
        tree.append("\"rest\":");
        return tree.append(createString(byteCount - tree.length() - 1))
                .append('}')
                .toString();
    }
}
