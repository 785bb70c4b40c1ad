package io.arcstore.node.change;

import io.arcstore.model.Position;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.protocol.wire.Codec;
import java.util.List;

/**
 * The value of a row of a global index.
 *
 * @param stamp random, and new with every change of the row
 * @param candidates include every document that has the values of the row, or that an unfinished write is giving them
 */
public record EntryRow(long stamp, List<Position> candidates) {
    public static final EntryRow ABSENT = new EntryRow(0, List.of());

    private static final Codec<EntryRow> CODEC = Codec.of(EntryRow.class);

    public static EntryRow decodeRow(Row row) {
        return CODEC.decode(row.value());
    }

    /** A row without candidates is deleted. */
    public Change.RowChange toChange(RowKey key) {
        return candidates.isEmpty() ? new Change.DeleteRow(key) : new Change.PutRow(new Row(key, CODEC.encode(this)));
    }
}
