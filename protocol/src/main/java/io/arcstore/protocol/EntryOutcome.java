package io.arcstore.protocol;

import io.arcstore.model.Position;
import org.jspecify.annotations.Nullable;

/**
 * What the committed entry {@code index} found in the documents that it read.
 *
 * @param failure the first failed mutation of its writes in this arc, without a message
 * @param lastPosition the highest position in the interval of a seal or a stripe split. {@link Position#MAX} leaves no room for stripes.
 */
public record EntryOutcome(
        long index,
        PrepareResult.@Nullable Failure failure,
        @Nullable Position lastPosition) {}
