package io.arcstore.node.change;

import io.arcstore.model.ChangeKey;
import io.arcstore.model.ChangeRecord;
import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.Extent;
import io.arcstore.model.Position;
import io.arcstore.model.format.OptionalField;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.model.row.RowRange;
import io.arcstore.node.store.BufferedRows;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.RowView;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@link KeyFamily#CHANGE}. Every replica derives them when it applies a change set, so the log has no second copy of a document.
 *
 * <p>A qualifier is the microsecond within the second (4 bytes), the version (8), and 0 for a subtree delete or else 1. Conflicting requests
 * have different commit times, so one coordinate never has two rows with one qualifier.
 *
 * <p>The partitions of a root interleave their rows, so a scan of one passes over the rows of all others. A large value is therefore
 * in a row of {@link KeyFamily#CHANGE_VALUE}, which sorts by owner, and its change row is empty. One batch writes or deletes both.
 */
public final class ChangeRows {
    private static final Codec<Value> VALUE_CODEC = Codec.of(Value.class);
    private static final int QUALIFIER_BYTES = Integer.BYTES + Long.BYTES + 1;

    private static final int MAX_INLINE_VALUE_BYTES = 4 << 10;
    private static final byte[] EMPTY = {};

    /** The code of the family, the bucket and the second. */
    private static final int KEY_PREFIX_BYTES = 2 + Long.BYTES;

    /** Exceeds the suffix of every row, whose root hash is followed by a zero byte. */
    private static final byte[] GAP_SUFFIX = {-1, -1, -1, -1, -1, -1, -1, -1, -1};

    /** The stored value of a row. The components are those of {@link ChangeRecord}. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Value(
            ChangeRecord.Type type,
            byte @Nullable [] json,
            byte @Nullable [] previousJson,
            boolean isPreviousKnown,
            @OptionalField(1) long expiresAt) {}

    private ChangeRows() {}

    /**
     * Adds the rows of {@code changeSet} to the open batch, and returns the next state. A subtree delete that spans arcs gets one
     * row, in the arc of its own position.
     */
    public static CaptureState writeRows(CaptureState state, ChangeSet changeSet, Extent extent, BufferedRows rows) {
        long timeMicros = changeSet.getCommitTimeMicros();
        long second = timeMicros / ChangeRecord.MICROS_PER_SECOND;
        if (!state.settings().isRecording() || second < state.expiredSecond()) {
            return state;
        }
        Map<Position, Row> previousRows = PreviousDocuments.indexRows(changeSet.changes());
        CaptureState next = state;
        for (Change change : changeSet.changes()) {
            if (change instanceof Change.DocumentChange document
                    && extent.contains(document.position())
                    && state.settings().recordsChange(document.position(), change instanceof Change.DeleteSubtree)) {
                Value value = createValue(document, previousRows.get(document.position()));
                RowKey key = createRowKey(value.type(), document.position(), changeSet.version(), timeMicros);
                putValue(key, VALUE_CODEC.encode(value), rows);
                next = next.withChange(second);
            }
        }
        return next;
    }

    /** Returns the change of {@code row}. Throws {@link DamagedDataException} if {@code rows} lacks its separate value. */
    public static ChangeRecord readChange(Row row, RowView rows) {
        Row valueRow = hasSeparateValue(row) ? rows.findRow(createValueKey(row.key())) : row;
        if (valueRow == null) {
            throw new DamagedDataException("the value of the change row " + row.key() + " is missing");
        }
        Value value = VALUE_CODEC.decode(valueRow.value());
        ByteBuffer qualifier = ByteBuffer.wrap(row.key().qualifier());
        long timeMicros = row.key().second() * ChangeRecord.MICROS_PER_SECOND + qualifier.getInt();
        return new ChangeRecord(
                value.type(),
                row.key().owner(),
                qualifier.getLong(),
                timeMicros,
                value.json(),
                value.previousJson(),
                value.isPreviousKnown(),
                value.expiresAt());
    }

    /** Returns the key of the change row {@code row}, and that of its separate value if it has one. */
    public static List<RowKey> listStoredKeys(Row row) {
        return hasSeparateValue(row) ? List.of(row.key(), createValueKey(row.key())) : List.of(row.key());
    }

    public static boolean isSubtreeDelete(RowKey key) {
        return key.qualifier()[QUALIFIER_BYTES - 1] == 0;
    }

    /** Returns whether {@code key} belongs to a change before {@code second}. */
    static boolean isChangeBefore(RowKey key, long second) {
        return switch (key.family()) {
            case CHANGE -> key.second() < second;
            case CHANGE_VALUE -> ByteBuffer.wrap(key.qualifier()).getLong() < second;
            case IDEMPOTENCY_KEY, LOCAL_INDEX, EXPIRY -> false;
        };
    }

    public static ChangeKey createKey(ChangeRecord change) {
        return change.type() == ChangeRecord.Type.GAP
                ? new ChangeKey(change.getSecond(), GAP_SUFFIX)
                : decodeKey(createRowKey(change.type(), change.position(), change.version(), change.timeMicros())
                        .encode());
    }

    public static ChangeKey decodeKey(byte[] encodedRowKey) {
        return new ChangeKey(
                ByteBuffer.wrap(encodedRowKey).getLong(2),
                Arrays.copyOfRange(encodedRowKey, KEY_PREFIX_BYTES, encodedRowKey.length));
    }

    /** Returns the rows from {@code from} on in {@code bucketRange}, which lies in one bucket. */
    public static RowRange startRangeAt(RowRange bucketRange, ChangeKey from) {
        return bucketRange.startAt(ByteBuffer.allocate(KEY_PREFIX_BYTES + from.suffix().length)
                .put(bucketRange.start(), 0, 2)
                .putLong(from.second())
                .put(from.suffix())
                .array());
    }

    private static void putValue(RowKey key, byte[] value, BufferedRows rows) {
        if (value.length > MAX_INLINE_VALUE_BYTES) {
            rows.putRow(new Row(createValueKey(key), value));
            rows.putRow(new Row(key, EMPTY));
        } else {
            rows.putRow(new Row(key, value));
        }
    }

    private static boolean hasSeparateValue(Row row) {
        return row.value().length == 0;
    }

    private static RowKey createValueKey(RowKey key) {
        byte[] qualifier = ByteBuffer.allocate(Long.BYTES + QUALIFIER_BYTES)
                .putLong(key.second())
                .put(key.qualifier())
                .array();
        return RowKey.of(KeyFamily.CHANGE_VALUE, key.owner(), qualifier);
    }

    private static Value createValue(Change.DocumentChange change, @Nullable Row previous) {
        byte[] previousJson = previous == null || previous.value().length == 0 ? null : previous.value();
        return switch (change) {
            case Change.Put put ->
                new Value(ChangeRecord.Type.PUT, put.json(), previousJson, previous != null, put.expiresAt());
            case Change.Delete delete ->
                new Value(
                        delete.isExpiry() ? ChangeRecord.Type.EXPIRE : ChangeRecord.Type.DELETE,
                        null,
                        previousJson,
                        previous != null,
                        ExpiryTimes.NEVER);
            case Change.DeleteSubtree _ ->
                new Value(ChangeRecord.Type.DELETE_SUBTREE, null, null, false, ExpiryTimes.NEVER);
            case Change.Patch _ ->
                throw new IllegalStateException(
                        "an arc that records changes has logged a patch of " + change.position());
        };
    }

    private static RowKey createRowKey(ChangeRecord.Type type, Position position, long version, long timeMicros) {
        byte[] qualifier = ByteBuffer.allocate(QUALIFIER_BYTES)
                .putInt((int) (timeMicros % ChangeRecord.MICROS_PER_SECOND))
                .putLong(version)
                .put((byte) (type == ChangeRecord.Type.DELETE_SUBTREE ? 0 : 1))
                .array();
        return new RowKey(KeyFamily.CHANGE, timeMicros / ChangeRecord.MICROS_PER_SECOND, position, qualifier);
    }
}
