package io.arcstore.storage.integrity;

import io.arcstore.storage.common.DurableFiles;
import io.arcstore.storage.common.RocksErrors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/** Reads one table file by itself, without the database and its block cache. */
public final class TableReader implements AutoCloseable {
    private final Options options;
    private final SstFileReader reader;

    /** Opens the file, which verifies its footer, its properties and its index. */
    public TableReader(Path file) throws RocksDBException {
        this(file, false);
    }

    private TableReader(Path file, boolean isDirect) throws RocksDBException {
        options = new Options()
                .setUseDirectReads(isDirect)
                .setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true));
        reader = new SstFileReader(options);
        try {
            reader.open(file.toString());
        } catch (RocksDBException exception) {
            close();
            throw exception;
        }
    }

    /**
     * Restores the tables in {@code directory} that damage keeps from opening, and returns those that stay damaged. It throws for
     * any other cause, such as a denied access or a newer format, which RocksDB would ignore until a read needs the file.
     */
    public static Set<Path> restoreUnopenableTables(Path directory, FileCopies copies, TableRestorer restorer)
            throws IOException, RocksDBException {
        Set<Path> damagedFiles = new HashSet<>();
        for (Path file : DurableFiles.listFiles(directory, "*" + TableFile.SUFFIX)) {
            try {
                new TableReader(file).close();
            } catch (RocksDBException exception) {
                boolean isDamaged = RocksErrors.isNewerFormat(exception)
                        ? copies.getCopy(file).differsFromOriginal()
                        : RocksErrors.isDamage(exception);
                if (!restorer.restoreTable(file)) {
                    if (!isDamaged) {
                        throw exception;
                    }
                    damagedFiles.add(file);
                }
            }
        }
        return damagedFiles;
    }

    public static boolean isIntact(TableFile file) throws RocksDBException {
        return file.path().toFile().length() == file.byteCount() && hasIntactBlocks(file.path());
    }

    static boolean passesChecksums(Path table) {
        try {
            return hasIntactBlocks(table);
        } catch (RocksDBException _) {
            // A flipped bit in the footer can look like a newer format.
            return false;
        }
    }

    /** Returns whether the disk has every block of {@code file}. Direct reads neither trust nor displace the page cache. */
    static boolean hasIntactBlocks(Path file) throws RocksDBException {
        try {
            return verifyBlocks(file, true);
        } catch (RocksDBException _) {
            // Some file systems refuse O_DIRECT. Any other cause recurs.
            return verifyBlocks(file, false);
        }
    }

    private static boolean verifyBlocks(Path file, boolean isDirect) throws RocksDBException {
        try (TableReader table = new TableReader(file, isDirect)) {
            table.reader.verifyChecksum();
            return true;
        } catch (RocksDBException exception) {
            if (RocksErrors.isDamage(exception) || Files.notExists(file)) {
                return false;
            }
            throw exception;
        }
    }

    /** Returns the end of the data blocks. The filter, the index, the range tombstones, the properties and the footer follow. */
    long getTailOffset() throws RocksDBException {
        return reader.getTableProperties().getDataSize();
    }

    public SstFileReaderIterator openIterator(ReadOptions readOptions) {
        return reader.newIterator(readOptions);
    }

    @Override
    public void close() {
        reader.close();
        options.close();
    }
}
