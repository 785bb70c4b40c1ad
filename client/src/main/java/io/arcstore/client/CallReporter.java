package io.arcstore.client;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Feature;
import io.arcstore.model.Topology;
import io.arcstore.protocol.CallReport;
import io.arcstore.protocol.LatencyHistogram;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Scheduler;
import io.arcstore.routing.Router;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends the {@link CallReport}s of one loop, which owns it. A report shares the packet of a read or write if one follows soon
 * enough. It is never repeated, so one for a node that is just failing is lost.
 */
final class CallReporter {
    private static final long MIN_REPORT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int WRITE_OFFSET = LatencyHistogram.BUCKET_COUNT;

    private final Router router;
    private final Scheduler loop;
    private final Function<String, @Nullable String> selectAddress;
    private final long[] counts = new long[2 * LatencyHistogram.BUCKET_COUNT];
    private long failureCount;
    private boolean hasCalls;
    private long firstCallNanos;
    private boolean isDue;
    private @Nullable String lastAddress;

    /** {@code selectAddress} returns its argument if that node is connected, and otherwise any connected one, or null. */
    CallReporter(Router router, Scheduler loop, Function<String, @Nullable String> selectAddress) {
        this.router = router;
        this.loop = loop;
        this.selectAddress = selectAddress;
    }

    void recordCall(boolean isWrite, long durationNanos, @Nullable Throwable failure) {
        if (!hasCalls) {
            hasCalls = true;
            firstCallNanos = loop.getNanos();
        }
        counts[(isWrite ? WRITE_OFFSET : 0) + LatencyHistogram.findBucket(durationNanos)]++;
        if (failure instanceof ArcstoreException exception && CallReport.isFailure(exception.getCode())) {
            failureCount++;
        }
    }

    /** Precedes the queueing of {@code request}, so that the report is queued before their common flush. */
    void onRequest(String address, Request request) {
        if (request instanceof Request.TentativeRead
                || request instanceof Request.Read
                || request instanceof Request.Write) {
            lastAddress = address;
            if (isDue) {
                isDue = false;
                loop.defer(this::sendReport);
            }
        }
    }

    /** Runs once per second, so that a request reads no clock. A report waits for a request until the next run. */
    void checkReportDelay() {
        if (isDue) {
            isDue = false;
            sendReport();
        } else {
            isDue = hasCalls && loop.getNanos() - firstCallNanos >= MIN_REPORT_DELAY_NANOS;
        }
    }

    private void sendReport() {
        Topology topology = router.findTopology();
        String address = lastAddress == null ? null : selectAddress.apply(lastAddress);
        if (hasCalls && address != null && topology != null && topology.isEnabled(Feature.CALL_REPORTS)) {
            CallReport report = new CallReport(
                    LatencyHistogram.copyOf(counts, 0), LatencyHistogram.copyOf(counts, WRITE_OFFSET), failureCount);
            router.callNode(address, report, REPORT_TIMEOUT_NANOS, response -> {});
        }
        Arrays.fill(counts, 0);
        failureCount = 0;
        hasCalls = false;
    }
}
