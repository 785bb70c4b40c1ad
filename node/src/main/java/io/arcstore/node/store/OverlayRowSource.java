package io.arcstore.node.store;

import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.model.row.RowRange;
import io.arcstore.storage.api.RowSource;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Rows with the changes of one batch on top, by encoded key. The event loop can add changes while a worker reads. */
record OverlayRowSource(RowSource stored, NavigableMap<byte[], Optional<Row>> changes) implements RowSource {
    @Override
    public @Nullable Row findRow(RowKey key) {
        Optional<Row> changed = changes.get(key.encode());
        return changed == null ? stored.findRow(key) : changed.orElse(null);
    }

    @Override
    public void visitRows(RowRange range, Predicate<Row> visitor) {
        Merge merge =
                new Merge(changes.subMap(range.start(), range.end()).entrySet().iterator(), visitor);
        stored.visitRows(range, merge::visitStoredRow);
        merge.visitChangesBefore(range.end());
    }

    private static final class Merge {
        private final Iterator<Map.Entry<byte[], Optional<Row>>> changes;
        private final Predicate<Row> visitor;
        private Map.@Nullable Entry<byte[], Optional<Row>> nextChange;
        private boolean isStopped;

        Merge(Iterator<Map.Entry<byte[], Optional<Row>>> changes, Predicate<Row> visitor) {
            this.changes = changes;
            this.visitor = visitor;
            advanceChanges();
        }

        boolean visitStoredRow(Row row) {
            if (nextChange != null) {
                byte[] key = row.key().encode();
                visitChangesBefore(key);
                if (nextChange != null && Arrays.equals(nextChange.getKey(), key)) {
                    return !isStopped;
                }
            }
            visitRow(row);
            return !isStopped;
        }

        void visitChangesBefore(byte[] key) {
            while (!isStopped && nextChange != null && Arrays.compareUnsigned(nextChange.getKey(), key) < 0) {
                nextChange.getValue().ifPresent(this::visitRow);
                advanceChanges();
            }
        }

        private void visitRow(Row row) {
            isStopped = isStopped || !visitor.test(row);
        }

        private void advanceChanges() {
            nextChange = changes.hasNext() ? changes.next() : null;
        }
    }
}
