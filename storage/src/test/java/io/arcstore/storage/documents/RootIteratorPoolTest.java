package io.arcstore.storage.documents;

import static io.arcstore.storage.documents.RootIteratorPool.SCANS_PER_CACHE_FILL;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.storage.documents.RootIteratorPool.RootIterator;
import io.arcstore.storage.encoding.KeyRange;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import org.rocksdb.Statistics;
import org.rocksdb.TickerType;

class RootIteratorPoolTest {
    private static final int SCAN_COUNT = 4 * SCANS_PER_CACHE_FILL;
    /** Gives each root a block of its own. */
    private static final int VALUE_BYTES = 8 << 10;

    private boolean isCacheFull;
    private int nextRootHash;
    private final RootIteratorPool pool = new RootIteratorPool(() -> isCacheFull);

    @Test
    void onlySampledScansFillAFullBlockCache(@TempDir Path directory) throws RocksDBException {
        try (Options options = new Options().setCreateIfMissing(true);
                Statistics statistics = new Statistics();
                RocksDB rocks = RocksDB.open(options.setStatistics(statistics), directory.toString())) {
            for (int rootHash = 0; rootHash < 3 * SCAN_COUNT; rootHash++) {
                rocks.put(createRange(rootHash).encodeStart(), new byte[VALUE_BYTES]);
            }
            rocks.compactRange();
            Snapshot snapshot = rocks.getSnapshot();
            try {
                for (boolean isFull : new boolean[] {false, true, false}) {
                    isCacheFull = isFull;
                    scanNewRoots(rocks, snapshot);
                    assertThat(statistics.getAndResetTickerCount(TickerType.BLOCK_CACHE_DATA_ADD))
                            .isEqualTo(isFull ? SCAN_COUNT / SCANS_PER_CACHE_FILL : SCAN_COUNT);
                }
            } finally {
                pool.clear();
                rocks.releaseSnapshot(snapshot);
            }
        }
    }

    private void scanNewRoots(RocksDB rocks, Snapshot snapshot) throws RocksDBException {
        for (int index = 0; index < SCAN_COUNT; index++) {
            KeyRange range = createRange(nextRootHash++);
            RootIterator iterator = pool.acquireIterator(rocks, snapshot);
            byte[] key = iterator.seekRange(range, snapshot).key();
            pool.releaseIterator(iterator, true);
            assertThat(key).isEqualTo(range.encodeStart());
        }
    }

    private static KeyRange createRange(long rootHash) {
        return new KeyRange(
                0,
                Interval.ofDocument(new Position(
                        ByteBuffer.allocate(Long.BYTES).putLong(rootHash).array())));
    }
}
