package io.arcstore.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A state of the partition that is the primary of most transactions of a root. Its log orders them, so the other partitions can return what
 * they held at that moment, and need no commit pause. See journal/pages-without-pauses.md.
 *
 * @param timeMicros that of its last change set. The transactions that it decides later have higher commit times.
 * @param visibleIntents those that its commit rows list
 */
public record PrimarySnapshot(long arcId, long splitEpoch, long timeMicros, List<VisibleIntent> visibleIntents) {

    /**
     * Makes a {@link PartitionStep.Kind#READ} return the documents at the moment of {@code snapshot}, or take that snapshot if it is null.
     *
     * @param knownNumber a validation number that the partition had no later than at that moment
     */
    public record Query(@Nullable PrimarySnapshot snapshot, long knownNumber) {}

    /**
     * What a partition adds to its results.
     *
     * @param isConflict whether the partition cannot tell its documents at that moment, and has returned no results
     * @param snapshot present if the query had none, unless {@code isConflict}
     */
    public record Answer(boolean isConflict, @Nullable PrimarySnapshot snapshot) {}
}
