package io.arcstore.storage.documents;

import io.arcstore.storage.common.RocksErrors;
import io.arcstore.storage.integrity.TableReader;
import io.arcstore.storage.space.DataDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;

/** Adds a file of an import to a column family. The file stays, so that a restart can repeat that. */
record TableIngester(RocksDatabase database, DataDisk disk, ColumnFamilyHandle family) {
    private static final int MAX_BATCH_BYTES = 1 << 20;

    /** Returns false if the file is damaged or missing, which leaves any part of its content in the database. */
    boolean ingestTable(Path file) throws IOException, RocksDBException {
        if (Files.notExists(file)) {
            return false;
        }
        // RocksDB removes the name that it ingests.
        Path link = file.resolveSibling("link-" + file.getFileName());
        Files.deleteIfExists(link);
        disk.runWithSpace(() -> Files.createLink(link, file));
        try {
            return disk.retryWhileFull(() -> ingestLink(link, /* hasFlushed= */ false));
        } finally {
            Files.deleteIfExists(link);
        }
    }

    /**
     * RocksDB must not flush the memtables that the table overlaps. It would hold its write queue until that flush succeeds, and so
     * block the request that repeats it after a failure on a full disk.
     */
    private boolean ingestLink(Path link, boolean hasFlushed) throws RocksDBException {
        try (IngestExternalFileOptions options = new IngestExternalFileOptions()) {
            options.setMoveFiles(true).setAllowBlockingFlush(false);
            database.rocks().ingestExternalFile(family, List.of(link.toString()), options);
            return true;
        } catch (RocksDBException exception) {
            if (database.restoreAfterFailure(exception)) {
                return ingestLink(link, hasFlushed);
            }
            if (!requiresFlush(exception)) {
                database.reportDamageOrThrow(exception);
            } else if (!hasFlushed) {
                database.flushMemtables(/* isBlocking= */ true);
                return ingestLink(link, /* hasFlushed= */ true);
            }
        }
        try {
            copyIntoMemtable(link);
            return true;
        } catch (RocksDBException exception) {
            RocksErrors.throwUnlessDamage(exception);
            return false;
        }
    }

    private static boolean requiresFlush(RocksDBException exception) {
        return RocksErrors.hasStatus(exception, Status.Code.TryAgain)
                || (RocksErrors.hasStatus(exception, Status.Code.InvalidArgument)
                        && String.valueOf(exception.getMessage()).contains("requires flush"));
    }

    /** Unlike an ingestion, this reads no table of the database. */
    private void copyIntoMemtable(Path file) throws RocksDBException {
        try (TableReader reader = new TableReader(file);
                ReadOptions readOptions = new ReadOptions();
                SstFileReaderIterator iterator = reader.openIterator(readOptions.setTotalOrderSeek(true));
                WriteBatch batch = new WriteBatch()) {
            for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
                batch.put(family, iterator.key(), iterator.value());
                if (batch.getDataSize() >= MAX_BATCH_BYTES) {
                    database.writeBatch(batch);
                    batch.clear();
                }
            }
            iterator.status();
            database.writeBatch(batch);
        }
    }
}
