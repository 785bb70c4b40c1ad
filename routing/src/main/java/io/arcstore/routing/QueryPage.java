package io.arcstore.routing;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of the result of an {@link IndexQuery}. It may be short; the query is complete when {@code cursor} is null.
 *
 * @param count present instead of the documents if the query counts them
 * @param nodes those that took part
 */
public record QueryPage(
        List<Document> documents,
        @Nullable String cursor,
        @Nullable Long count,
        List<String> nodes) {}
