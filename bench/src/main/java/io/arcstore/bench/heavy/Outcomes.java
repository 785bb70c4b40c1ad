package io.arcstore.bench.heavy;

import io.arcstore.model.ArcstoreException;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** The latencies of the requests of one kind that succeeded, and the number of the others by cause. Thread-safe. */
final class Outcomes {
    private final Histogram micros = new Histogram(2);
    private final Map<String, Integer> failureCounts = new TreeMap<>();

    interface BlockingRequest {
        void sendRequest() throws IOException, InterruptedException;
    }

    /** Runs {@code request}, and returns whether it succeeded. One that is interrupted is not counted. */
    boolean recordRequest(long startNanos, BlockingRequest request) {
        try {
            request.sendRequest();
            recordSuccess(System.nanoTime() - startNanos);
            return true;
        } catch (ArcstoreException failure) {
            recordFailure(failure.getCode().name());
        } catch (IOException failure) {
            recordFailure(String.valueOf(failure.getMessage()));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return false;
    }

    synchronized long getSuccessCount() {
        return micros.getTotalCount();
    }

    synchronized Map<String, Integer> getFailureCounts() {
        return new TreeMap<>(failureCounts);
    }

    synchronized double getPercentileMillis(double percentile) {
        return micros.getValueAtPercentile(percentile) / 1000.0;
    }

    private synchronized void recordSuccess(long latencyNanos) {
        micros.recordValue(Math.max(0, latencyNanos / 1000));
    }

    private synchronized void recordFailure(String cause) {
        if (!Thread.currentThread().isInterrupted()) {
            failureCounts.merge(cause, 1, Integer::sum);
        }
    }
}
