package io.arcstore.storage.integrity;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.storage.encoding.KeySpan;
import io.arcstore.storage.encoding.RecordCodec;
import java.nio.file.Path;
import org.rocksdb.LiveFileMetaData;

/** A table file as the manifest describes it. {@code keys} includes the extent of its range tombstones. */
public record TableFile(Path path, boolean isMetadata, int level, long byteCount, KeySpan keys) {
    public static final String SUFFIX = ".sst";
    public static final String METADATA_FAMILY = "metadata";

    TableFile(LiveFileMetaData file) {
        this(
                Path.of(file.path(), file.fileName()),
                new String(file.columnFamilyName(), UTF_8).equals(METADATA_FAMILY),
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
