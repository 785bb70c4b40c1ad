package io.arcstore.storage.documents;

import io.arcstore.storage.encoding.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.TablePropertiesCollectorFactory;
import org.rocksdb.WriteBufferManager;
import org.rocksdb.WriteOptions;

/**
 * The tuning of RocksDB, measured in journal/storage-documents.md and compressed-values.md. It owns the native objects that it creates. Memtables,
 * indexes and filters are all charged to one block cache, whose capacity is the memory budget. On a disk below 100 GiB,
 * memtables, files and compactions shrink with the disk, which keeps their temporary space at a fixed share of it.
 */
final class RocksOptions implements AutoCloseable {
    static final long MIN_MEMORY_BUDGET_BYTES = 16 << 20;

    private static final long MAX_MEMTABLE_BYTES = 256 << 20;
    private static final long MIN_CACHE_SHARD_BYTES = 16 << 20;
    private static final int MAX_CACHE_SHARD_BITS = 5;
    private static final int BLOCK_BYTES = 8 << 10;

    /** An index has a key for each block, of up to the size of a coordinate. A reader loads one partition of it at a time. */
    private static final int INDEX_PARTITION_BYTES = 16 << 10;

    /** The keys in between omit their common prefix. That shrinks the index of a table that is being written, which is whole in memory. */
    private static final int INDEX_RESTART_INTERVAL = 16;

    private static final int FILTER_BITS_PER_KEY = 10;

    /** With two, writes stop when a checkpoint asks for a flush while another one runs. */
    static final int MAX_MEMTABLE_COUNT = 3;
    /** Never reached, because {@link StoreSpaceMonitor#awaitFreeMemtable} stops the writer first. */
    private static final int STALL_MEMTABLE_COUNT = 16;

    private static final int MAX_COMPACTION_COUNT = 3;
    /** A cursor, a lookup or a compaction holds blocks outside the budget, each of which can be a whole document. */
    private static final long BUDGET_BYTES_PER_THREAD = 64 << 20;

    /** The same if no document is large. */
    private static final long BUDGET_BYTES_PER_SMALL_READER = 4 << 20;

    /** Cold reads wait for the disk, so there are many more readers than cores. Idle threads exit. */
    private static final int MAX_READER_COUNT = 64;

    /** Leaves one for small reads beside a large read and a large write. */
    private static final int MIN_READER_COUNT = 3;

    private static final long BUDGET_BYTES_PER_TOP_LEVEL_FILE = 10 << 20;
    /** A page costs a disk read in each level that has a part of its root, so all but the last level stay small. */
    private static final int LEVEL_MULTIPLIER = 25;

    /** The level below level 0 holds one memtable, or up to this much where memtables are tiny. */
    private static final long MIN_BASE_LEVEL_BYTES = 16 << 20;

    /** The number of files at which level 0 is compacted. */
    private static final int LEVEL_ZERO_FILE_COUNT = 2;

    /** What level 0, and the level below it, may each reach before that counts as a backlog. */
    private static final int MEMTABLES_PER_TOP_LEVEL = 4;
    /** Every read examines the range tombstones of the memtable. */
    private static final int MAX_MEMTABLE_RANGE_TOMBSTONES = 64;
    /** A file is compacted if half of this many adjacent entries are tombstones. */
    private static final int TOMBSTONE_WINDOW_ENTRIES = 4096;

    private final List<AbstractNativeReference> nativeObjects = new ArrayList<>();
    private final long memoryBudgetBytes;
    private final long memtableBytes;
    private final long fileBytes;
    private final long maxCompactionBytes;
    private final Cache blockCache;

    RocksOptions(long memoryBudgetBytes, long diskBytes) {
        if (memoryBudgetBytes < MIN_MEMORY_BUDGET_BYTES) {
            throw new IllegalArgumentException(
                    "memoryBudgetBytes is " + memoryBudgetBytes + "; expected at least " + MIN_MEMORY_BUDGET_BYTES);
        }
        this.memoryBudgetBytes = memoryBudgetBytes;
        memtableBytes = Math.min(memoryBudgetBytes / 4, Math.clamp(diskBytes / 256, 1 << 20, MAX_MEMTABLE_BYTES));
        fileBytes = Math.min(memoryBudgetBytes / 2, Math.clamp(diskBytes / 1024, 256 << 10, 64 << 20));
        maxCompactionBytes = Math.clamp(diskBytes / 64, 16 * fileBytes, 25 * fileBytes);
        int shardBits = Long.numberOfTrailingZeros(Long.highestOneBit(memoryBudgetBytes / MIN_CACHE_SHARD_BYTES));
        blockCache = new LRUCache(memoryBudgetBytes, Math.min(shardBits, MAX_CACHE_SHARD_BITS), false, 0.5);
        nativeObjects.add(blockCache);
    }

    /** Returns the input of the compactions that can run together: that of level 0, which has no limit, and two others. */
    long getCompactionBytes(long topLevelBytes) {
        return Math.max(topLevelBytes, 2 * MEMTABLES_PER_TOP_LEVEL * memtableBytes) + 2 * maxCompactionBytes;
    }

    /** Returns how many threads of one kind may read tables at once. */
    int limitThreadCount(int minCount, int maxCount) {
        return (int) Math.min(maxCount, minCount + memoryBudgetBytes / BUDGET_BYTES_PER_THREAD);
    }

    long getTargetTableBytes() {
        return fileBytes;
    }

    long getMemoryBudgetBytes() {
        return memoryBudgetBytes;
    }

    /** Returns whether the block cache lacks room for another memtable, so that a new block soon evicts an old one. */
    boolean isBlockCacheFull() {
        return blockCache.getUsage() > memoryBudgetBytes - memtableBytes;
    }

    int getMaxReaderCount(boolean hasLargeDocuments) {
        long bytesPerReader = hasLargeDocuments ? BUDGET_BYTES_PER_THREAD : BUDGET_BYTES_PER_SMALL_READER;
        return (int) Math.min(MAX_READER_COUNT, MIN_READER_COUNT + memoryBudgetBytes / bytesPerReader);
    }

    /** Returns the number of files in level 0 at which writes of large documents wait for its compaction. */
    long getMaxTopLevelFileCount() {
        return Math.max(MEMTABLES_PER_TOP_LEVEL, memoryBudgetBytes / BUDGET_BYTES_PER_TOP_LEVEL_FILE);
    }

    /** Returns the limit of all memtables together. One batch can make a memtable several times its nominal size. */
    long getMaxMemtableTotalBytes() {
        return memoryBudgetBytes * 3 / 4;
    }

    DBOptions createDatabaseOptions(boolean isCreationAllowed) {
        // A compaction that shares a core with the event loop would otherwise take half of it.
        // Without memory for a backlog in level 0, the writer waits for compactions, so they keep their priority.
        if (getMaxTopLevelFileCount() > 2 * MEMTABLES_PER_TOP_LEVEL) {
            Env.getDefault().lowerThreadPoolCPUPriority(Priority.LOW);
        }
        return registerObject(new DBOptions())
                .setCreateIfMissing(isCreationAllowed)
                .setCreateMissingColumnFamilies(isCreationAllowed)
                // Otherwise a compaction that meets damage makes the database read-only. See RocksEventListener.
                .setParanoidChecks(false)
                .setAtomicFlush(true)
                .setAvoidFlushDuringShutdown(true)
                .setWriteBufferManager(registerObject(new WriteBufferManager(3 * memtableBytes, blockCache)))
                .setAllowConcurrentMemtableWrite(false)
                .setAvoidUnnecessaryBlockingIO(true)
                .setMaxBackgroundJobs(1 + limitThreadCount(1, MAX_COMPACTION_COUNT))
                .setMaxFileOpeningThreads(2)
                // Spreads the writeback of a new file, which would otherwise delay the syncs of the log.
                .setBytesPerSync(1 << 20)
                // Preallocation would take tens of megabytes per node for files that stay empty.
                .setAllowFAllocate(false)
                // Each change of the manifest copies all of it.
                .setMaxManifestFileSize(1 << 20)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setMaxLogFileSize(4 << 20)
                .setKeepLogFileNum(2);
    }

    ColumnFamilyOptions createDocumentOptions() {
        BlockBasedTableConfig table = createTableConfig()
                .setFilterPolicy(registerObject(new BloomFilter(FILTER_BITS_PER_KEY)))
                .setWholeKeyFiltering(true)
                // A reverse step decodes from the previous restart point, and keys are small beside documents.
                .setBlockRestartInterval(8)
                .setPinL0FilterAndIndexBlocksInCache(true);
        return createLeveledOptions(table).useFixedLengthPrefixExtractor(RecordCodec.ROOT_PREFIX_BYTES);
    }

    /** Most lookups of rows are for absent keys. */
    ColumnFamilyOptions createRowOptions() {
        return createLeveledOptions(createTableConfig()
                .setFilterPolicy(registerObject(new BloomFilter(FILTER_BITS_PER_KEY)))
                .setPinL0FilterAndIndexBlocksInCache(true));
    }

    private ColumnFamilyOptions createLeveledOptions(BlockBasedTableConfig table) {
        // Only Options, not ColumnFamilyOptions, has a setter for the collector.
        Options collectorOptions = registerObject(new Options());
        collectorOptions.setTablePropertiesCollectorFactory(
                List.of(registerObject(TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(
                        TOMBSTONE_WINDOW_ENTRIES, TOMBSTONE_WINDOW_ENTRIES / 2, 0))));
        return registerObject(new ColumnFamilyOptions(collectorOptions))
                .setTableFormatConfig(table)
                .setMemtablePrefixBloomSizeRatio(0.01)
                .setMemtableWholeKeyFiltering(true)
                .setMemtableMaxRangeDeletions(MAX_MEMTABLE_RANGE_TOMBSTONES)
                .setWriteBufferSize(memtableBytes)
                .setMaxWriteBufferNumber(STALL_MEMTABLE_COUNT)
                // For plain values. A block of compressed ones gains too little, and is stored as it is.
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setTargetFileSizeBase(fileBytes)
                .setMaxCompactionBytes(maxCompactionBytes)
                .setMaxBytesForLevelMultiplier(LEVEL_MULTIPLIER)
                .setLevel0FileNumCompactionTrigger(LEVEL_ZERO_FILE_COUNT)
                .setMaxBytesForLevelBase(
                        Math.clamp(MIN_BASE_LEVEL_BYTES, memtableBytes, MEMTABLES_PER_TOP_LEVEL * memtableBytes));
    }

    /** Metadata is rewritten often and read only at a start, so it has no filters and stays out of document files. */
    ColumnFamilyOptions createMetadataOptions() {
        return registerObject(new ColumnFamilyOptions())
                .setTableFormatConfig(createTableConfig())
                .setWriteBufferSize(memtableBytes / 2)
                .setMaxWriteBufferNumber(STALL_MEMTABLE_COUNT)
                .setCompressionType(CompressionType.LZ4_COMPRESSION);
    }

    WriteOptions createWriteOptions() {
        return registerObject(new WriteOptions()).setDisableWAL(true);
    }

    @Override
    public void close() {
        nativeObjects.reversed().forEach(AbstractNativeReference::close);
    }

    private BlockBasedTableConfig createTableConfig() {
        return new BlockBasedTableConfig()
                .setBlockCache(blockCache)
                .setBlockSize(BLOCK_BYTES)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setMetadataBlockSize(INDEX_PARTITION_BYTES)
                .setIndexBlockRestartInterval(INDEX_RESTART_INTERVAL)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true);
    }

    private <T extends AbstractNativeReference> T registerObject(T nativeObject) {
        nativeObjects.add(nativeObject);
        return nativeObject;
    }
}
