package io.arcstore.storage.documents;

import io.arcstore.model.Position;
import io.arcstore.storage.common.RocksErrors;
import io.arcstore.storage.encoding.RecordCodec;
import io.arcstore.storage.encoding.StoredUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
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
    private static final int MAX_THREAD_COUNT = 8;
    private static final int MIN_KEYS_PER_THREAD = 128;
    /** One seek can show that a run of keys of one root is new, as appended ones are. It costs about this many lookups. */
    private static final int MIN_KEYS_PER_SEEK = 16;

    private final RocksDatabase database;

    /** They fill the block cache. Otherwise each lookup would read the whole filter of a table that is not in it. */
    private final ReadOptions readOptions = new ReadOptions();

    private final ExecutorService executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("arcstore-store-lookup-", 0).daemon().factory());

    SizeReader(RocksDatabase database) {
        this.database = database;
    }

    /** Returns the usage of the latest value of each of the ascending keys: zero if it is absent, and null if it is unreadable. */
    @Nullable
    StoredUsage[] readUsages(List<byte[]> keys) {
        @Nullable StoredUsage[] usages = new StoredUsage[keys.size()];
        int threadCount =
                Math.min(keys.size() / MIN_KEYS_PER_THREAD, database.options().limitThreadCount(2, MAX_THREAD_COUNT));
        if (threadCount <= 1) {
            readSlice(keys, 0, keys.size(), usages);
            return usages;
        }
        List<CompletableFuture<Void>> slices = new ArrayList<>();
        for (int index = 0; index < threadCount; index++) {
            int start = keys.size() * index / threadCount;
            int end = keys.size() * (index + 1) / threadCount;
            slices.add(CompletableFuture.runAsync(() -> readSlice(keys, start, end, usages), executor));
        }
        try {
            CompletableFuture.allOf(slices.toArray(CompletableFuture<?>[]::new)).join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
        }
        return usages;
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

    private @Nullable StoredUsage readUsage(byte[] key) throws RocksDBException {
        try {
            byte[] header = new byte[RecordCodec.MAX_HEADER_BYTES];
            int length = database.rocks().get(readOptions, key, header);
            return length == RocksDB.NOT_FOUND
                    ? StoredUsage.ZERO
                    : RecordCodec.decodeUsage(new Position(RecordCodec.decodeKeySuffix(key)), header, length);
        } catch (RocksDBException exception) {
            if (database.restoreAfterFailure(exception)) {
                return readUsage(key);
            }
            database.reportDamageOrThrow(exception);
            return null;
        }
    }

    private void readSlice(List<byte[]> keys, int start, int end, @Nullable StoredUsage[] usages) {
        try {
            for (int index = start; index < end; ) {
                int runEnd = index + 1;
                while (runEnd < end && RecordCodec.haveSameRootPrefix(keys.get(index), keys.get(runEnd))) {
                    runEnd++;
                }
                boolean isNew =
                        runEnd - index >= MIN_KEYS_PER_SEEK && isRangeEmpty(keys.get(index), keys.get(runEnd - 1));
                for (; index < runEnd; index++) {
                    usages[index] = isNew ? StoredUsage.ZERO : readUsage(keys.get(index));
                }
            }
        } catch (RocksDBException exception) {
            throw RocksErrors.toFatalError(exception);
        }
    }
}
