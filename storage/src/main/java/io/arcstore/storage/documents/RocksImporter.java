package io.arcstore.storage.documents;

import io.arcstore.model.EncodedDocument;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.storage.api.DocumentImport;
import io.arcstore.storage.common.CallbackDispatcher;
import io.arcstore.storage.common.RocksErrors;
import io.arcstore.storage.common.WorkerPool;
import io.arcstore.storage.encoding.KeyRange;
import io.arcstore.storage.encoding.RecordCodec;
import io.arcstore.storage.encoding.StoredUsage;
import io.arcstore.storage.integrity.TableReader;
import io.arcstore.storage.space.DataDisk;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteBatch;

/**
 * Writes each {@link DocumentImport} as one table file and ingests that. The documents skip the writer thread, the
 * memtable and, where the file fits between existing ones, every compaction.
 */
final class RocksImporter implements AutoCloseable {
    private static final int THREAD_COUNT = 4;
    private static final String FILE_SUFFIX = ".import";
    private static final int MAX_BATCH_BYTES = 1 << 20;

    private final RocksDatabase database;
    private final DataDisk disk;
    private final Path directory;
    private final CallbackDispatcher dispatcher;
    private final Committer committer;
    private final WorkerPool workers;
    private final Set<TableImport> openImports = ConcurrentHashMap.newKeySet();

    /** Those that are neither ingested nor aborted. */
    private final Set<TableImport> pendingImports = ConcurrentHashMap.newKeySet();

    private final Options tableOptions;
    private final EnvOptions fileOptions =
            new EnvOptions().setBytesPerSync(1 << 20).setAllowFallocate(false);
    private long lastFileNumber;

    /** Orders an ingestion among the writes of the store. */
    interface Committer {
        void commitImport(long arcId, StoredUsage usage, Ingestion ingestion);
    }

    interface Ingestion {
        /** Returns the ranges that were lost because the file of the import was damaged. */
        List<KeyRange> ingestDocuments() throws RocksDBException;
    }

    RocksImporter(RocksDatabase database, DataDisk disk, CallbackDispatcher dispatcher, Committer committer) {
        this.database = database;
        this.disk = disk;
        this.directory = database.getDirectory();
        this.dispatcher = dispatcher;
        this.committer = committer;
        workers = new WorkerPool("arcstore-import", THREAD_COUNT, dispatcher);
        tableOptions = database.createTableOptions();
    }

    /** Deletes the files of the imports that an earlier process did not commit. */
    static void deleteAbandonedFiles(Path directory) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + FILE_SUFFIX)) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
    }

    DocumentImport startImport(long arcId, int keyPrefix) {
        TableImport started =
                new TableImport(arcId, keyPrefix, directory.resolve("snapshot-" + ++lastFileNumber + FILE_SUFFIX));
        openImports.add(started);
        pendingImports.add(started);
        return started;
    }

    /**
     * Returns a condition that holds once each import that has started so far is ingested or aborted. After {@code timeout}, testing
     * it refuses those that still await documents, as a full disk does.
     */
    BooleanSupplier watchPendingImports(Duration timeout) {
        List<TableImport> watched = List.copyOf(pendingImports);
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        return () -> {
            if (System.nanoTime() - deadlineNanos >= 0) {
                watched.forEach(pending -> workers.submitTask(pending::refuseIfUnfinished));
            }
            return watched.stream().noneMatch(pendingImports::contains);
        };
    }

    /** The writer thread of the store must have ended. */
    @Override
    public void close() {
        workers.close();
        openImports.forEach(open -> open.fileWriter.close());
        tableOptions.close();
        fileOptions.close();
    }

    private final class TableImport implements DocumentImport {
        private final SstFileWriter fileWriter = new SstFileWriter(fileOptions, tableOptions);
        private final long arcId;
        private final int keyPrefix;
        private final Path file;
        private volatile boolean isOutOfSpace;
        private volatile StoredUsage usage = StoredUsage.ZERO;
        private volatile Interval extent = Interval.ALL;

        /** An abort can overtake an append that is queued for another thread. */
        private boolean isAborted;

        TableImport(long arcId, int keyPrefix, Path file) {
            this.arcId = arcId;
            this.keyPrefix = keyPrefix;
            this.file = file;
        }

        @Override
        public void append(List<StoredDocument> documents, boolean isLast, Runnable onAppended) {
            workers.submitTask(() -> {
                try {
                    writeDocuments(documents, isLast);
                } catch (RocksDBException exception) {
                    if (!DataDisk.isOutOfSpace(exception)) {
                        throw exception;
                    }
                    // A table file cannot be continued after a failed write. The next attempt gets more space.
                    isOutOfSpace = true;
                    deleteFile();
                    disk.releaseTemporarySpace();
                }
                dispatcher.dispatchCallback(onAppended);
            });
        }

        @Override
        public boolean isOutOfSpace() {
            return isOutOfSpace;
        }

        @Override
        public void commit() {
            if (usage.documentCount() > 0) {
                committer.commitImport(arcId, usage, () -> {
                    List<KeyRange> lostRanges = ingestFile();
                    pendingImports.remove(this);
                    return lostRanges;
                });
            } else {
                pendingImports.remove(this);
            }
        }

        @Override
        public void abort() {
            workers.submitTask(this::deleteFile);
        }

        private synchronized void writeDocuments(List<StoredDocument> documents, boolean isLast)
                throws RocksDBException {
            if (isAborted) {
                return;
            }
            if (!documents.isEmpty()) {
                Position start = extent.start();
                if (usage.documentCount() == 0) {
                    fileWriter.open(file.toString());
                    start = documents.getFirst().position();
                }
                extent = new Interval(start, documents.getLast().position().getSuccessor());
            }
            StoredUsage total = usage;
            for (StoredDocument received : documents) {
                EncodedDocument document =
                        database.getDictionaries().compressDocument(EncodedDocument.ofPlain(received));
                fileWriter.put(
                        RecordCodec.encodeKey(keyPrefix, document.position()), RecordCodec.encodeValue(document));
                total = total.add(RecordCodec.computeUsage(document));
            }
            usage = total;
            if (isLast) {
                if (usage.documentCount() > 0) {
                    fileWriter.finish();
                }
                closeWriter();
            }
        }

        private List<KeyRange> ingestFile() throws RocksDBException {
            try (IngestExternalFileOptions options = new IngestExternalFileOptions()) {
                database.rocks()
                        .ingestExternalFile(database.documents(), List.of(file.toString()), options.setMoveFiles(true));
                return List.of();
            } catch (RocksDBException exception) {
                if (database.restoreAfterFailure(exception)) {
                    return ingestFile();
                }
                database.reportDamageOrThrow(exception);
            }
            List<KeyRange> lostRanges = List.of();
            try {
                copyIntoMemtable();
            } catch (RocksDBException exception) {
                RocksErrors.throwUnlessDamage(exception);
                lostRanges = List.of(new KeyRange(keyPrefix, extent));
            }
            workers.submitTask(this::deleteFile);
            return lostRanges;
        }

        /** Unlike an ingestion, this reads no table of the database. */
        private void copyIntoMemtable() throws RocksDBException {
            try (TableReader reader = new TableReader(file);
                    ReadOptions readOptions = new ReadOptions();
                    SstFileReaderIterator iterator = reader.openIterator(readOptions.setTotalOrderSeek(true));
                    WriteBatch batch = new WriteBatch()) {
                for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
                    batch.put(iterator.key(), iterator.value());
                    if (batch.getDataSize() >= MAX_BATCH_BYTES) {
                        database.writeBatch(batch);
                        batch.clear();
                    }
                }
                iterator.status();
                database.writeBatch(batch);
            }
        }

        private synchronized void refuseIfUnfinished() throws IOException {
            if (openImports.contains(this)) {
                isOutOfSpace = true;
                deleteFile();
            }
        }

        private synchronized void deleteFile() throws IOException {
            isAborted = true;
            pendingImports.remove(this);
            closeWriter();
            Files.deleteIfExists(file);
        }

        private void closeWriter() {
            fileWriter.close();
            openImports.remove(this);
        }
    }
}
