package io.arcstore.routing;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The documents of one {@link Subring}.
 *
 * @param cursor null exactly when the subring has no further document. A reply that reached its byte limit can have a
 *     cursor and fewer documents than the limit, or none.
 */
public record SubringResult(
        String path, List<Document> documents, @Nullable String cursor) {}
