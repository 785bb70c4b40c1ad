package io.arcstore.model;

import io.arcstore.model.format.Tag;
import java.util.List;
import java.util.regex.Pattern;

/**
 * What an administrator states about an index. It names nothing of a cluster, so a backup can carry it to another one.
 *
 * @param pattern the {@link CoordinatePattern} of the indexed documents
 * @param fields JSON Pointers, in the order of the index
 */
public record IndexDefinition(String name, String pattern, Scope scope, boolean isUnique, List<String> fields) {
    private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

    /** Which documents one query can find. */
    public enum Scope {
        /** Those of one root, in the order of their values. */
        @Tag(9101)
        ROOT,
        /** Those of all roots with given values. */
        @Tag(9102)
        GLOBAL
    }

    /** Throws INVALID_REQUEST unless an index can have {@code name}. */
    public static void checkName(String name) {
        if (!NAME_PATTERN.matcher(name).matches()) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "an index name has 1 to 64 ASCII letters, digits, '.', '_' or '-', and starts with a letter or digit");
        }
    }
}
