package io.arcstore.storage.integrity;

import io.arcstore.storage.encoding.KeySpan;
import io.arcstore.storage.encoding.RecordCodec;
import java.nio.file.Path;
import java.util.Arrays;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;

/** A table file as the manifest describes it. {@code keys} includes the extent of its range tombstones. */
public record TableFile(Path path, boolean isMetadata, int level, long byteCount, KeySpan keys) {
    public static final String SUFFIX = ".sst";

    TableFile(LiveFileMetaData file) {
        this(
                Path.of(file.path(), file.fileName()),
                !Arrays.equals(file.columnFamilyName(), RocksDB.DEFAULT_COLUMN_FAMILY),
                file.level(),
                file.size(),
                new KeySpan(file.smallestKey(), RecordCodec.getSuccessor(file.largestKey())));
    }

    public String getName() {
        return String.valueOf(path.getFileName());
    }

    long getNumber() {
        return parseNumber(path);
    }

    static long parseNumber(Path table) {
        return Long.parseLong(String.valueOf(table.getFileName()).replace(SUFFIX, ""));
    }
}
