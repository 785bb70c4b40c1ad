package io.arcstore.model.row;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A hidden row. Its family defines the format of {@code value}, which may be empty and which nobody modifies. */
@SuppressWarnings("ArrayRecordComponent")
public record Row(RowKey key, byte[] value) {
    /** Returns the logical size. */
    public int getByteCount() {
        return key.getByteCount() + value.length;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Row row && key.equals(row.key) && Arrays.equals(value, row.value);
    }

    @Override
    public int hashCode() {
        return 31 * key.hashCode() + Arrays.hashCode(value);
    }

    @Override
    public String toString() {
        return key + " with " + value.length + " bytes";
    }
}
