package io.arcstore.node.snapshot;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.format.Tag;
import io.arcstore.model.row.Row;

/** The unit in which two copies of an arc are compared: it is either sent whole, or taken from the copy of the receiver. */
public sealed interface SnapshotItem {
    /** A part of the encoded write results; see {@link ResultBlocks}. */
    @SuppressWarnings("ArrayRecordComponent")
    @Tag(1)
    record ResultBlock(byte[] bytes) implements SnapshotItem {}

    @Tag(2)
    record Document(StoredDocument document) implements SnapshotItem {}

    @Tag(3)
    record HiddenRow(Row row) implements SnapshotItem {}

    /** Hashes all of the item. A version alone does not identify a document, since a transaction can finish with a lower one. */
    default HashValue128 computeHash(HashStream128 stream) {
        stream.reset();
        return switch (this) {
            case ResultBlock(byte[] bytes) ->
                stream.putInt(1).putByteArray(bytes).get();
            case Document(StoredDocument document) ->
                stream.putInt(2)
                        .putByteArray(document.position().bytes())
                        .putLong(document.version())
                        .putLong(document.expiresAt())
                        .putByteArray(document.json())
                        .get();
            case HiddenRow(Row row) ->
                stream.putInt(3)
                        .putByteArray(row.key().encode())
                        .putByteArray(row.value())
                        .get();
        };
    }

    /** Returns the size as {@link ChunkContent#sumLogicalBytes} counts it. */
    default long getLogicalBytes() {
        return switch (this) {
            case ResultBlock _ -> 0;
            case Document(StoredDocument document) -> document.getByteCount();
            case HiddenRow(Row row) -> row.getByteCount();
        };
    }
}
