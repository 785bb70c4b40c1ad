package io.arcstore.storage.documents;

import io.arcstore.storage.encoding.KeyRange;
import io.arcstore.storage.encoding.RecordCodec;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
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

    // Guarded by this.
    private final Deque<RootIterator> idleIterators = new ArrayDeque<>();
    private long generation;

    static final class RootIterator {
        private final long generation;
        private final ByteBuffer upperBoundBytes = ByteBuffer.allocateDirect(RecordCodec.ROOT_PREFIX_BYTES);
        private final DirectSlice upperBound = new DirectSlice(upperBoundBytes, RecordCodec.ROOT_PREFIX_BYTES);

        /** They fill the block cache. Otherwise each seek would read the whole index of a table that is not in it. */
        private final ReadOptions options = new ReadOptions()
                .setReadaheadSize(READAHEAD_BYTES)
                .setMaxSkippableInternalKeys(RocksCursor.MAX_UNREPORTED_TOMBSTONES)
                .setIterateUpperBound(upperBound);

        private final RocksIterator iterator;
        private Snapshot snapshot;

        private RootIterator(RocksDB rocks, Snapshot snapshot, long generation) {
            this.generation = generation;
            this.snapshot = snapshot;
            iterator = rocks.newIterator(options.setSnapshot(snapshot));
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
        synchronized (this) {
            if (!idleIterators.isEmpty()) {
                return idleIterators.removeLast();
            }
            currentGeneration = generation;
        }
        return new RootIterator(rocks, snapshot, currentGeneration);
    }

    /** @param isReusable false if the iterator has failed, or may hold a large block */
    void releaseIterator(RootIterator iterator, boolean isReusable) {
        synchronized (this) {
            if (isReusable && iterator.generation == generation) {
                idleIterators.addLast(iterator);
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
        return idleIterators.pollLast();
    }
}
