package io.arcstore.protocol;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feature;
import io.arcstore.model.Since;
import io.arcstore.model.format.Tag;
import org.jspecify.annotations.Nullable;

/**
 * The state of the task of a {@link RestoreRequest}.
 *
 * @param failure why the task has ended without a result, or null
 */
@Tag(9463)
@Since(Feature.RESTORE_RUNS)
public record RestoreProgress(
        RestoreCounts counts, boolean isComplete, @Nullable Failure failure) implements Response {
    /** {@code code} is null if the node could not read the archive or write a temporary file. */
    public record Failure(@Nullable ErrorCode code, String message, boolean isTransient) {}
}
