package io.arcstore.bench.fleet;

import java.nio.ByteBuffer;
import java.util.Map;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * One line of a window log. A window may have several lines, which add up.
 *
 * @param errorCounts the failed requests by error code
 * @param successMicros the encoded histogram of the other requests
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record WindowEntry(
        int formatVersion,
        long startEpochSeconds,
        WindowLog.Category category,
        Map<String, Long> errorCounts,
        long overTwoNodesCount,
        byte[] successMicros) {
    static final int FORMAT_VERSION = 1;
    static final int SIGNIFICANT_DIGITS = 2;

    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    WindowEntry {
        if (formatVersion != FORMAT_VERSION) {
            throw new IllegalArgumentException("format_version is " + formatVersion + "; expected " + FORMAT_VERSION);
        }
    }

    static WindowEntry parseJson(String line) {
        return MAPPER.readValue(line, WindowEntry.class);
    }

    String toJson() {
        return MAPPER.writeValueAsString(this);
    }

    Histogram decodeHistogram() {
        return Histogram.decodeFromByteBuffer(ByteBuffer.wrap(successMicros), 0);
    }
}
