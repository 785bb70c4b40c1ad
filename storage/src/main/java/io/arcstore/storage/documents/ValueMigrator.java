package io.arcstore.storage.documents;

import io.arcstore.model.EncodedDocument;
import io.arcstore.model.Position;
import io.arcstore.protocol.DiskSpace;
import io.arcstore.storage.common.CallbackDispatcher;
import io.arcstore.storage.common.WorkerPool;
import io.arcstore.storage.encoding.RecordCodec;
import io.arcstore.storage.space.DataDisk;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;

/**
 * Rewrites values in one pass over the keys: those that were stored before the first dictionary, and those of dictionaries that
 * are being erased. A step reads and rewrites its keys under the write lock, so it undoes no write.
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
    private final SpaceReclaimer reclaimer;
    private final CallbackDispatcher dispatcher;
    private final WorkerPool thread;
    private final AtomicBoolean isStarted = new AtomicBoolean();

    private final Pass firstPass = new Pass(Set.of());

    ValueMigrator(
            RocksDatabase database,
            DataDisk disk,
            StoreWriter writer,
            UsageTable usage,
            SpaceReclaimer reclaimer,
            CallbackDispatcher dispatcher) {
        this.database = database;
        this.disk = disk;
        this.writer = writer;
        this.usage = usage;
        this.reclaimer = reclaimer;
        this.dispatcher = dispatcher;
        thread = new WorkerPool("arcstore-migrator", 1, dispatcher);
        database.scanMetadata(RecordCodec.MIGRATION_PREFIX, (_, value) -> firstPass.nextKey = value);
    }

    boolean isComplete() {
        return firstPass.nextKey.length == 0;
    }

    /** Starts the pass if the store has a dictionary. Any thread may call it, any number of times. */
    void startIfDue() {
        if (database.getDictionaries().findCompressor() != null && !isStarted.getAndSet(true)) {
            thread.submitTask(firstPass::runSteps);
        }
    }

    /** Returns when no value needs one of {@code obsoleteIds}. No new value may use them. */
    void rewriteValues(Set<Integer> obsoleteIds) throws RocksDBException, IOException, InterruptedException {
        new Pass(obsoleteIds).runSteps();
    }

    /** The dispatcher must be stopped first. */
    @Override
    public void close() {
        thread.close();
    }

    private final class Pass {
        private final Set<Integer> obsoleteIds;

        /** Empty at the end. */
        private volatile byte[] nextKey = {0};

        private long pauseNanos;
        private long lastStepSequence;

        // What was rewritten since the disk became full.
        private byte[] firstUncompactedKey = nextKey;
        private long uncompactedBytes;
        private long growthBytes;

        Pass(Set<Integer> obsoleteIds) {
            this.obsoleteIds = obsoleteIds;
        }

        private void runSteps() throws RocksDBException, IOException, InterruptedException {
            while (nextKey.length > 0) {
                pauseNanos = RETRY_NANOS;
                if (!writer.hasMarks() && tryEnsureSpace()) {
                    writer.writeInternalBatch(this::fillStep);
                }
                dispatcher.pauseUnlessStopped(pauseNanos);
            }
        }

        /**
         * Returns whether a step may run. A rewritten value takes space twice until a compaction. So on a full disk only an erasure
         * continues, one table at a time, and values that grow may not take the temporary space.
         */
        private boolean tryEnsureSpace() throws RocksDBException, IOException {
            DiskSpace space = disk.getSpace();
            long tableBytes = database.options().getTargetTableBytes();
            if (!space.isFull()) {
                growthBytes = 0;
            } else if (obsoleteIds.isEmpty() || (space.isCritical() && growthBytes >= tableBytes)) {
                return false;
            } else if (uncompactedBytes < tableBytes) {
                return true;
            } else if (!reclaimer.tryRangeCompaction(lastStepSequence, firstUncompactedKey, nextKey)) {
                return false;
            }
            firstUncompactedKey = nextKey;
            uncompactedBytes = 0;
            return true;
        }

        private void fillStep(WriteBatch batch) throws RocksDBException {
            lastStepSequence = database.rocks().getLatestSequenceNumber();
            if (writer.getDamageTable().isActive()) {
                return;
            }
            long byteCount = 0;
            long jsonBytes = 0;
            try (ReadOptions options = new ReadOptions().setTotalOrderSeek(true).setFillCache(false);
                    RocksIterator iterator = database.rocks().newIterator(options)) {
                for (iterator.seek(nextKey);
                        iterator.isValid() && Math.max(byteCount, jsonBytes) < STEP_BYTES;
                        iterator.next()) {
                    byte[] key = iterator.key();
                    byte[] value = iterator.value();
                    jsonBytes += rewriteValue(key, value, batch);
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
            // An erasure starts again after a restart: an earlier release may have used its dictionaries.
            if (obsoleteIds.isEmpty()) {
                batch.put(database.metadata(), PROGRESS_KEY, nextKey);
            }
        }

        /** Returns the size of the JSON text, which can be thousands of times that of {@code value}. */
        private int rewriteValue(byte[] key, byte[] value, WriteBatch batch) throws RocksDBException {
            Position position = new Position(RecordCodec.decodeKeySuffix(key));
            EncodedDocument stored = RecordCodec.decodeValue(position, value, value.length);
            DictionaryTable dictionaries = database.getDictionaries();
            EncodedDocument compressed = dictionaries.compressDocument(
                    obsoleteIds.contains(stored.dictionaryId())
                            ? EncodedDocument.ofPlain(dictionaries.decompressDocument(stored))
                            : stored);
            if (compressed.dictionaryId() != stored.dictionaryId()) {
                byte[] rewritten = RecordCodec.encodeValue(compressed);
                batch.put(key, rewritten);
                uncompactedBytes += key.length + rewritten.length;
                growthBytes += rewritten.length - value.length;
                usage.recordRewrite(
                        RecordCodec.decodeKeyPrefix(key),
                        position,
                        RecordCodec.computeUsage(compressed).subtract(RecordCodec.computeUsage(stored)));
            }
            return stored.jsonBytes();
        }
    }
}
