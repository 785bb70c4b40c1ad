package io.arcstore.storage.integrity;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** One version of a database: the tables that the first {@code manifestBytes} of its manifest describe. */
public record LiveFiles(Path manifest, long manifestBytes, List<TableFile> tables) {
    public static LiveFiles read(RocksDB rocks) throws RocksDBException {
        while (true) {
            RocksDB.LiveFiles before = rocks.getLiveFiles(false);
            List<TableFile> tables =
                    rocks.getLiveFilesMetaData().stream().map(TableFile::new).toList();
            RocksDB.LiveFiles after = rocks.getLiveFiles(false);
            if (before.manifestFileSize == after.manifestFileSize && before.files.equals(after.files)) {
                String manifestName = after.files.stream()
                        .filter(name -> name.contains(RocksManifest.PREFIX))
                        .findFirst()
                        .orElseThrow();
                return new LiveFiles(Path.of(rocks.getName(), manifestName), after.manifestFileSize, tables);
            }
        }
    }

    public List<TableFile> findTables(Set<String> names) {
        return tables.stream().filter(table -> names.contains(table.getName())).toList();
    }
}
