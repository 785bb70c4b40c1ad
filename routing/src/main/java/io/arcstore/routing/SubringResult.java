package io.arcstore.routing;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The documents of one {@link Subring}.
 *
 * @param cursor null if the subring has no further document. A reply that reached its byte limit or its work limit can have a
 *     cursor and fewer documents than the limit, or none.
 * @param count the number of documents up to the cursor if the subring {@link Subring#countsDocuments}, and otherwise null
 */
public record SubringResult(
        String path,
        List<Document> documents,
        @Nullable String cursor,
        @Nullable Long count) {
    public SubringResult(String path, List<Document> documents, @Nullable String cursor) {
        this(path, documents, cursor, null);
    }
}
