package io.arcstore.storage.documents;

import io.arcstore.model.EncodedDocument;
import io.arcstore.model.Position;
import io.arcstore.storage.common.CallbackDispatcher;
import io.arcstore.storage.common.WorkerPool;
import io.arcstore.storage.encoding.RecordCodec;
import io.arcstore.storage.space.DataDisk;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;

/**
 * Compresses the values that were stored before the first dictionary, in one pass over the keys. A step reads and rewrites
 * its keys under the write lock, so it undoes no write, and stores its progress in the same batch.
 */
final class ValueMigrator implements AutoCloseable {
    private static final long BYTES_PER_SECOND = 16 << 20;
    private static final int STEP_BYTES = 256 << 10;
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final byte[] PROGRESS_KEY = {RecordCodec.MIGRATION_PREFIX};

    private final RocksDatabase database;
    private final DataDisk disk;
    private final StoreWriter writer;
    private final UsageTable usage;
    private final CallbackDispatcher dispatcher;
    private final WorkerPool thread;
    private final AtomicBoolean isStarted = new AtomicBoolean();

    /** Empty at the end. */
    private volatile byte[] nextKey = {0};

    private long pauseNanos;

    ValueMigrator(
            RocksDatabase database,
            DataDisk disk,
            StoreWriter writer,
            UsageTable usage,
            CallbackDispatcher dispatcher) {
        this.database = database;
        this.disk = disk;
        this.writer = writer;
        this.usage = usage;
        this.dispatcher = dispatcher;
        thread = new WorkerPool("arcstore-migrator", 1, dispatcher);
        database.scanMetadata(RecordCodec.MIGRATION_PREFIX, (_, value) -> nextKey = value);
    }

    boolean isComplete() {
        return nextKey.length == 0;
    }

    /** Starts the pass if the store has a dictionary. Any thread may call it, any number of times. */
    void startIfDue() {
        if (database.getDictionaries().findCompressor() != null && !isStarted.getAndSet(true)) {
            thread.submitTask(this::runSteps);
        }
    }

    /** The dispatcher must be stopped first. */
    @Override
    public void close() {
        thread.close();
    }

    private void runSteps() throws RocksDBException, InterruptedException {
        while (!isComplete() && !dispatcher.isStopped()) {
            pauseNanos = RETRY_NANOS;
            // Until a compaction, a rewritten value takes space twice.
            if (!disk.getSpace().isFull() && !writer.hasMarks()) {
                writer.writeInternalBatch(this::fillStep);
            }
            dispatcher.pauseUnlessStopped(pauseNanos);
        }
    }

    private void fillStep(WriteBatch batch) throws RocksDBException {
        if (writer.getDamageTable().isActive()) {
            return;
        }
        long byteCount = 0;
        try (ReadOptions options = new ReadOptions().setTotalOrderSeek(true).setFillCache(false);
                RocksIterator iterator = database.rocks().newIterator(options)) {
            for (iterator.seek(nextKey); iterator.isValid() && byteCount < STEP_BYTES; iterator.next()) {
                byte[] key = iterator.key();
                byte[] value = iterator.value();
                rewriteValue(key, value, batch);
                byteCount += key.length + value.length;
                nextKey = RecordCodec.getSuccessor(key);
            }
            iterator.status();
            nextKey = iterator.isValid() ? nextKey : new byte[0];
            pauseNanos = TimeUnit.SECONDS.toNanos(byteCount) / BYTES_PER_SECOND;
        } catch (RocksDBException exception) {
            if (!database.restoreAfterFailure(exception)) {
                database.reportDamageOrThrow(exception);
            }
        }
        batch.put(database.metadata(), PROGRESS_KEY, nextKey);
    }

    private void rewriteValue(byte[] key, byte[] value, WriteBatch batch) throws RocksDBException {
        Position position = new Position(RecordCodec.decodeKeySuffix(key));
        EncodedDocument stored = RecordCodec.decodeValue(position, value, value.length);
        EncodedDocument compressed = database.getDictionaries().compressDocument(stored);
        if (compressed.dictionaryId() != stored.dictionaryId()) {
            batch.put(key, RecordCodec.encodeValue(compressed));
            usage.recordRewrite(
                    RecordCodec.decodeKeyPrefix(key),
                    position,
                    RecordCodec.computeUsage(compressed).subtract(RecordCodec.computeUsage(stored)));
        }
    }
}
