package io.arcstore.storage.integrity;

import io.arcstore.storage.common.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Second copies of the bytes whose damage would cost more than one block of documents: the manifest, the metadata tables,
 * and the tail of each document table. Each table also has a {@link ParitySidecar}. See journal/table-salvage.md.
 */
public final class FileCopies implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileCopies.class);

    private final Path databaseDirectory;
    private final Path copyDirectory;
    private final Set<Path> tablesBeingEncoded = ConcurrentHashMap.newKeySet();

    // Guarded by this.
    private @Nullable OpenManifest openManifest;
    private long copiedManifestBytes;
    private long checksummedManifestBytes;
    private boolean wasManifestRestored;

    public FileCopies(Path databaseDirectory) {
        this.databaseDirectory = databaseDirectory;
        copyDirectory = databaseDirectory.resolve("copies");
    }

    public FileCopy getCopy(Path original) {
        return new FileCopy(original, copyDirectory.resolve(original.getFileName() + ".copy"));
    }

    /** Release 0.2.0 deletes a file of this name together with its table, so a rollback keeps the erasure deadline. */
    public ParitySidecar getSidecar(Path table) {
        return new ParitySidecar(table, copyDirectory.resolve(table.getFileName() + ".copy.parity"));
    }

    /** Repairs an existing {@code manifest} from its copy, and returns whether it was damaged. */
    public synchronized boolean restoreManifest(Path manifest) throws IOException {
        return Files.exists(manifest) && getCopy(manifest).differsFromOriginal() && restoreFile(manifest);
    }

    /**
     * Rewrites the copied part of {@code file}, and returns whether that differed. It writes equal pages too, because the
     * page cache can hide damage on the disk.
     */
    synchronized boolean restoreFile(Path file) throws IOException {
        FileCopy copy = getCopy(file);
        boolean wasDifferent = copy.differsFromOriginal();
        copy.restoreOriginal();
        if (wasDifferent) {
            LOGGER.warn("Damaged file: {} was overwritten with the pages in {}. Check the disk.", file, copy.copy());
        }
        return wasDifferent;
    }

    /** Calls {@link ParitySidecar#writeSidecar} for {@code table}, and returns false after a failure. Any thread may call it. */
    public boolean writeSidecar(Path table, boolean isNew) {
        if (!tablesBeingEncoded.add(table)) {
            return true;
        }
        try {
            DurableFiles.createDirectories(copyDirectory);
            getSidecar(table).writeSidecar(isNew);
            if (Files.notExists(table)) {
                Files.deleteIfExists(getSidecar(table).path());
            }
        } catch (NoSuchFileException exception) {
            LOGGER.debug("Table {} gets no sidecar, because it was compacted", table, exception);
        } catch (IOException exception) {
            LOGGER.warn("Cannot write the parity of table {} to {}: {}", table, copyDirectory, exception.toString());
            return false;
        } finally {
            tablesBeingEncoded.remove(table);
        }
        return true;
    }

    /** Deletes the copy of an intact {@code file} if it is damaged, so that the next update replaces it. Returns whether it was. */
    public synchronized boolean deleteCopyIfDamaged(Path file) throws IOException {
        FileCopy copy = getCopy(file);
        return !copy.isCopyIntact() && Files.deleteIfExists(copy.copy());
    }

    /** Returns whether an update has restored the manifest since the last call. */
    public synchronized boolean takeManifestRestoration() {
        boolean wasRestored = wasManifestRestored;
        wasManifestRestored = false;
        return wasRestored;
    }

    /** Brings the copy of the current manifest up to date, without a call to RocksDB. Any thread may call it. */
    public synchronized void updateManifestCopy() {
        try {
            Path manifest = RocksManifest.findCurrentManifest(databaseDirectory);
            if (manifest != null && Files.exists(manifest)) {
                copyManifest(manifest);
            } else if (openManifest != null) {
                copyManifest(openManifest.getPath());
            }
        } catch (IOException exception) {
            LOGGER.warn("Cannot update the copy of the manifest in {}: {}", copyDirectory, exception.toString());
        }
    }

    @Override
    public synchronized void close() {
        try (OpenManifest _ = openManifest) {
            openManifest = null;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Copies the manifest and the new tables, and deletes the copies and sidecars of deleted files. After a failure, the next update catches up. */
    public synchronized void updateCopies(LiveFiles files) {
        try {
            deleteObsoleteCopies(files);
            copyManifest(files.manifest());
            if (files.manifestBytes() != checksummedManifestBytes) {
                ManifestChecksum.recordManifest(files.manifest(), files.manifestBytes());
                checksummedManifestBytes = files.manifestBytes();
            }
            for (TableFile table : files.tables()) {
                if (!getCopy(table.path()).exists()) {
                    copyTable(table.path(), table.isMetadata());
                }
            }
        } catch (IOException exception) {
            LOGGER.warn("Cannot update the file copies in {}: {}", copyDirectory, exception.toString());
        }
    }

    /** After a failure, {@link #updateCopies} tries again. Only one thread copies each table. */
    public void copyTable(Path table, boolean isMetadata) {
        try (TableReader reader = new TableReader(table)) {
            DurableFiles.createDirectories(copyDirectory);
            getCopy(table).writeCopy(isMetadata ? 0 : reader.getTailOffset());
        } catch (RocksDBException | NoSuchFileException exception) {
            LOGGER.debug("Table {} gets no copy, because it is damaged or was compacted", table, exception);
        } catch (IOException exception) {
            LOGGER.warn("Cannot copy table {} to {}: {}", table, copyDirectory, exception.toString());
        }
    }

    private void deleteObsoleteCopies(LiveFiles files) throws IOException {
        Set<Path> obsoleteCopies = new HashSet<>(DurableFiles.listFiles(copyDirectory, "*"));
        obsoleteCopies.remove(getCopy(files.manifest()).copy());
        files.tables()
                .forEach(table -> obsoleteCopies.remove(getCopy(table.path()).copy()));
        for (Path copy : obsoleteCopies) {
            // The table of a running flush or compaction is not live yet, and a manifest can be newer than the list.
            String name = String.valueOf(copy.getFileName()).replaceFirst("\\.copy.*", "");
            if (Files.notExists(copyDirectory.resolveSibling(name))) {
                Files.deleteIfExists(copy);
            }
        }
    }

    private void copyManifest(Path manifest) throws IOException {
        if (RocksManifest.isSuperseded(manifest)) {
            return;
        }
        if (openManifest == null || !openManifest.getPath().equals(manifest)) {
            close();
            openManifest = new OpenManifest(manifest);
            copiedManifestBytes = 0;
            checksummedManifestBytes = 0;
        }
        if (openManifest.restorePath()) {
            LOGGER.warn("Damaged file: {} was deleted, and is restored from the open file.", manifest);
            wasManifestRestored = true;
        }
        wasManifestRestored |= restoreManifest(manifest);
        FileCopy copy = getCopy(manifest);
        long manifestBytes = Files.size(manifest);
        if (manifestBytes == copiedManifestBytes && copy.isCopyIntact()) {
            return;
        }
        try {
            DurableFiles.createDirectories(copyDirectory);
            copy.writeCopy(0);
            copiedManifestBytes = manifestBytes;
        } catch (IOException exception) {
            // In the place of a lost manifest, an outdated one would make RocksDB delete the newer tables.
            Files.deleteIfExists(copy.copy());
            throw exception;
        }
    }
}
