package io.arcstore.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds damaged table files and takes them out of the database, in rounds on one thread. See journal/table-salvage.md.
 *
 * <p>A round first restores what {@link FileCopies} has of each suspect table. A document table that is still damaged is
 * made redundant by a {@link TableSalvage}, linked into the directory {@code damaged}, and removed from the manifest. The
 * link is deleted once the absence of marks is durable. After a crash the table is either removed, or found damaged again.
 */
final class Salvager implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Salvager.class);
    private static final int MAX_CONCURRENT_VERIFICATIONS = 8;
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Stands for the table of an error that names none. */
    private static final String UNKNOWN_TABLE = "";

    private final RocksDatabase database;
    private final StoreWriter writer;
    private final CallbackDispatcher dispatcher;
    private final Path retentionDirectory;
    private final WorkerPool salvageThread;
    private final WorkerPool verifiers;
    private final CountDownLatch closeSignal = new CountDownLatch(1);

    /** The tables of the next round, which is queued unless this is empty. Guarded by this. */
    private Set<String> suspectNames = new HashSet<>();

    Salvager(RocksDatabase database, StoreWriter writer, CallbackDispatcher dispatcher) {
        this.database = database;
        this.writer = writer;
        this.dispatcher = dispatcher;
        retentionDirectory = database.getDirectory().resolve("damaged");
        salvageThread = new WorkerPool("arcstore-salvage", 1, dispatcher);
        verifiers = new WorkerPool("arcstore-verify", MAX_CONCURRENT_VERIFICATIONS, dispatcher);
    }

    /** Starts the salvage of the table that caused {@code exception}. Any thread may call it. */
    void reportDamage(RocksDBException exception) {
        List<String> names = RocksErrors.findTableNames(exception);
        addSuspects(names.isEmpty() ? List.of(UNKNOWN_TABLE) : names);
    }

    void verifyFiles(long bytesPerSecond, IntConsumer callback) {
        verifiers.submitTask(() -> {
            int damagedCount = verifyAtRate(bytesPerSecond);
            salvageThread.submitTask(() -> dispatcher.dispatchCallback(() -> callback.accept(damagedCount)));
        });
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
        closeSignal.countDown();
        verifiers.close();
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

    private int verifyAtRate(long bytesPerSecond) throws IOException, RocksDBException, InterruptedException {
        FileCopies copies = database.getCopies();
        int damagedCount = database.updateCopies() ? 1 : 0;
        long deadlineNanos = System.nanoTime();
        for (TableFile table : database.listLiveFiles().tables()) {
            if (TableReader.isIntact(table)) {
                damagedCount += copies.deleteCopyIfDamaged(table.path()) ? 1 : 0;
            } else if (!database.listLiveFiles()
                    .findTables(Set.of(table.getName()))
                    .isEmpty()) {
                damagedCount++;
                addSuspects(List.of(table.getName()));
            }
            deadlineNanos += (long) (1e9 * (double) table.byteCount() / (double) bytesPerSecond);
            pauseUnlessClosed(deadlineNanos - System.nanoTime());
        }
        return damagedCount + (database.updateCopies() ? 1 : 0);
    }

    private void runRound(Set<String> names) throws IOException, RocksDBException, InterruptedException {
        if (names.remove(UNKNOWN_TABLE)) {
            addDamagedTables(names);
            pauseUnlessClosed(names.isEmpty() ? RETRY_DELAY_NANOS : 0);
        }
        while (!attemptRound(names)) {
            checkNotClosed();
        }
        writer.endSalvage();
    }

    /** Returns false after a lack of space, or after damage in further tables, which it adds to {@code names}. */
    private boolean attemptRound(Set<String> names) throws IOException, RocksDBException, InterruptedException {
        try {
            names.retainAll(restoreFromCopies(names));
            if (!names.isEmpty()) {
                salvageTables(names);
            }
            deleteRetainedTables();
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
                pauseUnlessClosed(RETRY_DELAY_NANOS);
            }
            return false;
        }
    }

    private void addDamagedTables(Set<String> names) throws RocksDBException {
        for (TableFile table : database.listLiveFiles().tables()) {
            checkNotClosed();
            if (!TableReader.isIntact(table)) {
                names.add(table.getName());
            }
        }
    }

    /** Returns the live document tables among {@code names} that their copies do not repair. */
    private Set<String> restoreFromCopies(Set<String> names) throws IOException, RocksDBException {
        Set<String> damagedNames = new TreeSet<>();
        database.rocks().disableFileDeletions();
        try {
            for (TableFile table : database.listLiveFiles().findTables(names)) {
                boolean isChanged = database.getCopies().restoreTable(table);
                if (table.isMetadata() && !TableReader.isIntact(table)) {
                    throw new CorruptDataException("the metadata table " + table.path() + " and its copy are damaged");
                }
                // A table that failed once and is intact without a change is on an unreliable part of the disk.
                if (!table.isMetadata() && !(isChanged && TableReader.isIntact(table))) {
                    damagedNames.add(table.getName());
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
                database.resumeCompactions();
                return;
            }
            names.retainAll(tables.stream().map(TableFile::getName).toList());
            LOGGER.warn("Damaged file: salvaging the tables {} in {}. Check the disk.", names, database.getDirectory());
            new TableSalvage(database, writer, tables, this::checkNotClosed).makeTablesRedundant();
            retainTables(tables);
            writer.removeTables(names);
        } catch (IOException | RocksDBException exception) {
            database.resumeCompactions();
            throw exception;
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

    private void deleteRetainedTables() throws IOException, RocksDBException {
        if (!writer.hasMarks() && Files.exists(retentionDirectory)) {
            database.flushMemtables(true);
            DurableFiles.deleteDirectory(retentionDirectory);
        }
    }

    private void pauseUnlessClosed(long durationNanos) throws InterruptedException {
        var _ = closeSignal.await(durationNanos, TimeUnit.NANOSECONDS);
        checkNotClosed();
    }

    private void checkNotClosed() {
        if (dispatcher.isStopped()) {
            throw new CancellationException("the document store is closing");
        }
    }
}
