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

/**
 * Reads the sizes of the values that a batch replaces. A large batch uses several threads, because each replaced value
 * that is not cached costs a disk read. One thread calls it at a time.
 */
final class SizeReader implements AutoCloseable {
    private static final int MAX_THREAD_COUNT = 8;
    private static final int MIN_KEYS_PER_THREAD = 32;
    private static final byte[] NO_BYTES = {};

    private final RocksDB rocks;

    /** Most replicas never serve the blocks around a replaced document, so caching them costs more than it saves. */
    private final ReadOptions readOptions = new ReadOptions().setFillCache(false);

    private final ExecutorService executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("arcstore-store-lookup-", 0).daemon().factory());

    SizeReader(RocksDB rocks) {
        this.rocks = rocks;
    }

    /** Returns the length of the latest value of each key, or a negative number if it has none. */
    int[] readValueLengths(List<byte[]> keys) {
        int[] lengths = new int[keys.size()];
        int threadCount = Math.min(keys.size() / MIN_KEYS_PER_THREAD, MAX_THREAD_COUNT);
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

    private void readSlice(List<byte[]> keys, int start, int end, int[] lengths) {
        try {
            for (int index = start; index < end; index++) {
                lengths[index] = rocks.get(readOptions, keys.get(index), NO_BYTES);
            }
        } catch (RocksDBException exception) {
            throw RocksDatabase.translateException(exception);
        }
    }
}
