package io.arcstore.storage.encoding;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.Stripe;
import io.arcstore.model.row.RowRange;
import io.arcstore.storage.api.RowMarks;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The RocksDB keys from {@code start} to before {@code end}. The bounds are any non-empty byte strings, in any key prefixes. */
@SuppressWarnings("ArrayRecordComponent")
public record KeySpan(byte[] start, byte[] end) {
    /** The arc of the controller lies above {@link Position#MAX}. */
    private static final Position KEY_PREFIX_END = Position.MAX.getSubtreeEnd();

    public static boolean isBefore(byte[] firstKey, byte[] secondKey) {
        return Arrays.compareUnsigned(firstKey, secondKey) < 0;
    }

    public boolean overlaps(KeySpan other) {
        return isBefore(start, other.end) && isBefore(other.start, end);
    }

    /** Returns the non-empty ranges that have exactly the document keys of this span or, for a span of rows, the {@link RowMarks} that cover it. */
    public List<KeyRange> toRanges() {
        if (RecordCodec.isRowKey(start)) {
            RowRange rows = new RowRange(
                    RecordCodec.decodeKeySuffix(start),
                    RecordCodec.isRowKey(end) ? RecordCodec.decodeKeySuffix(end) : RowRange.ALL.end());
            return rows.findOwners().toList().stream()
                    .flatMap(owners ->
                            RowMarks.listKeyPrefixes().stream().map(keyPrefix -> new KeyRange(keyPrefix, owners)))
                    .toList();
        }
        return IntStream.rangeClosed(
                        Byte.toUnsignedInt(start[0]), Math.min(Byte.toUnsignedInt(end[0]), Stripe.MAX_COUNT))
                .mapToObj(keyPrefix ->
                        new KeyRange(keyPrefix, new Interval(toBoundary(keyPrefix, start), toBoundary(keyPrefix, end))))
                .filter(range -> !range.interval().isEmpty())
                .toList();
    }

    /** Returns the first position of {@code keyPrefix} whose key is not below {@code key}. */
    private static Position toBoundary(int keyPrefix, byte[] key) {
        if (Byte.toUnsignedInt(key[0]) != keyPrefix) {
            return Byte.toUnsignedInt(key[0]) < keyPrefix ? Position.MIN : KEY_PREFIX_END;
        }
        byte[] padded = Arrays.copyOfRange(key, 1, Math.max(key.length, RecordCodec.ROOT_PREFIX_BYTES));
        return Position.min(new Position(padded), KEY_PREFIX_END);
    }
}
