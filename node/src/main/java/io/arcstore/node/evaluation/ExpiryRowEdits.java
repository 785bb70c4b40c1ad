package io.arcstore.node.evaluation;

import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.Position;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.ExpiryRows;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongBiFunction;

/** The changes of {@link ExpiryRows} that one evaluation logs. Each method ignores the time {@link ExpiryTimes#NEVER}. */
final class ExpiryRowEdits {
    /** The expiry times that the evaluation has read, before its own changes. */
    private final Map<Position, Long> storedTimes = new LinkedHashMap<>();

    private final Set<Change> changes = new LinkedHashSet<>();

    void addStoredTime(Position position, long expiresAt) {
        if (expiresAt != ExpiryTimes.NEVER) {
            storedTimes.put(position, expiresAt);
        }
    }

    void restoreRow(Position position, long expiresAt) {
        if (expiresAt != ExpiryTimes.NEVER) {
            changes.add(new Change.PutRow(ExpiryRows.createRow(position, expiresAt)));
        }
    }

    void deleteRow(Position position, long expiresAt) {
        if (expiresAt != ExpiryTimes.NEVER) {
            changes.add(new Change.DeleteRow(
                    ExpiryRows.createRow(position, expiresAt).key()));
        }
    }

    /** Includes the deletion of the row of each stored time for which {@code finalTimeFinder} returns another one. */
    List<Change> listChanges(ToLongBiFunction<Position, Long> finalTimeFinder) {
        storedTimes.forEach((position, storedTime) -> {
            if (finalTimeFinder.applyAsLong(position, storedTime) != storedTime) {
                deleteRow(position, storedTime);
            }
        });
        return changes.isEmpty() ? List.of() : List.copyOf(changes);
    }
}
