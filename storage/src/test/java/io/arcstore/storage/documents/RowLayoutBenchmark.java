package io.arcstore.storage.documents;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.Stripe;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.RowKey;
import io.arcstore.storage.ProcessCounters;
import io.arcstore.storage.encoding.RecordCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Compares hidden rows in a column family of their own with rows under a key prefix of the documents, on a bare RocksDB with the
 * options of a node. Arguments: an empty directory, {@code none}, {@code prefix} or {@code family}, and whether to write change rows.
 * See journal/hidden-rows.md.
 */
final class RowLayoutBenchmark {
    private static final int ROOT_COUNT = 200_000;
    private static final int DOCUMENTS_PER_ROOT = 12;
    private static final int CHECKOUT_COUNT = 1_500_000;
    private static final int CHECKOUTS_PER_SECOND = 25_000;
    /** Stands for intents, which were rows in the first design. */
    private static final KeyFamily SHORT_LIVED_FAMILY = KeyFamily.LOCAL_INDEX;

    private static final int CHECKOUTS_PER_BATCH = 2500;
    private static final int LIVE_KEY_COUNT = 500_000;
    private static final int ROW_KEY_PREFIX = Stripe.MAX_COUNT + 1;

    private final RocksDB rocks;
    private final ColumnFamilyHandle rows;
    private final WriteOptions writeOptions;
    private final SplittableRandom random = new SplittableRandom(1);
    private volatile boolean isLoadRunning = true;

    private RowLayoutBenchmark(RocksDB rocks, ColumnFamilyHandle rows, WriteOptions writeOptions) {
        this.rocks = rocks;
        this.rows = rows;
        this.writeOptions = writeOptions;
    }

    public static void main(String[] arguments) throws Exception {
        RocksDB.loadLibrary();
        List<ColumnFamilyHandle> handles = new ArrayList<>();
        try (RocksOptions options = new RocksOptions(256 << 20, 100L << 30);
                RocksDB rocks = RocksDB.open(
                        options.createDatabaseOptions(true),
                        arguments[0],
                        List.of(
                                new ColumnFamilyDescriptor(
                                        RocksDB.DEFAULT_COLUMN_FAMILY, options.createDocumentOptions()),
                                new ColumnFamilyDescriptor("rows".getBytes(UTF_8), options.createRowOptions())),
                        handles)) {
            ColumnFamilyHandle rows = handles.get(arguments[1].equals("family") ? 1 : 0);
            new RowLayoutBenchmark(rocks, rows, options.createWriteOptions())
                    .measureLoad(!arguments[1].equals("none"), Boolean.parseBoolean(arguments[2]));
        }
    }

    private void measureLoad(boolean hasRows, boolean hasChanges) throws Exception {
        loadDocuments();
        ProcessCounters counters = new ProcessCounters();
        long startCpuNanos = counters.sumCpuNanos("rocksdb");
        long startBytes = ProcessCounters.readField("/proc/self/io", "wchar");
        FutureTask<List<Long>> pageNanos = new FutureTask<>(this::readPages);
        Thread.ofPlatform().start(pageNanos);
        long startNanos = System.nanoTime();
        long lookupNanos = 0;
        for (int first = 0; first < CHECKOUT_COUNT; first += CHECKOUTS_PER_BATCH) {
            LockSupport.parkNanos(
                    startNanos + TimeUnit.SECONDS.toNanos(first) / CHECKOUTS_PER_SECOND - System.nanoTime());
            lookupNanos += hasRows ? lookUpKeys(first) : 0;
            writeCheckouts(first, hasRows, hasChanges);
        }
        isLoadRunning = false;
        List<Long> sorted = pageNanos.get().stream().sorted().toList();
        long scanStartNanos = System.nanoTime();
        int intentCount = countKeys(
                rows,
                new byte[] {ROW_KEY_PREFIX, SHORT_LIVED_FAMILY.getCode()},
                new byte[] {ROW_KEY_PREFIX, (byte) (SHORT_LIVED_FAMILY.getCode() + 1)},
                true);
        System.out.printf(
                "seconds=%.0f page_p50_us=%.1f page_p99_us=%.0f key_lookup_us=%.1f written_mb=%d background_cpu_s=%.1f intents=%d intent_scan_ms=%.0f%n",
                (scanStartNanos - startNanos) / 1e9,
                sorted.get(sorted.size() / 2) / 1e3,
                sorted.get(sorted.size() * 99 / 100) / 1e3,
                lookupNanos / 1e3 / CHECKOUT_COUNT,
                (ProcessCounters.readField("/proc/self/io", "wchar") - startBytes) >> 20,
                (counters.sumCpuNanos("rocksdb") - startCpuNanos) / 1e9,
                intentCount,
                (System.nanoTime() - scanStartNanos) / 1e6);
    }

    private void loadDocuments() throws RocksDBException {
        long[] hashes = IntStream.range(0, ROOT_COUNT)
                .mapToLong(root -> hashRoot(root) ^ Long.MIN_VALUE)
                .sorted()
                .toArray();
        for (long hash : hashes) {
            try (WriteBatch batch = new WriteBatch()) {
                for (int child = 0; child < DOCUMENTS_PER_ROOT; child++) {
                    batch.put(RecordCodec.encodeKey(0, createPosition(hash ^ Long.MIN_VALUE, child)), createValue(250));
                }
                rocks.write(writeOptions, batch);
            }
        }
        rocks.compactRange();
    }

    private long lookUpKeys(int first) throws RocksDBException {
        List<byte[]> keys = IntStream.range(first, first + CHECKOUTS_PER_BATCH)
                .mapToObj(number -> encodeRowKey(KeyFamily.IDEMPOTENCY_KEY, number))
                .toList();
        long startNanos = System.nanoTime();
        for (byte[] key : keys) {
            var _ = rocks.get(rows, key);
        }
        return System.nanoTime() - startNanos;
    }

    /** A checkout adds an order and a key, expires a key, and has an intent that the next batch deletes. */
    private void writeCheckouts(int first, boolean hasRows, boolean hasChanges) throws RocksDBException {
        try (WriteBatch batch = new WriteBatch()) {
            for (int number = first; number < first + CHECKOUTS_PER_BATCH; number++) {
                batch.put(RecordCodec.encodeKey(0, getOrderPosition(number)), createValue(250));
                if (hasRows) {
                    batch.put(rows, encodeRowKey(KeyFamily.IDEMPOTENCY_KEY, number), createValue(24));
                    batch.delete(rows, encodeRowKey(KeyFamily.IDEMPOTENCY_KEY, number - LIVE_KEY_COUNT));
                    batch.put(rows, encodeRowKey(SHORT_LIVED_FAMILY, number), createValue(300));
                    batch.delete(rows, encodeRowKey(SHORT_LIVED_FAMILY, number - CHECKOUTS_PER_BATCH));
                }
                if (hasRows && hasChanges) {
                    batch.put(rows, encodeRowKey(KeyFamily.CHANGE, number), createValue(250));
                }
            }
            rocks.write(writeOptions, batch);
        }
    }

    private List<Long> readPages() {
        SplittableRandom roots = new SplittableRandom(2);
        List<Long> durations = new ArrayList<>();
        while (isLoadRunning) {
            Interval root = Interval.ofSubtree(Position.fromHash(hashRoot(roots.nextInt(ROOT_COUNT))));
            long startNanos = System.nanoTime();
            var _ = countKeys(
                    rocks.getDefaultColumnFamily(),
                    RecordCodec.encodeKey(0, root.start()),
                    RecordCodec.encodeKey(0, root.end()),
                    false);
            durations.add(System.nanoTime() - startNanos);
            LockSupport.parkNanos(100_000);
        }
        return durations;
    }

    private int countKeys(ColumnFamilyHandle family, byte[] start, byte[] end, boolean isTotalOrder) {
        try (Slice bound = new Slice(end);
                ReadOptions options =
                        new ReadOptions().setIterateUpperBound(bound).setTotalOrderSeek(isTotalOrder);
                RocksIterator iterator = rocks.newIterator(family, options)) {
            int keyCount = 0;
            for (iterator.seek(start); iterator.isValid(); iterator.next()) {
                keyCount++;
            }
            return keyCount;
        }
    }

    private byte[] createValue(int byteCount) {
        byte[] value = new byte[byteCount];
        random.nextBytes(value);
        return value;
    }

    private static byte[] encodeRowKey(KeyFamily family, int number) {
        long second = family == KeyFamily.CHANGE ? number / CHECKOUTS_PER_SECOND : 0;
        byte[] qualifier =
                ByteBuffer.allocate(Long.BYTES).putLong(hashRoot(~number)).array();
        return RecordCodec.encodeKey(
                ROW_KEY_PREFIX, new RowKey(family, second, getOrderPosition(number), qualifier).encode());
    }

    private static Position getOrderPosition(int number) {
        return createPosition(hashRoot(Math.floorMod(hashRoot(number), ROOT_COUNT)), DOCUMENTS_PER_ROOT + number);
    }

    private static Position createPosition(long rootHash, int child) {
        return new Position(ByteBuffer.allocate(32)
                .putLong(rootHash)
                .put(" users 12345 orders ".getBytes(UTF_8))
                .putInt(child)
                .array());
    }

    private static long hashRoot(int root) {
        return new SplittableRandom(root).nextLong();
    }
}
