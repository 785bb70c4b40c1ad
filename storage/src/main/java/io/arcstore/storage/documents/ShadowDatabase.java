package io.arcstore.storage.documents;

import io.arcstore.storage.common.DurableFiles;
import io.arcstore.storage.integrity.LiveFiles;
import io.arcstore.storage.integrity.RocksManifest;
import io.arcstore.storage.integrity.TableFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** The flushed documents as they would be without some tables: a read-only database of hard links to the other tables. */
final class ShadowDatabase implements AutoCloseable {
    static final String DIRECTORY_NAME = "shadow";

    /** With a limit, RocksDB opens only the tables that a scan reaches. */
    private static final int MAX_OPEN_FILES = 64;

    private final Path directory;
    private final RocksDB rocks;

    /** {@code database} must not be reopened meanwhile. */
    ShadowDatabase(RocksDatabase database, Set<String> omittedNames) throws IOException, RocksDBException {
        directory = database.getDirectory().resolve(DIRECTORY_NAME);
        try (Options options = database.createTableOptions().setMaxOpenFiles(MAX_OPEN_FILES)) {
            linkFiles(database, omittedNames);
            rocks = RocksDB.openReadOnly(options, directory.toString());
        } catch (IOException | RocksDBException | RuntimeException exception) {
            DurableFiles.deleteDirectory(directory);
            throw exception;
        }
    }

    RocksIterator openIterator(ReadOptions readOptions) {
        return rocks.newIterator(readOptions);
    }

    @Override
    public void close() throws IOException {
        rocks.close();
        DurableFiles.deleteDirectory(directory);
    }

    private void linkFiles(RocksDatabase database, Set<String> omittedNames) throws IOException, RocksDBException {
        DurableFiles.createDirectories(directory);
        database.rocks().disableFileDeletions();
        try {
            LiveFiles files = database.listLiveFiles();
            for (TableFile table : files.tables()) {
                // A scan that needs a missing table reports it as damaged.
                if (!table.isMetadata() && Files.exists(table.path())) {
                    Files.createLink(directory.resolve(table.getName()), table.path());
                }
            }
            var _ = database.getCopies().restoreManifest(files.manifest());
            Path manifest = directory.resolve(files.manifest().getFileName());
            RocksManifest.writeWithoutTables(files, files.findTables(omittedNames), manifest);
            RocksManifest.writePointer(manifest);
        } finally {
            database.rocks().enableFileDeletions();
        }
    }
}
