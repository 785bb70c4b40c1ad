package io.arcstore.bench.fleet;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** The outcomes of the requests of one category in one window. Thread-safe. */
public final class WindowCounts {
    private final Histogram successMicros = new Histogram(WindowEntry.SIGNIFICANT_DIGITS);
    private final Map<String, Long> errorCounts = new TreeMap<>();
    private long pendingCount;
    private long overTwoNodesCount;

    synchronized void recordScheduled() {
        pendingCount++;
    }

    public synchronized void recordSuccess(long latencyNanos, int nodeCount) {
        pendingCount--;
        successMicros.recordValue(latencyNanos / 1000);
        overTwoNodesCount += nodeCount > 2 ? 1 : 0;
    }

    public synchronized void recordFailure(String code) {
        pendingCount--;
        errorCounts.merge(code, 1L, Long::sum);
    }

    synchronized boolean isComplete() {
        return pendingCount == 0;
    }

    synchronized WindowEntry toEntry(long startEpochSeconds, WindowLog.Category category) {
        var errors = new TreeMap<>(errorCounts);
        if (pendingCount > 0) {
            errors.put("UNANSWERED", pendingCount);
        }
        ByteBuffer buffer = ByteBuffer.allocate(successMicros.getNeededByteBufferCapacity());
        byte[] histogram = Arrays.copyOf(buffer.array(), successMicros.encodeIntoByteBuffer(buffer));
        return new WindowEntry(
                WindowEntry.FORMAT_VERSION, startEpochSeconds, category, errors, overTwoNodesCount, histogram);
    }
}
