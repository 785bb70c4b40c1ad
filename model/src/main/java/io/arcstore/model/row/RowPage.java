package io.arcstore.model.row;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one step of a scan has found, in key order. There may be none although the scan is not complete.
 *
 * @param nextKey the encoded key from which the scan continues, or null at its end
 */
@SuppressWarnings("ArrayRecordComponent")
public record RowPage(List<Row> rows, byte @Nullable [] nextKey) {
    public static final RowPage EMPTY = new RowPage(List.of(), null);

    public long sumLogicalBytes() {
        return rows.stream().mapToLong(Row::getByteCount).sum();
    }
}
