package io.arcstore.bench.fleet;

import java.nio.ByteBuffer;
import java.util.Map;
import org.HdrHistogram.Histogram;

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

    WindowEntry {
        if (formatVersion != FORMAT_VERSION) {
            throw new IllegalArgumentException("format_version is " + formatVersion + "; expected " + FORMAT_VERSION);
        }
    }

    String toJson() {
        return JsonLogs.MAPPER.writeValueAsString(this);
    }

    Histogram decodeHistogram() {
        return Histogram.decodeFromByteBuffer(ByteBuffer.wrap(successMicros), 0);
    }
}
