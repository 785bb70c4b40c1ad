package io.arcstore.protocol;

import io.arcstore.model.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * Whether mutations can be applied, in one arc or in several.
 *
 * @param lastVersion the highest version that the arcs have assigned
 */
public record PrepareResult(long lastVersion, @Nullable Failure failure) {
    /** Why the mutation at {@code mutationIndex}, counted over all writes, fails; or with -1, why all do. */
    public record Failure(int mutationIndex, ErrorCode code, String message) {}

    /** Returns the vote of both together. The failure of the earlier mutation wins, as it would in a single arc. */
    public PrepareResult combine(PrepareResult other) {
        boolean keepsOwnFailure =
                other.failure == null || (failure != null && failure.mutationIndex() <= other.failure.mutationIndex());
        return new PrepareResult(Math.max(lastVersion, other.lastVersion), keepsOwnFailure ? failure : other.failure);
    }
}
