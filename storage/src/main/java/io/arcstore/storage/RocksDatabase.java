package io.arcstore.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * An open RocksDB with its two column families. It has no write-ahead log and flushes both families atomically, so a
 * crash leaves a prefix of the written batches.
 *
 * @param documents the default column family
 */
record RocksDatabase(
        RocksDB rocks,
        ColumnFamilyHandle documents,
        ColumnFamilyHandle metadata,
        WriteOptions writeOptions,
        RocksOptions options)
        implements AutoCloseable {

    static RocksDatabase open(Path directory, boolean isCreationAllowed, long memoryBudgetBytes, long diskBytes)
            throws IOException {
        if (!isCreationAllowed && !hasManifest(directory)) {
            throw new CorruptDataException("the document store in " + directory + " is missing, or has no manifest");
        }
        DurableFiles.createDirectories(directory);
        RocksDB.loadLibrary();
        RocksOptions options = new RocksOptions(memoryBudgetBytes, diskBytes);
        List<ColumnFamilyHandle> handles = new ArrayList<>();
        try {
            RocksDB rocks = RocksDB.open(
                    options.createDatabaseOptions(isCreationAllowed),
                    directory.toString(),
                    List.of(
                            new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, options.createDocumentOptions()),
                            new ColumnFamilyDescriptor("metadata".getBytes(UTF_8), options.createMetadataOptions())),
                    handles);
            return new RocksDatabase(rocks, handles.get(0), handles.get(1), options.createWriteOptions(), options);
        } catch (RocksDBException exception) {
            options.close();
            throw translateException(exception);
        }
    }

    /** RocksDB reports the loss of these two files as an ordinary I/O error. */
    private static boolean hasManifest(Path directory) throws IOException {
        Path pointerFile = directory.resolve("CURRENT");
        if (!Files.exists(pointerFile)) {
            return false;
        }
        String manifestName = new String(Files.readAllBytes(pointerFile), UTF_8).strip();
        return manifestName.matches("MANIFEST-[0-9]+") && Files.exists(directory.resolve(manifestName));
    }

    static boolean hasStatus(RocksDBException exception, Status.Code code) {
        Status status = exception.getStatus();
        return status != null && status.getCode() == code;
    }

    static RuntimeException translateException(RocksDBException exception) {
        return hasStatus(exception, Status.Code.Corruption)
                ? new CorruptDataException("the document store is damaged: " + exception.getMessage(), exception)
                : new UncheckedIOException(
                        "the document store failed: " + exception.getMessage(), new IOException(exception));
    }

    void writeBatch(WriteBatch batch) throws RocksDBException {
        rocks.write(writeOptions, batch);
    }

    void flushMemtables(boolean isBlocking) throws RocksDBException {
        try (FlushOptions flushOptions = new FlushOptions()) {
            rocks.flush(
                    flushOptions.setWaitForFlush(isBlocking).setAllowWriteStall(true), List.of(documents, metadata));
        }
    }

    /** Passes on each key suffix and value under {@code prefix} in the metadata column family, in key order. */
    void scanMetadata(int prefix, BiConsumer<byte[], byte[]> consumer) {
        try (RocksIterator iterator = rocks.newIterator(metadata)) {
            iterator.seek(new byte[] {(byte) prefix});
            for (; iterator.isValid() && iterator.key()[0] == prefix; iterator.next()) {
                consumer.accept(RecordCodec.decodeKeySuffix(iterator.key()), iterator.value());
            }
            iterator.status();
        } catch (RocksDBException exception) {
            throw translateException(exception);
        }
    }

    @Override
    public void close() {
        rocks.close();
        options.close();
    }
}
