package io.arcstore.storage.documents;

import io.arcstore.storage.encoding.KeyRange;
import io.arcstore.storage.encoding.RecordCodec;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.DirectSlice;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Snapshot;

/**
 * Reusable iterators for forward scans inside one root. An iterator keeps the memtables and table files that it has seen, so
 * {@link #clear} follows each change of those. Callers hold the access lock of the database. It is thread-safe.
 */
final class RootIteratorPool {
    /** A whole block: a root that continues in the next block then costs no second disk read. */
    private static final int READAHEAD_BYTES = 9 << 10;

    /**
     * One scan in this many fills a full block cache. The node caches the root itself, so its data blocks would only evict indexes
     * and filters. Some scans must fill, because RocksDB applies the option to those too. See journal/cpu-by-cause.md.
     */
    static final int SCANS_PER_CACHE_FILL = 16;

    private final BooleanSupplier isBlockCacheFull;

    // Guarded by this.
    private final Deque<RootIterator> idleFillingIterators = new ArrayDeque<>();
    private final Deque<RootIterator> idleBypassingIterators = new ArrayDeque<>();
    private long generation;
    private long scanCount;
    private boolean isCacheBypassed;

    RootIteratorPool(BooleanSupplier isBlockCacheFull) {
        this.isBlockCacheFull = isBlockCacheFull;
    }

    static final class RootIterator {
        private final long generation;
        private final boolean fillsCache;
        private final ByteBuffer upperBoundBytes = ByteBuffer.allocateDirect(RecordCodec.ROOT_PREFIX_BYTES);
        private final DirectSlice upperBound = new DirectSlice(upperBoundBytes, RecordCodec.ROOT_PREFIX_BYTES);

        private final ReadOptions options = new ReadOptions()
                .setReadaheadSize(READAHEAD_BYTES)
                .setMaxSkippableInternalKeys(RocksCursor.MAX_UNREPORTED_TOMBSTONES)
                .setIterateUpperBound(upperBound);

        private final RocksIterator iterator;
        private Snapshot snapshot;

        private RootIterator(RocksDB rocks, Snapshot snapshot, long generation, boolean fillsCache) {
            this.fillsCache = fillsCache;
            this.generation = generation;
            this.snapshot = snapshot;
            iterator = rocks.newIterator(options.setFillCache(fillsCache).setSnapshot(snapshot));
        }

        /** Returns the iterator at the start of {@code range}. It ends with that root hash, which is not the highest. */
        RocksIterator seekRange(KeyRange range, Snapshot newSnapshot) throws RocksDBException {
            upperBoundBytes
                    .put(0, (byte) range.keyPrefix())
                    .putLong(1, range.interval().start().getRootHash() + 1);
            if (!newSnapshot.equals(snapshot)) {
                snapshot = newSnapshot;
                iterator.refresh(newSnapshot);
            }
            iterator.seek(range.encodeStart());
            return iterator;
        }

        private void close() {
            iterator.close();
            options.close();
            upperBound.close();
        }
    }

    RootIterator acquireIterator(RocksDB rocks, Snapshot snapshot) {
        long currentGeneration;
        boolean fillsCache;
        synchronized (this) {
            boolean isSampled = scanCount++ % SCANS_PER_CACHE_FILL == 0;
            if (isSampled) {
                isCacheBypassed = isBlockCacheFull.getAsBoolean();
            }
            fillsCache = isSampled || !isCacheBypassed;
            RootIterator idle = getIdleIterators(fillsCache).pollLast();
            if (idle != null) {
                return idle;
            }
            currentGeneration = generation;
        }
        return new RootIterator(rocks, snapshot, currentGeneration, fillsCache);
    }

    /** @param isReusable false if the iterator has failed, or may hold a large block */
    void releaseIterator(RootIterator iterator, boolean isReusable) {
        synchronized (this) {
            if (isReusable && iterator.generation == generation) {
                getIdleIterators(iterator.fillsCache).addLast(iterator);
                return;
            }
        }
        iterator.close();
    }

    /** Closes the idle iterators now, and the others when they are released. */
    void clear() {
        for (RootIterator iterator = retireIterator(); iterator != null; iterator = retireIterator()) {
            iterator.close();
        }
    }

    private synchronized @Nullable RootIterator retireIterator() {
        generation++;
        return getIdleIterators(!idleFillingIterators.isEmpty()).pollLast();
    }

    private Deque<RootIterator> getIdleIterators(boolean fillsCache) {
        return fillsCache ? idleFillingIterators : idleBypassingIterators;
    }
}
