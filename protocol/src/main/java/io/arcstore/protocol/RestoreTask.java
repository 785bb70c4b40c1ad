package io.arcstore.protocol;

import io.arcstore.model.Interval;
import io.arcstore.model.format.Tag;
import org.jspecify.annotations.Nullable;

/**
 * One phase of a restore, for the positions of its source in {@code interval}. Repeating it is harmless.
 *
 * @param interval divides no root, unless it is the subtree of the prefix
 * @param restoreId as in {@link Request.Write}. A phase that does not write has {@link #PREVIEW_ID} if the writes will have a run.
 */
public record RestoreTask(Selection selection, Phase phase, Interval interval, long restoreId) {
    /** Selects the limits of the writes of a run, without naming one. */
    public static final long PREVIEW_ID = -1;

    /** What a task does with the documents of the source. */
    public enum Phase {
        /** Reads them. */
        @Tag(1)
        VERIFY,

        /** Also counts how they differ from those of the cluster. */
        @Tag(2)
        COMPARE,

        @Tag(3)
        WRITE
    }

    /** What happens to the documents that the target already has. */
    public enum Mode {
        /** It must have none. */
        @Tag(1)
        EMPTY,

        /** Those that the source lacks stay. */
        @Tag(2)
        OVERWRITE,

        /** Those that the source lacks are deleted. */
        @Tag(3)
        EXACT
    }

    /**
     * The options of a restore.
     *
     * @param prefix the subtree of the source, or null for all documents
     * @param target the coordinate that {@code prefix} becomes. It is null exactly if that is.
     */
    public record Selection(
            @Nullable String prefix, @Nullable String target, Mode mode) {}
}
