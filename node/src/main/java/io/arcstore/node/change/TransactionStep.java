package io.arcstore.node.change;

import io.arcstore.model.Feature;
import io.arcstore.model.Since;
import io.arcstore.model.format.OptionalField;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link ChangeSet} does to the {@link TransactionRow}s of its arc.
 *
 * @param commitTimeMicros in the finish of a secondary, or on an arc that records changes, the time of the decision; otherwise 0
 */
public record TransactionStep(
        List<Long> deletedIds,
        @Nullable TransactionRow storedRow,
        @OptionalField(1) @Since(Feature.FEEDS) long commitTimeMicros) {
    public static TransactionStep ofStored(TransactionRow row) {
        return new TransactionStep(List.of(), row, 0);
    }

    public static TransactionStep ofDeleted(List<Long> ids) {
        return new TransactionStep(ids, null, 0);
    }

    /** Returns whether a page of the root of the entry depends on it, and so must wait for it. */
    public boolean affectsPages() {
        return switch (storedRow) {
            case null -> false;
            case TransactionRow.Intent intent -> intent.isSecondaryWrite();
            case TransactionRow.Commit commit -> !commit.listSecondaries().isEmpty();
        };
    }
}
