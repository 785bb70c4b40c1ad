package io.arcstore.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;

/**
 * Reads the sizes of the values that a batch replaces. A large batch uses several threads, because each replaced value
 * that is not cached costs a disk read. One thread calls it at a time.
 */
final class SizeReader implements AutoCloseable {
    /** The length of a value in a damaged block. */
    static final int UNREADABLE = Integer.MIN_VALUE;

    private static final int MAX_THREAD_COUNT = 8;
    private static final int MIN_KEYS_PER_THREAD = 128;
    /** One seek can show that a run of keys of one root is new, as appended ones are. It costs about this many lookups. */
    private static final int MIN_KEYS_PER_SEEK = 16;

    private static final byte[] NO_BYTES = {};

    private final RocksDatabase database;
    private final SizeCache cache;

    /** Most replicas never serve the blocks around a replaced document, so caching them costs more than it saves. */
    private final ReadOptions readOptions = new ReadOptions().setFillCache(false);

    private final ExecutorService executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("arcstore-store-lookup-", 0).daemon().factory());

    SizeReader(RocksDatabase database, SizeCache cache) {
        this.database = database;
        this.cache = cache;
    }

    /** Returns the cache that callers consult first. */
    SizeCache getCache() {
        return cache;
    }

    /** Returns the length of the latest value of each of the ascending keys, or a negative number if it is absent or {@link #UNREADABLE}. */
    int[] readValueLengths(List<byte[]> keys) {
        int[] lengths = new int[keys.size()];
        int threadCount =
                Math.min(keys.size() / MIN_KEYS_PER_THREAD, database.options().limitThreadCount(2, MAX_THREAD_COUNT));
        if (threadCount <= 1) {
            readSlice(keys, 0, keys.size(), lengths);
            return lengths;
        }
        List<CompletableFuture<Void>> slices = new ArrayList<>();
        for (int index = 0; index < threadCount; index++) {
            int start = keys.size() * index / threadCount;
            int end = keys.size() * (index + 1) / threadCount;
            slices.add(CompletableFuture.runAsync(() -> readSlice(keys, start, end, lengths), executor));
        }
        try {
            CompletableFuture.allOf(slices.toArray(CompletableFuture<?>[]::new)).join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
        }
        return lengths;
    }

    @Override
    public void close() {
        executor.close();
        readOptions.close();
    }

    /** Returns true if no key is stored from {@code firstKey} to {@code lastKey}, and false if one is or may be. */
    private boolean isRangeEmpty(byte[] firstKey, byte[] lastKey) throws RocksDBException {
        try (Slice end = new Slice(RecordCodec.getSuccessor(lastKey));
                ReadOptions options = new ReadOptions(readOptions)
                        .setIterateUpperBound(end)
                        .setMaxSkippableInternalKeys(MIN_KEYS_PER_SEEK);
                RocksIterator iterator = database.rocks().newIterator(options)) {
            iterator.seek(firstKey);
            iterator.status();
            return !iterator.isValid();
        } catch (RocksDBException exception) {
            if (RocksErrors.hasStatus(exception, Status.Code.Incomplete) || RocksErrors.isDamage(exception)) {
                return false;
            }
            throw exception;
        }
    }

    private int readValueLength(byte[] key) throws RocksDBException {
        try {
            return database.rocks().get(readOptions, key, NO_BYTES);
        } catch (RocksDBException exception) {
            if (database.restoreAfterFailure(exception)) {
                return readValueLength(key);
            }
            database.reportDamageOrThrow(exception);
            return UNREADABLE;
        }
    }

    private void readSlice(List<byte[]> keys, int start, int end, int[] lengths) {
        try {
            for (int index = start; index < end; ) {
                int runEnd = index + 1;
                while (runEnd < end && RecordCodec.haveSameRootPrefix(keys.get(index), keys.get(runEnd))) {
                    runEnd++;
                }
                boolean isNew =
                        runEnd - index >= MIN_KEYS_PER_SEEK && isRangeEmpty(keys.get(index), keys.get(runEnd - 1));
                for (; index < runEnd; index++) {
                    lengths[index] = isNew ? RocksDB.NOT_FOUND : readValueLength(keys.get(index));
                }
            }
        } catch (RocksDBException exception) {
            throw RocksErrors.toFatalError(exception);
        }
    }
}
