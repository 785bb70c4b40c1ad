package io.arcstore.storage.documents;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.common.CorruptDataException;
import io.arcstore.storage.common.DurableFiles;
import io.arcstore.storage.common.ReopenRequiredException;
import io.arcstore.storage.common.RocksErrors;
import io.arcstore.storage.encoding.RecordCodec;
import io.arcstore.storage.integrity.FileCopies;
import io.arcstore.storage.integrity.LiveFiles;
import io.arcstore.storage.integrity.RocksManifest;
import io.arcstore.storage.integrity.TableFile;
import io.arcstore.storage.integrity.TableReader;
import io.arcstore.storage.integrity.TableRestorer;
import io.arcstore.storage.space.DataDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * An open RocksDB with its column families. It has no write-ahead log and flushes all families atomically, so a crash leaves a
 * prefix of the written batches. Release 0.3.1 cannot open the family of rows, so only the first row creates it.
 *
 * <p>The salvage thread reopens it, under the write lock of the {@link StoreWriter}. Any other thread must hold that lock
 * or the {@linkplain #getAccessLock access lock} while it uses a native handle, and must not keep one afterwards.
 */
public final class RocksDatabase implements AutoCloseable {
    private static final long FAILED_FLUSH_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long FAILED_FLUSH_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Path directory;
    private final DataDisk disk;
    private final FileCopies copies;
    private final TableRestorer restorer;
    private final RocksOptions options;
    private final DBOptions databaseOptions;
    private final List<ColumnFamilyDescriptor> families;
    private final ColumnFamilyDescriptor rowFamily;
    private final WriteOptions writeOptions;
    private final RocksEventListener listener;
    private final RootIteratorPool rootIterators;
    private final DictionaryTable dictionaries = new DictionaryTable();
    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    /** Keeps an update of the copies from using an older list of files than the previous one. */
    private final Object copyUpdateMonitor = new Object();

    /** One element for each running call of {@link #flushMemtables}. */
    private final Set<FlushOptions> runningFlushes = ConcurrentHashMap.newKeySet();

    private volatile @Nullable RocksHandles handles;

    /** Why {@link #handles} is null. A thread that waited for the lock can report its failure before the salvage does. */
    private volatile @Nullable RuntimeException reopeningFailure;

    /** Guarded by this. */
    private boolean isCancelled;

    interface MetadataRead<T> {
        T run(RocksIterator iterator) throws RocksDBException;
    }

    private RocksDatabase(Path directory, DataDisk disk, boolean isCreationAllowed, long memoryBudgetBytes) {
        this.directory = directory;
        this.disk = disk;
        copies = new FileCopies(directory);
        restorer = new TableRestorer(directory, copies);
        listener = new RocksEventListener(copies, restorer, disk);
        options = new RocksOptions(memoryBudgetBytes, disk.getAvailableBytes());
        rootIterators = new RootIteratorPool(options::isBlockCacheFull);
        databaseOptions = options.createDatabaseOptions(isCreationAllowed).setListeners(List.of(listener));
        families = List.of(
                new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, options.createDocumentOptions()),
                new ColumnFamilyDescriptor(TableFile.METADATA_FAMILY.getBytes(UTF_8), options.createMetadataOptions()));
        rowFamily = new ColumnFamilyDescriptor("rows".getBytes(UTF_8), options.createRowOptions());
        writeOptions = options.createWriteOptions();
    }

    /** @param damagedTableConsumer receives the name of each table that cannot be opened or restored */
    static RocksDatabase open(
            Path directory,
            DataDisk disk,
            boolean isCreationAllowed,
            long memoryBudgetBytes,
            Consumer<String> damagedTableConsumer)
            throws IOException {
        RocksDB.loadLibrary();
        RocksDatabase database = new RocksDatabase(directory, disk, isCreationAllowed, memoryBudgetBytes);
        try {
            database.recoverFiles(isCreationAllowed, damagedTableConsumer);
            database.dictionaries.loadDictionaries(database);
            return database;
        } catch (IOException | RuntimeException exception) {
            database.close();
            throw exception;
        }
    }

    /** Returns false after a failed reopening, which fails the store. */
    boolean isOpen() {
        return handles != null;
    }

    RocksDB rocks() {
        return getHandles().rocks();
    }

    /** Returns the default column family. */
    ColumnFamilyHandle documents() {
        return getHandles().documents();
    }

    ColumnFamilyHandle metadata() {
        return getHandles().metadata();
    }

    /** Returns null if the store has never held a row. */
    @Nullable
    ColumnFamilyHandle findRows() {
        return getHandles().findRows();
    }

    /** Returns the column family of rows, which it creates if necessary. Only the holder of the write lock calls it. */
    ColumnFamilyHandle openRows() throws RocksDBException {
        ColumnFamilyHandle rows = findRows();
        if (rows != null) {
            return rows;
        }
        try {
            rows = rocks().createColumnFamily(rowFamily);
        } catch (RocksDBException exception) {
            if (DataDisk.isOutOfSpace(exception)) {
                // The family can exist now, without a handle.
                disk.releaseTemporarySpace();
                throw new ReopenRequiredException(
                        "RocksDB could not create a column family: " + exception.getMessage());
            }
            throw exception;
        }
        getHandles().setRows(rows);
        copies.updateManifestCopy();
        // A flush of only the earlier families would store a batch without its rows.
        List<FlushOptions> earlierFlushes = List.copyOf(runningFlushes);
        while (earlierFlushes.stream().anyMatch(runningFlushes::contains)) {
            LockSupport.parkNanos(FAILED_FLUSH_POLL_NANOS);
        }
        return rows;
    }

    /** Returns the column family of a key of a document or of a row. */
    ColumnFamilyHandle getFamily(byte[] key) {
        return RecordCodec.isRowKey(key) ? Objects.requireNonNull(findRows()) : documents();
    }

    List<ColumnFamilyHandle> listFamilies() {
        return getHandles().listFamilies();
    }

    /** Returns the descriptors of the documents and, if they exist, of the rows. */
    List<ColumnFamilyDescriptor> listDataFamilies() {
        return findRows() == null ? List.of(families.getFirst()) : List.of(families.getFirst(), rowFamily);
    }

    /** {@code tables} hold documents or rows. */
    Map<Integer, List<TableFile>> groupByFamilyId(List<TableFile> tables) {
        return tables.stream()
                .collect(Collectors.groupingBy(
                        table -> getFamily(table.keys().start()).getID()));
    }

    /** See {@link RocksEventListener#measureWrittenBytes}. */
    public long measureWrittenBytes() {
        return listener.measureWrittenBytes();
    }

    /** Returns the size of the tables that are not live: replaced ones that are still in use, and new ones of compactions. */
    long measureTransientBytes() throws RocksDBException {
        if (rocks().getLongProperty("rocksdb.num-running-compactions") == 0) {
            listener.forgetCompactions();
        }
        long retainedBytes = rocks().getAggregatedLongProperty("rocksdb.total-sst-files-size")
                - rocks().getAggregatedLongProperty("rocksdb.live-sst-files-size");
        return Math.max(0, retainedBytes) + listener.sumCompactionOutputBytes();
    }

    RocksOptions options() {
        return options;
    }

    Path getDirectory() {
        return directory;
    }

    DictionaryTable getDictionaries() {
        return dictionaries;
    }

    RootIteratorPool getRootIterators() {
        return rootIterators;
    }

    /** Lets RocksDB free the memtables and tables that only idle iterators use. Any thread may call it. */
    void closeIdleIterators() {
        getAccessLock().lock();
        try {
            rootIterators.clear();
        } finally {
            getAccessLock().unlock();
        }
    }

    FileCopies getCopies() {
        return copies;
    }

    TableRestorer getRestorer() {
        return restorer;
    }

    /** See {@link TableRestorer#restoreAfterFailure}. Every failed read asks this before it reports damage. */
    boolean restoreAfterFailure(RocksDBException exception) {
        return restorer.restoreAfterFailure(exception);
    }

    /** Returns the shared, reentrant lock that delays a reopening. */
    Lock getAccessLock() {
        return lock.readLock();
    }

    void setEventHandler(RocksEventListener.Handler handler) {
        listener.setHandler(handler);
    }

    /** Returns options for document tables outside this database. The caller closes them. */
    Options createTableOptions() {
        return new Options(databaseOptions, families.getFirst().getOptions()).setListeners(List.of());
    }

    /** Like {@link #createTableOptions}, for tables of rows. */
    Options createRowTableOptions() {
        return new Options(databaseOptions, rowFamily.getOptions()).setListeners(List.of());
    }

    /** Starts a salvage if {@code exception} is damage, and returns what the failed read throws. */
    RuntimeException reportFailure(RocksDBException exception) {
        if (!RocksErrors.isDamage(exception)) {
            return RocksErrors.toFatalError(exception);
        }
        listener.reportDamage(exception);
        return new DamagedDataException("a block of a table file is unreadable");
    }

    void reportDamageOrThrow(RocksDBException exception) throws RocksDBException {
        RocksErrors.throwUnlessDamage(exception);
        listener.reportDamage(exception);
    }

    void writeBatch(WriteBatch batch) throws RocksDBException {
        disk.runWithSpace(() -> {
            try {
                rocks().write(writeOptions, batch);
            } catch (RocksDBException exception) {
                RocksErrors.throwIfReopenRequired(exception);
                throw exception;
            }
        });
    }

    /** Any thread may call it. */
    void flushMemtables(boolean isBlocking) throws RocksDBException {
        getAccessLock().lock();
        FlushOptions flushOptions = new FlushOptions();
        runningFlushes.add(flushOptions);
        try (flushOptions) {
            awaitFailedFlushes();
            flushOptions.setWaitForFlush(isBlocking).setAllowWriteStall(true);
            rocks().flush(flushOptions, listFamilies());
            // RocksDB 11.8 can wait for each family with the memtable id of the other. If only one has changed since a
            // flush that
            // is still running, it then returns with that flush. Whatever a second call waits for is not older than
            // ours.
            if (isBlocking && rocks().getAggregatedLongProperty("rocksdb.num-immutable-mem-table") > 0) {
                rocks().flush(flushOptions, listFamilies());
            }
            if (isBlocking) {
                listener.setFlushRequestFailed(false);
            }
        } catch (RocksDBException exception) {
            listener.setFlushRequestFailed(true);
            RocksErrors.throwIfReopenRequired(exception);
            throw exception;
        } finally {
            runningFlushes.remove(flushOptions);
            getAccessLock().unlock();
        }
    }

    /**
     * Requests a flush that RocksDB has abandoned. If it lacked space, it gets ballast and runs without compactions: a failed one
     * holds its output until it is repeated, and only the flush lets the node shorten its log and compact what was deleted.
     */
    void repeatFlush() throws RocksDBException {
        if (!listener.isFlushOutOfSpace()) {
            flushMemtables(false);
            return;
        }
        getAccessLock().lock();
        try {
            rocks().abortAllCompactions();
            disk.releaseForFlush();
            flushMemtables(false);
            do {
                LockSupport.parkNanos(FAILED_FLUSH_POLL_NANOS);
            } while (listener.isFlushOutOfSpace() && isFlushRunning());
        } finally {
            disk.endFlush();
            rocks().resumeAllCompactions();
            getAccessLock().unlock();
        }
    }

    /**
     * Runs no compaction and deletes no file while the disk is contended. The output of a failed compaction and the input
     * of a finished one are the space of the next, and would go to the other program.
     */
    void pauseWhileContended() throws RocksDBException {
        getAccessLock().lock();
        try {
            rocks().disableFileDeletions();
            rocks().abortAllCompactions();
            while (disk.isContended()) {
                LockSupport.parkNanos(FAILED_FLUSH_POLL_NANOS);
            }
            rocks().enableFileDeletions();
            rocks().resumeAllCompactions();
        } finally {
            getAccessLock().unlock();
        }
    }

    /**
     * After a failed write of its manifest, RocksDB fails each flush request after a second, and recovers only when none is left.
     * So repeated requests must not queue. A queued request does not count as a running flush, so each new one waits until no
     * flush has run for {@link #FAILED_FLUSH_BACKOFF_NANOS}.
     */
    private void awaitFailedFlushes() throws RocksDBException {
        long idleSinceNanos = System.nanoTime();
        while (listener.hasFlushRequestFailed() && System.nanoTime() - idleSinceNanos < FAILED_FLUSH_BACKOFF_NANOS) {
            LockSupport.parkNanos(FAILED_FLUSH_POLL_NANOS);
            if (isFlushRunning()) {
                idleSinceNanos = System.nanoTime();
            }
        }
    }

    private boolean isFlushRunning() throws RocksDBException {
        return rocks().getLongProperty("rocksdb.num-running-flushes") > 0;
    }

    /** Any thread may call it. */
    LiveFiles listLiveFiles() {
        getAccessLock().lock();
        try {
            return LiveFiles.read(rocks());
        } catch (RocksDBException exception) {
            throw RocksErrors.toFatalError(exception);
        } finally {
            getAccessLock().unlock();
        }
    }

    /** Any thread that does not hold the access lock may call it. */
    void updateCopies() {
        synchronized (copyUpdateMonitor) {
            if (handles != null) {
                copies.updateCopies(listLiveFiles());
            }
        }
    }

    /** Passes on each key suffix and value under {@code prefix} in the metadata column family, in key order. */
    void scanMetadata(int prefix, BiConsumer<byte[], byte[]> consumer) {
        AtomicReference<byte[]> nextKey = new AtomicReference<>(new byte[] {(byte) prefix});
        getAccessLock().lock();
        try (ReadOptions readOptions = new ReadOptions()) {
            var _ = readMetadata(readOptions, iterator -> {
                for (iterator.seek(nextKey.get()); iterator.isValid() && iterator.key()[0] == prefix; iterator.next()) {
                    consumer.accept(RecordCodec.decodeKeySuffix(iterator.key()), iterator.value());
                    nextKey.set(RecordCodec.getSuccessor(iterator.key()));
                }
                iterator.status();
                return true;
            });
        } finally {
            getAccessLock().unlock();
        }
    }

    /** Runs {@code read}. If that meets damage, it restores the table and runs it again. */
    <T> T readMetadata(ReadOptions readOptions, MetadataRead<T> read) {
        while (true) {
            try (RocksIterator iterator = rocks().newIterator(metadata(), readOptions)) {
                return read.run(iterator);
            } catch (RocksDBException exception) {
                if (!RocksErrors.isDamage(exception)) {
                    throw RocksErrors.toFatalError(exception);
                }
                if (!restoreAfterFailure(exception)) {
                    throw new CorruptDataException(
                            "the metadata and its copy are damaged: " + exception.getMessage(), exception);
                }
            }
        }
    }

    /**
     * Aborts and prevents all compactions, until {@link #resumeCompactions}. Meanwhile the size of level 0
     * does not stall writes.
     */
    void suspendCompactions() throws RocksDBException {
        setAutomaticCompaction(false);
        rocks().abortAllCompactions();
    }

    void resumeCompactions() throws RocksDBException {
        rocks().resumeAllCompactions();
        setAutomaticCompaction(true);
    }

    /**
     * Closes the database, removes document tables from its manifest, and opens it again. The memtables must be flushed, and
     * the compactions suspended, which they stay. {@code onReopened} runs before any other thread gets access.
     */
    void reopenWithoutTables(Set<String> names, Runnable onReopened) throws IOException, RocksDBException {
        synchronized (copyUpdateMonitor) {
            lock.writeLock().lock();
            try {
                getHandles().stopBackgroundWork();
                LiveFiles files = listLiveFiles();
                List<TableFile> tables = files.findTables(names);
                if (tables.size() != names.size()) {
                    throw new IllegalStateException(
                            "of the salvaged tables " + names + ", only " + tables + " are live");
                }
                Map<Integer, List<TableFile>> tablesByFamilyId = groupByFamilyId(tables);
                closeHandles();
                var _ = copies.restoreManifest(files.manifest());
                for (TableFile table : files.tables()) {
                    if (table.isMetadata() && Files.notExists(table.path())) {
                        var _ = restorer.restoreLiveTable(table);
                    }
                }
                disk.runWithSpace(() -> RocksManifest.writeWithoutTables(files, tablesByFamilyId, files.manifest()));
                disk.runWithSpace(this::openHandles);
                suspendCompactions();
                onReopened.run();
                repeatCancellation();
            } catch (IOException | RocksDBException | RuntimeException failure) {
                reopeningFailure =
                        failure instanceof RuntimeException unchecked ? unchecked : new IllegalStateException(failure);
                throw failure;
            } finally {
                lock.writeLock().unlock();
            }
            updateCopies();
        }
    }

    /** Ends the calls that wait for a compaction or a flush, which a full disk can delay forever. Any thread may call it. */
    synchronized void cancelBackgroundWork() {
        isCancelled = true;
        repeatCancellation();
    }

    /** A cancellation during a reopening has missed the new handles. */
    private synchronized void repeatCancellation() {
        if (isCancelled && handles != null) {
            getHandles().beginShutdown();
        }
    }

    @Override
    public void close() {
        if (handles != null) {
            getHandles().stopBackgroundWork();
            updateCopies();
            closeHandles();
        }
        dictionaries.close();
        options.close();
        listener.close();
    }

    RocksHandles getHandles() {
        RocksHandles current = handles;
        if (current == null) {
            throw Objects.requireNonNullElseGet(
                    reopeningFailure, () -> new IllegalStateException("the database is closed"));
        }
        return current;
    }

    private void recoverFiles(boolean isCreationAllowed, Consumer<String> damagedTableConsumer) throws IOException {
        try {
            Set<Path> unopenableTables = TableReader.restoreUnopenableTables(directory, copies, restorer);
            if (!RocksManifest.repairManifest(directory, copies) && !isCreationAllowed) {
                throw new CorruptDataException(
                        "the document store in " + directory + " is missing, or has no manifest");
            }
            DurableFiles.createDirectories(directory);
            DurableFiles.deleteDirectory(directory.resolve(ShadowDatabase.DIRECTORY_NAME));
            // RocksDB writes a missing file again from the manifest, but does not open with an unreadable one.
            Files.deleteIfExists(directory.resolve("IDENTITY"));
            try {
                openHandles();
            } catch (CorruptDataException exception) {
                if (!RocksManifest.dropUncopiedRecords(directory, copies)) {
                    throw exception;
                }
                openHandles();
            }
            for (TableFile table : listLiveFiles().tables()) {
                if (unopenableTables.contains(table.path())
                        || (Files.notExists(table.path()) && !restorer.restoreLiveTable(table))) {
                    damagedTableConsumer.accept(table.getName());
                }
            }
        } catch (RocksDBException exception) {
            throw RocksErrors.toStartError(exception);
        }
    }

    private void openHandles() {
        List<ColumnFamilyHandle> opened = new ArrayList<>();
        try {
            RocksDB rocks = RocksDB.open(databaseOptions, directory.toString(), listStoredFamilies(), opened);
            RocksHandles created = new RocksHandles(rocks, opened.get(0), opened.get(1));
            if (opened.size() > families.size()) {
                created.setRows(opened.getLast());
            }
            handles = created;
            copies.updateManifestCopy();
        } catch (RocksDBException exception) {
            throw RocksErrors.toStartError(exception);
        }
    }

    private List<ColumnFamilyDescriptor> listStoredFamilies() throws RocksDBException {
        try (Options listOptions = new Options()) {
            // An unreadable manifest lists nothing, and then fails the opening.
            boolean hasRows = RocksDB.listColumnFamilies(listOptions, directory.toString()).stream()
                    .anyMatch(name -> Arrays.equals(name, rowFamily.getName()));
            return hasRows
                    ? Stream.concat(families.stream(), Stream.of(rowFamily)).toList()
                    : families;
        }
    }

    private synchronized void closeHandles() {
        RocksHandles closed = getHandles();
        handles = null;
        rootIterators.clear();
        copies.updateManifestCopy();
        closed.close();
        copies.close();
    }

    /** While automatic compactions are disabled, their backlog stalls no write. */
    void setAutomaticCompaction(boolean isEnabled) throws RocksDBException {
        for (ColumnFamilyHandle family : listFamilies()) {
            try {
                rocks().setOptions(
                                family,
                                MutableColumnFamilyOptions.builder()
                                        .setDisableAutoCompactions(!isEnabled)
                                        .build());
            } catch (RocksDBException exception) {
                // The option is in force although RocksDB could not save its options file, which nothing reads.
                if (!DataDisk.isOutOfSpace(exception)) {
                    throw exception;
                }
            }
        }
    }
}
