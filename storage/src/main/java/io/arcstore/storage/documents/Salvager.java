package io.arcstore.storage.documents;

import io.arcstore.storage.common.CallbackDispatcher;
import io.arcstore.storage.common.CorruptDataException;
import io.arcstore.storage.common.DurableFiles;
import io.arcstore.storage.common.RocksErrors;
import io.arcstore.storage.common.WorkerPool;
import io.arcstore.storage.integrity.TableFile;
import io.arcstore.storage.integrity.TableReader;
import io.arcstore.storage.space.DataDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes table files that are damaged beyond their parity out of the database, in rounds on one thread. See journal/table-salvage.md.
 *
 * <p>A round first gives each suspect table to the {@code TableRestorer}. A document table that is still damaged is
 * made redundant by a {@link TableSalvage}, linked into the directory {@code damaged}, and removed from the manifest. The
 * link is deleted once the absence of marks is durable. After a crash the table is either removed, or found damaged again.
 */
final class Salvager implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Salvager.class);
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final String RETENTION_DIRECTORY_NAME = "damaged";

    /** Stands for the table of an error that names none. */
    private static final String UNKNOWN_TABLE = "";

    private final RocksDatabase database;
    private final StoreWriter writer;
    private final CallbackDispatcher dispatcher;
    private final Path retentionDirectory;
    private final WorkerPool salvageThread;

    /** The tables of the next round, which is queued unless this is empty. Guarded by this. */
    private Set<String> suspectNames = new HashSet<>();

    Salvager(RocksDatabase database, StoreWriter writer, CallbackDispatcher dispatcher) {
        this.database = database;
        this.writer = writer;
        this.dispatcher = dispatcher;
        retentionDirectory = database.getDirectory().resolve(RETENTION_DIRECTORY_NAME);
        salvageThread = new WorkerPool("arcstore-salvage", 1, dispatcher);
    }

    /** Returns the tables that were removed from {@code database}, and are kept while it has marks. */
    static List<Path> listRemovedTables(RocksDatabase database) throws IOException {
        return DurableFiles.listFiles(database.getDirectory().resolve(RETENTION_DIRECTORY_NAME), "*.damaged");
    }

    /** Starts the salvage of the table that caused {@code exception}. Any thread may call it. */
    void reportDamage(RocksDBException exception) {
        List<String> names = RocksErrors.findTableNames(exception);
        addSuspects(names.isEmpty() ? List.of(UNKNOWN_TABLE) : names);
    }

    /** Dispatches {@code callback} once the tables that are suspect now have been salvaged. */
    void dispatchAfterSalvage(Runnable callback) {
        salvageThread.submitTask(() -> dispatcher.dispatchCallback(callback));
    }

    /** Deletes the removed tables, unless a mark remains. Any thread may call it. */
    void releaseRetainedTables() {
        salvageThread.submitTask(() -> {
            if (Files.exists(retentionDirectory)) {
                runRound(new HashSet<>());
            }
        });
    }

    /** The dispatcher must be stopped first. */
    @Override
    public void close() {
        salvageThread.close();
    }

    synchronized void addSuspects(List<String> names) {
        if (suspectNames.isEmpty() && !names.isEmpty()) {
            salvageThread.submitTask(() -> runRound(takeSuspects()));
        }
        suspectNames.addAll(names);
    }

    private synchronized Set<String> takeSuspects() {
        Set<String> names = suspectNames;
        suspectNames = new HashSet<>();
        return names;
    }

    private void runRound(Set<String> names) throws IOException, RocksDBException, InterruptedException {
        if (names.remove(UNKNOWN_TABLE)) {
            addDamagedTables(names);
            dispatcher.pauseUnlessStopped(names.isEmpty() ? RETRY_DELAY_NANOS : 0);
        }
        while (!attemptRound(names)) {
            dispatcher.checkNotStopped();
        }
    }

    /** Returns false after a lack of space, or after damage in further tables, which it adds to {@code names}. */
    private boolean attemptRound(Set<String> names) throws IOException, RocksDBException, InterruptedException {
        try {
            names.retainAll(restoreTables(names));
            if (!names.isEmpty()) {
                salvageTables(names);
            }
            finishRound();
            return true;
        } catch (IOException | RocksDBException exception) {
            int previousCount = names.size();
            if (exception instanceof RocksDBException failure && RocksErrors.isDamage(failure)) {
                names.addAll(RocksErrors.findTableNames(failure));
                addDamagedTables(names);
            } else if (!DataDisk.isOutOfSpace(exception)) {
                throw exception;
            }
            if (names.size() == previousCount) {
                LOGGER.warn("The salvage of the tables {} will be retried: {}", names, exception.getMessage());
                dispatcher.pauseUnlessStopped(RETRY_DELAY_NANOS);
            }
            return false;
        }
    }

    private void addDamagedTables(Set<String> names) throws RocksDBException {
        for (TableFile table : database.listLiveFiles().tables()) {
            dispatcher.checkNotStopped();
            if (!TableReader.isIntact(table)) {
                names.add(table.getName());
            }
        }
    }

    /** Returns the live document tables among {@code names} that cannot be restored. */
    private Set<String> restoreTables(Set<String> names) throws IOException, RocksDBException {
        Set<String> damagedNames = new TreeSet<>();
        database.rocks().disableFileDeletions();
        try {
            for (TableFile table : database.listLiveFiles().findTables(names)) {
                if (database.getRestorer().restoreLiveTable(table)) {
                    continue;
                }
                if (!table.isMetadata()) {
                    damagedNames.add(table.getName());
                } else if (!TableReader.isIntact(table)) {
                    throw new CorruptDataException("the metadata table " + table.path() + " and its copy are damaged");
                }
            }
        } finally {
            database.rocks().enableFileDeletions();
        }
        return damagedNames;
    }

    private void salvageTables(Set<String> names) throws IOException, RocksDBException {
        long startNanos = System.nanoTime();
        // A compaction could move documents out of one of the tables, and leave their tombstones in another.
        database.suspendCompactions();
        try {
            List<TableFile> tables = database.listLiveFiles().findTables(names);
            if (tables.isEmpty()) {
                return;
            }
            names.retainAll(tables.stream().map(TableFile::getName).toList());
            LOGGER.warn("Damaged file: salvaging the tables {} in {}. Check the disk.", names, database.getDirectory());
            new TableSalvage(database, writer, tables, dispatcher::checkNotStopped).makeTablesRedundant();
            retainTables(tables);
            writer.removeTables(names);
        } finally {
            if (database.isOpen() && !dispatcher.isStopped()) {
                database.resumeCompactions();
            }
        }
        LOGGER.info(
                "Salvaged the tables {} in {} ms. They stay in {} until the damaged intervals are repaired.",
                names,
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
                retentionDirectory);
    }

    private void retainTables(List<TableFile> tables) throws IOException {
        DurableFiles.createDirectories(retentionDirectory);
        for (TableFile table : tables) {
            Path link = retentionDirectory.resolve(table.getName() + ".damaged");
            if (Files.notExists(link) && Files.exists(table.path())) {
                Files.createLink(link, table.path());
            }
        }
        DurableFiles.syncPath(retentionDirectory);
    }

    /** This thread must never wait for a write stall, because the compaction that ends it may need the next round. */
    private void finishRound() throws IOException, RocksDBException {
        database.setAutomaticCompaction(false);
        try {
            deleteRetainedTables();
            writer.endSalvage();
        } finally {
            database.setAutomaticCompaction(true);
        }
    }

    private void deleteRetainedTables() throws IOException, RocksDBException {
        if (!writer.hasMarks() && Files.exists(retentionDirectory)) {
            database.flushMemtables(true);
            DurableFiles.deleteDirectory(retentionDirectory);
        }
    }
}
