package io.arcstore.verification.simulation.environment;

import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.model.row.RowRange;
import io.arcstore.storage.api.RowSource;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** One immutable version of the hidden rows of a store. */
public final class RowTable implements RowSource {
    static final RowTable EMPTY = new RowTable(TreePMap.empty(Arrays::compareUnsigned));

    private final TreePMap<byte[], Row> rows;

    private RowTable(TreePMap<byte[], Row> rows) {
        this.rows = rows;
    }

    @Override
    public @Nullable Row findRow(RowKey key) {
        return rows.get(key.encode());
    }

    @Override
    public void visitRows(RowRange range, Predicate<Row> visitor) {
        Map.Entry<byte[], Row> entry = rows.ceilingEntry(range.start());
        while (entry != null && range.contains(entry.getKey()) && visitor.test(entry.getValue())) {
            entry = rows.higherEntry(entry.getKey());
        }
    }

    public List<Row> listRows(Predicate<RowKey> filter) {
        return rows.values().stream().filter(row -> filter.test(row.key())).toList();
    }

    public int getRowCount() {
        return rows.size();
    }

    RowTable putRow(Row row) {
        return new RowTable(rows.plus(row.key().encode(), row));
    }

    RowTable deleteRow(RowKey key) {
        return new RowTable(rows.minus(key.encode()));
    }

    RowTable deleteRows(Predicate<RowKey> filter) {
        return new RowTable(rows.minusAll(
                listRows(filter).stream().map(row -> row.key().encode()).toList()));
    }
}
