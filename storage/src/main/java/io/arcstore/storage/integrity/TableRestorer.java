package io.arcstore.storage.integrity;

import io.arcstore.storage.common.RocksErrors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the bytes of damaged tables from their copies and sidecars, on the thread that met the damage, which then repeats its
 * operation. Only damage beyond that reaches the {@code Salvager}. It is thread-safe, and takes no lock of the database.
 */
public final class TableRestorer {
    private static final Logger LOGGER = LoggerFactory.getLogger(TableRestorer.class);

    /** A read can fail on bytes that it fetched before a restoration. An intact table that keeps failing is unreliable. */
    private static final int MAX_UNEXPLAINED_FAILURES = 8;

    private final Path directory;
    private final FileCopies copies;

    // Guarded by this.
    private final Map<Path, Attempt> lastAttempts = new HashMap<>();
    private Set<Path> restoredTables = new HashSet<>();

    private enum Outcome {
        ALREADY_INTACT,
        RESTORED,
        STILL_DAMAGED
    }

    private record Attempt(Outcome outcome, long endNanos, int unexplainedFailureCount) {
        boolean needsSalvage() {
            return outcome == Outcome.STILL_DAMAGED || unexplainedFailureCount >= MAX_UNEXPLAINED_FAILURES;
        }
    }

    public TableRestorer(Path directory, FileCopies copies) {
        this.directory = directory;
        this.copies = copies;
    }

    /** Restores the table that caused {@code exception}, if that is damage, and returns whether to repeat the operation. */
    public boolean restoreAfterFailure(RocksDBException exception) {
        long failureNanos = System.nanoTime();
        return RocksErrors.isDamage(exception)
                && RocksErrors.findTableNames(exception).stream()
                        .anyMatch(name -> restoreUnlessAttempted(directory.resolve(name), failureNanos));
    }

    /** Restores a table that RocksDB cannot delete meanwhile, even a missing one, and returns whether it needs no salvage. */
    public synchronized boolean restoreLiveTable(TableFile table) throws IOException {
        if (Files.notExists(table.path())) {
            Files.createFile(table.path());
        }
        return restoreTable(table.path()) && Files.size(table.path()) == table.byteCount();
    }

    /** Returns whether {@code table} needs no salvage. */
    public synchronized boolean restoreTable(Path table) {
        Outcome outcome = rewriteDamagedPages(table);
        Attempt previous = lastAttempts.get(table);
        int previousCount = previous == null ? 0 : previous.unexplainedFailureCount();
        Attempt attempt =
                new Attempt(outcome, System.nanoTime(), outcome == Outcome.ALREADY_INTACT ? previousCount + 1 : 0);
        lastAttempts.keySet().removeIf(Files::notExists);
        lastAttempts.put(table, attempt);
        if (outcome == Outcome.RESTORED) {
            restoredTables.add(table);
        }
        return !attempt.needsSalvage();
    }

    /** Returns the tables that were restored since the previous call. */
    public synchronized Set<Path> takeRestoredTables() {
        Set<Path> tables = restoredTables;
        restoredTables = new HashSet<>();
        return tables;
    }

    /** Threads that fail together share one attempt. Even an incomplete one may have restored the page that they need. */
    private synchronized boolean restoreUnlessAttempted(Path table, long failureNanos) {
        Attempt previous = lastAttempts.get(table);
        if (previous != null && previous.endNanos() - failureNanos > 0) {
            return true;
        }
        if ((previous != null && previous.needsSalvage()) || Files.notExists(table)) {
            return false;
        }
        var _ = restoreTable(table);
        return true;
    }

    /** A table that passes its own checksums is never overwritten, so the sidecar of another table cannot harm it. */
    private Outcome rewriteDamagedPages(Path table) {
        if (TableReader.passesChecksums(table)) {
            return Outcome.ALREADY_INTACT;
        }
        try {
            var _ = copies.restoreFile(table);
            ParitySidecar sidecar = copies.getSidecar(table);
            int pageCount = sidecar.exists() ? sidecar.restorePages() : 0;
            if (pageCount > 0) {
                LOGGER.warn(
                        "Damaged file: {} pages of {} were restored from parity. Check the disk.", pageCount, table);
            }
        } catch (NoSuchFileException exception) {
            LOGGER.debug("Table {} was deleted during its restoration", table, exception);
        } catch (IOException exception) {
            LOGGER.warn("Cannot restore table {}: {}", table, exception.toString());
        }
        return TableReader.passesChecksums(table) ? Outcome.RESTORED : Outcome.STILL_DAMAGED;
    }
}
