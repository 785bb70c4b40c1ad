package io.arcstore.model.index;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import org.jspecify.annotations.Nullable;

/** The message of {@link ErrorCode#UNIQUE_VIOLATION}, which ends with the name of the index. It does not name the other document. */
public final class UniqueViolations {
    private static final String INDEX_PREFIX = " in the unique index '";

    private UniqueViolations() {}

    public static String formatMessage(Position document, String indexName) {
        return "'" + PositionCodec.decodePath(document) + "' has the values of another document" + INDEX_PREFIX
                + indexName + "'";
    }

    /** Returns the name of the violated index, or null for another failure. */
    public static @Nullable String findIndexName(ArcstoreException failure) {
        String message = String.valueOf(failure.getMessage());
        int start = message.lastIndexOf(INDEX_PREFIX);
        return failure.getCode() == ErrorCode.UNIQUE_VIOLATION && start >= 0
                ? message.substring(start + INDEX_PREFIX.length(), message.length() - 1)
                : null;
    }
}
