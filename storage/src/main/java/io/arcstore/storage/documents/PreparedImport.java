package io.arcstore.storage.documents;

import io.arcstore.model.Interval;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.storage.encoding.KeyRange;
import io.arcstore.storage.encoding.RecordCodec;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a {@link StoreOperation.PrepareImport}, which release 0.3.1 ignores.
 *
 * @param fileName an empty file stands for an import without content
 * @param range encloses the documents of the file; null if it has none
 * @param rowOwners encloses the owners in the second file, which holds the rows; null if there is none
 */
record PreparedImport(
        long arcId,
        String fileName,
        @Nullable KeyRange range,
        @Nullable Interval rowOwners,
        List<MetadataValue> completion) {
    private static final Codec<PreparedImport> CODEC = Codec.of(PreparedImport.class);

    /** @param value null for a deletion */
    @SuppressWarnings("ArrayRecordComponent")
    record MetadataValue(byte[] key, byte @Nullable [] value) {
        static MetadataValue of(StoreOperation.MetadataChange change) {
            return switch (change) {
                case StoreOperation.PutMetadata put -> new MetadataValue(put.key(), put.value());
                case StoreOperation.DeleteMetadata delete -> new MetadataValue(delete.key(), null);
            };
        }

        StoreOperation toOperation() {
            return value == null ? new StoreOperation.DeleteMetadata(key) : new StoreOperation.PutMetadata(key, value);
        }
    }

    static List<PreparedImport> loadAll(RocksDatabase database) {
        List<PreparedImport> imports = new ArrayList<>();
        database.scanMetadata(RecordCodec.PREPARED_IMPORT_PREFIX, (_, value) -> imports.add(CODEC.decode(value)));
        return imports;
    }

    static byte[] encodeKey(long arcId) {
        return RecordCodec.encodeKey(
                RecordCodec.PREPARED_IMPORT_PREFIX,
                ByteBuffer.allocate(Long.BYTES).putLong(arcId).array());
    }

    static Path getRowFile(Path documentFile) {
        return documentFile.resolveSibling("rows-" + documentFile.getFileName());
    }

    byte[] encodeValue() {
        return CODEC.encode(this);
    }

    /** Returns the batch that follows the ingestion. */
    List<StoreOperation> listFinalOperations() {
        return Stream.concat(
                        completion.stream().map(MetadataValue::toOperation),
                        Stream.of(new StoreOperation.CancelImport(arcId)))
                .toList();
    }
}
