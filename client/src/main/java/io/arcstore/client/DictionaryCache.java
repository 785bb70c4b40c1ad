package io.arcstore.client;

import io.arcstore.model.compression.Decompressor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The dictionaries of nodes that the connections of this process share. They are only in memory, and each is freed when its last
 * connection has closed or has learned of its replacement. It is thread-safe.
 */
final class DictionaryCache {
    /** A dictionary has at most 512 KiB, outside the heap. They take at most 256 MiB, and an eighth of the size of the heap. */
    static final DictionaryCache SHARED =
            new DictionaryCache((int) Math.min(512, Runtime.getRuntime().maxMemory() / 8 / (512 << 10)));

    private final int maxEntryCount;
    private final Map<Key, Entry> entries = new HashMap<>();
    private @Nullable CompletableFuture<Boolean> libraryLoad;

    /** The address keeps one cluster from supplying the dictionary of another. */
    private record Key(String address, long hash) {}

    /** One dictionary, which may still have to be read. The lock of the cache guards it. */
    static final class Entry {
        private final Key key;
        private int referenceCount;
        private boolean isBeingRead;
        private @Nullable Decompressor decompressor;

        private Entry(Key key) {
            this.key = key;
        }

        long getHash() {
            return key.hash();
        }
    }

    DictionaryCache(int maxEntryCount) {
        this.maxEntryCount = maxEntryCount;
    }

    /** Returns whether Zstandard is loaded. The first call starts that on another thread, since it unpacks a file. */
    synchronized boolean isLibraryLoaded() {
        if (libraryLoad == null) {
            libraryLoad = CompletableFuture.supplyAsync(DictionaryCache::tryLoadLibrary, task -> {
                Thread thread = new Thread(task, "arcstore-zstd-loader");
                thread.setDaemon(true);
                thread.start();
            });
        }
        return libraryLoad.getNow(false);
    }

    /** Returns whether another connection uses all dictionaries with {@code hashes}. */
    synchronized boolean containsAll(String address, List<Long> hashes) {
        return hashes.stream().allMatch(hash -> entries.containsKey(new Key(address, hash)));
    }

    /** Returns a referenced entry for each of {@code hashes}, or none if they do not all fit. */
    synchronized List<Entry> acquireEntries(String address, List<Long> hashes) {
        List<Key> keys = hashes.stream().map(hash -> new Key(address, hash)).toList();
        if (entries.size()
                        + keys.stream().filter(key -> !entries.containsKey(key)).count()
                > maxEntryCount) {
            return List.of();
        }
        List<Entry> acquired = keys.stream()
                .map(key -> entries.computeIfAbsent(key, Entry::new))
                .toList();
        acquired.forEach(entry -> entry.referenceCount++);
        return acquired;
    }

    synchronized void releaseEntries(List<Entry> released) {
        for (Entry entry : released) {
            if (--entry.referenceCount == 0) {
                entries.remove(entry.key);
                if (entry.decompressor != null) {
                    entry.decompressor.close();
                }
            }
        }
    }

    synchronized @Nullable Decompressor findDecompressor(Entry entry) {
        return entry.decompressor;
    }

    /** Returns whether the caller is to read the dictionary, and then to call {@link #finishReading}. */
    synchronized boolean tryStartReading(Entry entry) {
        boolean isStarted = entry.decompressor == null && !entry.isBeingRead;
        entry.isBeingRead |= isStarted;
        return isStarted;
    }

    /** {@code decompressor} is null after a failure, which lets any connection start again. */
    synchronized void finishReading(Entry entry, @Nullable Decompressor decompressor) {
        entry.isBeingRead = false;
        entry.decompressor = decompressor;
    }

    synchronized int getEntryCount() {
        return entries.size();
    }

    private static boolean tryLoadLibrary() {
        try {
            Decompressor.loadLibrary();
            return true;
        } catch (LinkageError | RuntimeException failure) {
            LoggerFactory.getLogger(DictionaryCache.class)
                    .info("Replies stay uncompressed, because zstd-jni cannot be loaded: {}", failure.toString());
            return false;
        }
    }
}
