package io.arcstore.protocol;

import io.arcstore.model.Feature;
import io.arcstore.model.Since;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.format.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to {@link Request.LookUp}. {@code count} is present instead of the documents if the selection counts them. */
@Tag(9121)
@Since(Feature.GLOBAL_INDEXES)
public record LookupResult(
        List<StoredDocument> documents,
        @Nullable String cursor,
        @Nullable Long count,
        List<String> nodes) implements Response {}
