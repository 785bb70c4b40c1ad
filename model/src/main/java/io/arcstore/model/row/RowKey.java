package io.arcstore.model.row;

import io.arcstore.model.Extent;
import io.arcstore.model.Position;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The key of a hidden row. The row belongs to the arc whose {@link Extent} contains {@code owner}, whether or not a
 * document is there. The key names no arc and no key prefix, so no split copies a row, not even one into stripes.
 *
 * @param second the Unix time in a family that sorts {@link KeyFamily.Order#SECOND_FIRST}, and 0 in the others
 * @param qualifier separates the rows of one owner, and sorts as unsigned bytes. Nobody modifies it.
 */
@SuppressWarnings("ArrayRecordComponent")
public record RowKey(KeyFamily family, long second, Position owner, byte[] qualifier) {
    public RowKey {
        if (second < 0 || (second != 0 && family.getOrder() != KeyFamily.Order.SECOND_FIRST)) {
            throw new IllegalArgumentException("second " + second + " is invalid in the key family " + family);
        }
    }

    /** Returns a key of a family that does not sort by second. */
    public static RowKey of(KeyFamily family, Position owner, byte[] qualifier) {
        return new RowKey(family, 0, owner, qualifier);
    }

    public static RowKey decode(byte[] encodedKey) {
        return RowKeyCodec.decode(encodedKey);
    }

    /** Returns the stored form. Rows sort by it, as unsigned bytes. */
    public byte[] encode() {
        return RowKeyCodec.encode(this);
    }

    /** Returns the logical size. */
    public int getByteCount() {
        return owner.bytes().length + qualifier.length;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RowKey key
                && family == key.family
                && second == key.second
                && owner.equals(key.owner)
                && Arrays.equals(qualifier, key.qualifier);
    }

    @Override
    public int hashCode() {
        return Objects.hash(family.getCode(), second, owner, Arrays.hashCode(qualifier));
    }

    @Override
    public String toString() {
        return family + "/" + second + "/" + owner + "/" + HexFormat.of().formatHex(qualifier);
    }
}
