package io.arcstore.storage.documents;

import io.arcstore.storage.common.CallbackDispatcher;
import io.arcstore.storage.common.WorkerPool;
import io.arcstore.storage.integrity.FileCopies;
import io.arcstore.storage.integrity.ParitySidecar;
import io.arcstore.storage.integrity.ReadPacer;
import io.arcstore.storage.integrity.TableFile;
import io.arcstore.storage.integrity.TableReader;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads tables, copies and sidecars in the background, and replaces whichever is damaged or missing from the others. */
final class FileVerifier implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileVerifier.class);
    private static final int MAX_CONCURRENT_VERIFICATIONS = 8;

    /** After an upgrade every table lacks its sidecar, and requests need the disk too. */
    private static final long BACKFILL_BYTES_PER_SECOND = 64 << 20;

    private final RocksDatabase database;
    private final FileCopies copies;
    private final Salvager salvager;
    private final CallbackDispatcher dispatcher;
    private final WorkerPool verifiers;
    private final WorkerPool backfiller;
    private final AtomicBoolean isBackfillQueued = new AtomicBoolean();

    FileVerifier(RocksDatabase database, Salvager salvager, CallbackDispatcher dispatcher) {
        this.database = database;
        this.salvager = salvager;
        this.dispatcher = dispatcher;
        copies = database.getCopies();
        verifiers = new WorkerPool("arcstore-verify", MAX_CONCURRENT_VERIFICATIONS, dispatcher);
        backfiller = new WorkerPool("arcstore-parity", 1, dispatcher);
    }

    /** The count includes the tables that other operations have restored since the last verification. */
    void verifyFiles(long bytesPerSecond, IntConsumer callback) {
        verifiers.submitTask(() -> {
            int damagedCount = verifyAtRate(bytesPerSecond);
            salvager.dispatchAfterSalvage(() -> callback.accept(damagedCount));
        });
    }

    /** Protects ingested tables, those of an earlier release, and those created on a full disk. Any thread may call it. */
    void writeMissingSidecars() {
        if (!isBackfillQueued.getAndSet(true)) {
            backfiller.submitTask(() -> {
                isBackfillQueued.set(false);
                ReadPacer pacer = new ReadPacer(BACKFILL_BYTES_PER_SECOND, dispatcher);
                for (TableFile table : database.listLiveFiles().tables()) {
                    if (!copies.getSidecar(table.path()).exists()) {
                        if (TableReader.isIntact(table) && !copies.writeSidecar(table.path(), /* isNew= */ false)) {
                            return;
                        }
                        pacer.recordRead(table.byteCount());
                    }
                }
            });
        }
    }

    /** The dispatcher must be stopped first. */
    @Override
    public void close() {
        verifiers.close();
        backfiller.close();
    }

    private int verifyAtRate(long bytesPerSecond) throws IOException, RocksDBException, InterruptedException {
        database.updateCopies();
        int damagedCount = 0;
        Set<Path> damagedTables = new HashSet<>();
        ReadPacer pacer = new ReadPacer(bytesPerSecond, dispatcher);
        for (TableFile table : database.listLiveFiles().tables()) {
            if (isIntact(table, pacer)
                    || (database.getRestorer().restoreTable(table.path()) && TableReader.isIntact(table))) {
                damagedCount += copies.deleteCopyIfDamaged(table.path()) ? 1 : 0;
                damagedCount += rebuildSidecarIfDamaged(table.path()) ? 1 : 0;
            } else if (!database.listLiveFiles()
                    .findTables(Set.of(table.getName()))
                    .isEmpty()) {
                damagedTables.add(table.path());
                salvager.addSuspects(List.of(table.getName()));
            }
        }
        damagedTables.addAll(database.getRestorer().takeRestoredTables());
        database.updateCopies();
        return damagedCount + damagedTables.size() + (copies.takeManifestRestoration() ? 1 : 0);
    }

    /** Returns whether the sidecar of the intact {@code table} was damaged. A missing one is written too. */
    private boolean rebuildSidecarIfDamaged(Path table) throws IOException {
        ParitySidecar sidecar = copies.getSidecar(table);
        try {
            if (sidecar.isIntact()) {
                return false;
            }
        } catch (NoSuchFileException _) {
            var _ = copies.writeSidecar(table, /* isNew= */ false);
            return false;
        }
        LOGGER.warn("Damaged file: {} is computed again from its table. Check the disk.", sidecar.path());
        var _ = copies.writeSidecar(table, /* isNew= */ false);
        return true;
    }

    /** RocksDB verifies a file in one burst, so it decides only where the checksums of the sidecar do not confirm the table. */
    private boolean isIntact(TableFile table, ReadPacer pacer)
            throws IOException, RocksDBException, InterruptedException {
        if (copies.getSidecar(table.path()).matchesTable(table.byteCount(), pacer)) {
            return true;
        }
        pacer.recordRead(table.path().toFile().length());
        return TableReader.isIntact(table);
    }
}
