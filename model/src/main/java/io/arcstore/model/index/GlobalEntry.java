package io.arcstore.model.index;

import com.dynatrace.hash4j.hashing.Hashing;
import io.arcstore.model.Position;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.RowKey;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The entry of one document in a global index. Its row lies in the arc of a hash of its values, and lists <em>candidates</em>: documents that
 * may have them. A unique index has one row for each value, and any other one for each document.
 *
 * @param buildEpoch that of the index. An arc takes the entry only once it has applied that epoch.
 * @param values as {@link IndexValues} encodes them. Nobody modifies them.
 */
@SuppressWarnings("ArrayRecordComponent")
public record GlobalEntry(
        long indexId, long buildEpoch, String indexName, boolean isUnique, byte[] values, Position document) {

    /** Returns the owner of the rows with {@code values}, which is the position of no document. */
    public static Position getOwner(long indexId, byte[] values) {
        return Position.fromHash(Hashing.xxh3_64(indexId).hashBytesToLong(values));
    }

    /** Returns what sorts the rows of one index: {@code values}, then the coordinate of {@code document} if that is given. */
    public static byte[] encodeSuffix(byte[] values, @Nullable Position document) {
        int segmentBytes = document == null ? 0 : document.bytes().length - Position.HASH_BYTES;
        byte[] suffix = Arrays.copyOf(values, values.length + segmentBytes);
        if (document != null) {
            System.arraycopy(document.bytes(), Position.HASH_BYTES, suffix, values.length, segmentBytes);
        }
        return suffix;
    }

    public static RowKey createKey(long indexId, Position owner, byte[] suffix) {
        byte[] qualifier = ByteBuffer.allocate(Long.BYTES + suffix.length)
                .putLong(indexId)
                .put(suffix)
                .array();
        return RowKey.of(KeyFamily.LOCAL_INDEX, owner, qualifier);
    }

    /** Returns the values of the row {@code key}, which lists {@code candidate}. */
    public static byte[] decodeValues(RowKey key, boolean isUnique, Position candidate) {
        int segmentBytes = isUnique ? 0 : candidate.bytes().length - Position.HASH_BYTES;
        return Arrays.copyOfRange(key.qualifier(), Long.BYTES, key.qualifier().length - segmentBytes);
    }

    public Position getOwner() {
        return getOwner(indexId, values);
    }

    public RowKey createKey() {
        return createKey(indexId, getOwner(), encodeSuffix(values, isUnique ? null : document));
    }

    public GlobalEntry withDocument(Position newDocument) {
        return new GlobalEntry(indexId, buildEpoch, indexName, isUnique, values, newDocument);
    }

    public int countBytes() {
        return indexName.length() + values.length + document.bytes().length;
    }

    /** Entries of different builds of one index are equal. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof GlobalEntry entry
                && indexId == entry.indexId
                && Arrays.equals(values, entry.values)
                && document.equals(entry.document);
    }

    @Override
    public int hashCode() {
        return Objects.hash(indexId, Arrays.hashCode(values), document);
    }

    @Override
    public String toString() {
        return indexName + "/" + document;
    }
}
