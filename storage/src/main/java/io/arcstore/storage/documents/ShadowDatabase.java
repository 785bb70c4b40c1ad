package io.arcstore.storage.documents;

import io.arcstore.storage.common.DurableFiles;
import io.arcstore.storage.encoding.RecordCodec;
import io.arcstore.storage.integrity.LiveFiles;
import io.arcstore.storage.integrity.RocksManifest;
import io.arcstore.storage.integrity.TableFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** The flushed documents and rows as they would be without some tables: a read-only database of hard links to the other tables. */
final class ShadowDatabase implements AutoCloseable {
    static final String DIRECTORY_NAME = "shadow";

    /** With a limit, RocksDB opens only the tables that a scan reaches. */
    private static final int MAX_OPEN_FILES = 64;

    private final Path directory;
    private final DBOptions options;
    private final List<ColumnFamilyHandle> families = new ArrayList<>();
    private final RocksDB rocks;

    /** {@code database} must not be reopened meanwhile. */
    ShadowDatabase(RocksDatabase database, Set<String> omittedNames) throws IOException, RocksDBException {
        directory = database.getDirectory().resolve(DIRECTORY_NAME);
        try (Options tableOptions = database.createTableOptions()) {
            options = new DBOptions(tableOptions).setMaxOpenFiles(MAX_OPEN_FILES);
        }
        List<ColumnFamilyDescriptor> descriptors = database.listDataFamilies();
        try {
            linkFiles(database, omittedNames);
            rocks = RocksDB.openReadOnly(options, directory.toString(), descriptors, families);
        } catch (IOException | RocksDBException | RuntimeException exception) {
            options.close();
            DurableFiles.deleteDirectory(directory);
            throw exception;
        }
    }

    /** Opens an iterator of the column family of {@code key}. */
    RocksIterator openIterator(byte[] key, ReadOptions readOptions) {
        return rocks.newIterator(families.get(RecordCodec.isRowKey(key) ? 1 : 0), readOptions);
    }

    @Override
    public void close() throws IOException {
        rocks.close();
        options.close();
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
            RocksManifest.writeWithoutTables(files, database.groupByFamilyId(files.findTables(omittedNames)), manifest);
            RocksManifest.writePointer(manifest);
        } finally {
            database.rocks().enableFileDeletions();
        }
    }
}
