package io.arcstore.node.evaluation;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.row.RowKey;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.ChangeSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The documents and rows that some parts of one root read, kept equal to the pending state while a worker thread reads the store.
 *
 * <p>A key that no unapplied entry changes at the start has its pending content in the store. Every later proposal passes
 * through {@link #applyChangeSet}, and takes precedence over what the worker finds. So writes need not wait for a load.
 */
final class StoreLoad {
    /** A null value is not loaded. */
    private final NavigableMap<Position, @Nullable Document> documents = new TreeMap<>();

    private final Map<RowKey, Change.@Nullable RowChange> rowChanges = new HashMap<>();
    private boolean hasChanged;

    /** What one part reads. */
    record Keys(List<Position> positions, List<RowKey> rowKeys) {}

    /** Adds {@code keys}, and returns those that {@code pending} lacks. */
    Keys addKeys(Keys keys, PendingState pending) {
        keys.positions().forEach(position -> documents.put(position, pending.findDocument(position)));
        keys.rowKeys().forEach(key -> rowChanges.put(key, pending.findRowChange(key)));
        return new Keys(
                keys.positions().stream()
                        .filter(position -> documents.get(position) == null)
                        .toList(),
                keys.rowKeys().stream()
                        .filter(key -> rowChanges.get(key) == null)
                        .toList());
    }

    int getKeyCount() {
        return documents.size() + rowChanges.size();
    }

    /** Returns whether a proposal has changed one of the documents since the start. */
    boolean hasChanged() {
        return hasChanged;
    }

    @Nullable
    Document findDocument(Position position) {
        return documents.get(position);
    }

    /** Returns a change whose result is the row {@code key}, or null if that is not loaded. */
    Change.@Nullable RowChange findRowChange(RowKey key) {
        return rowChanges.get(key);
    }

    /** Returns a copy that a worker thread may use. */
    Map<Position, @Nullable Document> copyDocuments() {
        return new TreeMap<>(documents);
    }

    void applyChangeSet(ChangeSet resolved) {
        for (Change change : resolved.changes()) {
            switch (change) {
                case Change.DocumentChange document -> {
                    Interval interval = document.getInterval();
                    Map<Position, @Nullable Document> changed = documents.subMap(interval.start(), interval.end());
                    hasChanged |= !changed.isEmpty();
                    changed.replaceAll((_, _) -> Document.after(document, resolved.version()));
                }
                case Change.GlobalEntryChange _ -> {}
                case Change.RowChange row -> rowChanges.replace(row.key(), row);
            }
        }
    }

    void addStoredValues(StoreLoadReader.Result result) {
        result.documents().forEach(documents::putIfAbsent);
        result.rows().forEach(row -> rowChanges.putIfAbsent(row.key(), row));
    }
}
