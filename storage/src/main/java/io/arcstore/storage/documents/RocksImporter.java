package io.arcstore.storage.documents;

import io.arcstore.model.EncodedDocument;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.row.Row;
import io.arcstore.storage.api.DocumentImport;
import io.arcstore.storage.api.RowMarks;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.storage.common.CallbackDispatcher;
import io.arcstore.storage.common.DurableFiles;
import io.arcstore.storage.common.WorkerPool;
import io.arcstore.storage.encoding.KeyRange;
import io.arcstore.storage.encoding.RecordCodec;
import io.arcstore.storage.encoding.StoredUsage;
import io.arcstore.storage.space.DataDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Writes each {@link DocumentImport} as one table file, with a second one for its rows, and ingests those. The documents skip the writer thread, the
 * memtable and, where the file fits between existing ones, every compaction.
 */
final class RocksImporter implements AutoCloseable {
    private static final int THREAD_COUNT = 4;
    private static final String FILE_SUFFIX = ".import";

    private final RocksDatabase database;
    private final DataDisk disk;
    private final Path directory;
    private final CallbackDispatcher dispatcher;
    private final StoreWriter writer;
    private final WorkerPool workers;
    private final Set<TableImport> openImports = ConcurrentHashMap.newKeySet();

    /** Those that are neither ingested nor aborted. */
    private final Set<TableImport> pendingImports = ConcurrentHashMap.newKeySet();

    private final Options tableOptions;
    private final Options rowTableOptions;
    private final EnvOptions fileOptions =
            new EnvOptions().setBytesPerSync(1 << 20).setAllowFallocate(false);

    /** Owned by the writer thread. */
    private final List<Path> committedFiles = new ArrayList<>();

    RocksImporter(RocksDatabase database, DataDisk disk, CallbackDispatcher dispatcher, StoreWriter writer) {
        this.database = database;
        this.disk = disk;
        this.directory = database.getDirectory();
        this.dispatcher = dispatcher;
        this.writer = writer;
        workers = new WorkerPool("arcstore-import", THREAD_COUNT, dispatcher);
        tableOptions = database.createTableOptions();
        rowTableOptions = database.createRowTableOptions();
    }

    /**
     * Durably commits the imports that an earlier process has prepared, and deletes all import files. It precedes any other write.
     *
     * <p>A preparation is stored with the deletion of the earlier documents, and deleted with the commit. So the range of such an
     * import holds nothing but a part of its own content, and ingesting the file again is idempotent.
     */
    void recoverImports() throws IOException, RocksDBException {
        List<PreparedImport> imports = PreparedImport.loadAll(database);
        for (PreparedImport prepared : imports) {
            if (Files.exists(directory.resolve(prepared.fileName()))) {
                commitFile(prepared, null);
            } else {
                writer.writeInternalBatch(
                        batch -> batch.delete(database.metadata(), PreparedImport.encodeKey(prepared.arcId())));
            }
        }
        if (!imports.isEmpty()) {
            disk.runWithSpace(() -> database.flushMemtables(true));
            database.updateCopies();
        }
        deleteFiles(DurableFiles.listFiles(directory, "*" + FILE_SUFFIX));
    }

    DocumentImport startImport(long arcId, int keyPrefix) {
        // A preparation can outlast a rollback, and must not then name the file of another import.
        TableImport started =
                new TableImport(arcId, keyPrefix, directory.resolve("snapshot-" + UUID.randomUUID() + FILE_SUFFIX));
        openImports.add(started);
        pendingImports.add(started);
        return started;
    }

    /** Returns the files of the commits since the last call, which the next flush makes obsolete. Only the writer thread calls it. */
    List<Path> takeCommittedFiles() {
        List<Path> files = List.copyOf(committedFiles);
        committedFiles.clear();
        return files;
    }

    static void deleteFiles(List<Path> files) throws IOException {
        for (Path file : files) {
            Files.deleteIfExists(file);
        }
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
        List.copyOf(openImports).forEach(TableImport::closeWriter);
        rowTableOptions.close();
        tableOptions.close();
        fileOptions.close();
    }

    /** @param usage null if the counter of the arc may already include the documents */
    private void commitFile(PreparedImport prepared, @Nullable StoredUsage usage) throws IOException, RocksDBException {
        writer.commitImport(prepared, usage, () -> ingestFiles(prepared));
    }

    /** Returns the ranges of the damaged files. */
    private List<KeyRange> ingestFiles(PreparedImport prepared) throws IOException, RocksDBException {
        Path file = directory.resolve(prepared.fileName());
        List<KeyRange> lostRanges = new ArrayList<>();
        if (prepared.range() != null && !new TableIngester(database, disk, database.documents()).ingestTable(file)) {
            lostRanges.add(prepared.range());
        }
        Interval owners = prepared.rowOwners();
        if (owners != null
                && !new TableIngester(database, disk, database.openRows())
                        .ingestTable(PreparedImport.getRowFile(file))) {
            RowMarks.listKeyPrefixes().forEach(keyPrefix -> lostRanges.add(new KeyRange(keyPrefix, owners)));
        }
        return lostRanges;
    }

    final class TableImport implements DocumentImport {
        private final SstFileWriter fileWriter = new SstFileWriter(fileOptions, tableOptions);
        private final SstFileWriter rowWriter = new SstFileWriter(fileOptions, rowTableOptions);
        private final long arcId;
        private final int keyPrefix;
        private final Path file;
        private volatile boolean isOutOfSpace;
        private volatile StoredUsage usage = StoredUsage.ZERO;
        private volatile Interval extent = Interval.ALL;
        private volatile @Nullable Interval rowOwners;

        /** Owned by the writer thread. */
        private @Nullable PreparedImport prepared;

        /** An abort can overtake an append that is queued for another thread. */
        private boolean isAborted;

        TableImport(long arcId, int keyPrefix, Path file) {
            this.arcId = arcId;
            this.keyPrefix = keyPrefix;
            this.file = file;
        }

        @Override
        public void append(List<StoredDocument> documents, boolean isLast, Runnable onAppended) {
            submitAppend(() -> writeDocuments(documents, isLast), onAppended);
        }

        @Override
        public void appendRows(List<Row> rows, Runnable onAppended) {
            submitAppend(() -> writeRows(rows), onAppended);
        }

        private void submitAppend(WorkerPool.Task append, Runnable onAppended) {
            workers.submitTask(() -> {
                try {
                    append.run();
                } catch (IOException | RocksDBException exception) {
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
            writer.submitTask(() -> {
                commitFile(prepared != null ? prepared : prepare(List.of()), usage);
                committedFiles.addAll(listFiles());
                pendingImports.remove(this);
            });
        }

        /** Only the writer thread calls it. */
        PreparedImport prepare(List<StoreOperation.MetadataChange> completion) {
            prepared = new PreparedImport(
                    arcId,
                    String.valueOf(file.getFileName()),
                    usage.documentCount() == 0 ? null : new KeyRange(keyPrefix, extent),
                    rowOwners,
                    completion.stream().map(PreparedImport.MetadataValue::of).toList());
            return prepared;
        }

        @Override
        public void abort() {
            workers.submitTask(this::deleteFile);
        }

        private synchronized void writeDocuments(List<StoredDocument> documents, boolean isLast)
                throws IOException, RocksDBException {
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
                } else {
                    Files.createFile(file);
                }
                if (rowOwners != null) {
                    rowWriter.finish();
                }
                DurableFiles.syncPath(directory);
                closeWriter();
            }
        }

        private synchronized void writeRows(List<Row> rows) throws RocksDBException {
            if (isAborted) {
                return;
            }
            for (Row row : rows) {
                Interval owner = Interval.ofDocument(row.key().owner());
                Interval owners = rowOwners;
                if (owners == null) {
                    rowWriter.open(PreparedImport.getRowFile(file).toString());
                    owners = owner;
                }
                rowOwners = new Interval(
                        Position.min(owners.start(), owner.start()), Position.max(owners.end(), owner.end()));
                rowWriter.put(RecordCodec.encodeKey(row.key()), row.value());
            }
        }

        private List<Path> listFiles() {
            return List.of(file, PreparedImport.getRowFile(file));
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
            deleteFiles(listFiles());
        }

        private void closeWriter() {
            fileWriter.close();
            rowWriter.close();
            openImports.remove(this);
        }
    }
}
