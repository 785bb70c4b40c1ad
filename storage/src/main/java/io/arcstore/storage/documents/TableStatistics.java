package io.arcstore.storage.documents;

import io.arcstore.storage.encoding.StoredUsage;
import io.arcstore.storage.integrity.ParitySidecar;
import java.util.List;
import java.util.Map;
import org.rocksdb.ColumnFamilyMetaData;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * The sizes of the table files of the documents.
 *
 * @param rawBytes their keys and values before the compression of blocks, with obsolete versions and tombstones
 * @param topLevelBytes level 0 and the level below it, which one compaction rewrites whole
 */
record TableStatistics(long fileBytes, long rawBytes, long topLevelBytes) {
    /** The key prefix, the sequence number and the version, which {@link StoredUsage} does not count. */
    private static final int OVERHEAD_BYTES_PER_DOCUMENT = 1 + 2 * Long.BYTES;

    /** Added to both sizes, so that a few documents do not decide the compression ratio. */
    private static final double PRIOR_BYTES = 16 << 20;

    static TableStatistics measureTables(RocksDB rocks) throws RocksDBException {
        ColumnFamilyMetaData tables = rocks.getColumnFamilyMetaData();
        List<LevelMetaData> levels = tables.levels();
        int baseLevel = (int) rocks.getLongProperty("rocksdb.base-level");
        Map<String, String> properties = rocks.getMapProperty("rocksdb.aggregated-table-properties");
        return new TableStatistics(
                tables.size(),
                Long.parseLong(properties.get("raw_key_size")) + Long.parseLong(properties.get("raw_value_size")),
                levels.getFirst().size() + levels.get(baseLevel).size());
    }

    /** Returns the logical bytes per byte of the tables and their sidecars, if their values are like those of {@code live}. */
    double getCompressionRatio(StoredUsage live) {
        double valueRatio =
                (live.byteCount() + PRIOR_BYTES) / (Math.max(0, live.byteCount() - live.savedBytes()) + PRIOR_BYTES);
        return valueRatio * (rawBytes + PRIOR_BYTES) / (ParitySidecar.addSidecarBytes(fileBytes) + PRIOR_BYTES);
    }

    /**
     * Estimates the file bytes that a full compaction would free, if the store holds the documents of {@code live} and up to the
     * share {@code maxError} more.
     */
    long estimateGarbageBytes(StoredUsage live, double maxError) {
        double liveBytes = (1 + maxError)
                * (double) (live.byteCount() - live.savedBytes() + OVERHEAD_BYTES_PER_DOCUMENT * live.documentCount());
        return liveBytes >= rawBytes ? 0 : (long) (fileBytes * (1 - liveBytes / rawBytes));
    }
}
