package io.arcstore.storage.api;

import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.model.row.RowRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The hidden rows of all arcs in one state of a store, regardless of damage marks. Readers use a {@link RowView}. */
public interface RowSource {
    /** Throws {@link DamagedDataException} if the answer is unreadable. */
    @Nullable
    Row findRow(RowKey key);

    /** Passes the rows of a non-empty {@code range} to {@code visitor} in key order, until that returns false. It can throw as {@link #findRow} does. */
    void visitRows(RowRange range, Predicate<Row> visitor);

    /** Like {@link #visitRows}, but a source need not read the values that {@code visitor} does not ask for. */
    default void visitKeys(RowRange range, KeyVisitor visitor) {
        visitRows(range, row -> visitor.visitKey(row.key(), row::value, row.value().length));
    }

    /** Passes the encoded keys of a non-empty {@code range} to {@code visitor} in the given order, until that returns false. */
    default void visitEncodedKeys(RowRange range, boolean isDescending, Predicate<byte[]> visitor) {
        List<byte[]> keys = new ArrayList<>();
        visitRows(
                range,
                row -> isDescending
                        ? keys.add(row.key().encode())
                        : visitor.test(row.key().encode()));
        for (byte[] key : keys.reversed()) {
            if (!visitor.test(key)) {
                return;
            }
        }
    }

    interface KeyVisitor {
        /**
         * Returns whether to continue. {@code value} is valid only during the call.
         *
         * @param skipCostBytes the work of passing over the value, as the number of bytes that could be read instead
         */
        boolean visitKey(RowKey key, Supplier<byte[]> value, int skipCostBytes);
    }
}
