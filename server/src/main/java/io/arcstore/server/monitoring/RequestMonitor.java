package io.arcstore.server.monitoring;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Position;
import io.arcstore.model.Topology;
import io.arcstore.node.NodeEndpoint;
import io.arcstore.protocol.CallReport;
import io.arcstore.protocol.LatencyHistogram;
import io.arcstore.protocol.NodeTelemetry;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.Response;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Observes the requests of the clients of a node, for its metrics, its telemetry and its log. It is thread-safe. */
public final class RequestMonitor {
    /** The time in the queue of a read that has never reached the event loop of the node. */
    public static final long NOT_QUEUED = -1;

    /** Far more than one thread of a client completes between two reports. */
    private static final long MAX_REPORTED_COUNT = 10_000_000;

    private final ProcessMetrics metrics;
    private final TrafficRecorder traffic;
    private final Supplier<NodeEndpoint> node;
    private final SlowRequestLog slowRequests;

    public RequestMonitor(ProcessMetrics metrics, Executor nodeLoop, Supplier<NodeEndpoint> node) {
        this.metrics = metrics;
        this.traffic = metrics.getTraffic();
        this.node = node;
        this.slowRequests = new SlowRequestLog(nodeLoop, () -> node.get().collectDelays(), System.nanoTime());
    }

    public ProcessMetrics getMetrics() {
        return metrics;
    }

    /** Records a read or write that has just ended, and that has waited {@code queueNanos} for the node to start it. */
    public void recordRequest(
            Request request, Response response, RequestClass requestClass, long arrivalNanos, long queueNanos) {
        long nowNanos = System.nanoTime();
        long durationNanos = nowNanos - arrivalNanos;
        boolean isWrite = request instanceof Request.Write;
        traffic.recordDuration(isWrite, durationNanos, nowNanos);
        if (!isWrite && ThreadLocalRandom.current().nextInt(TrafficRecorder.READS_PER_SAMPLE) == 0) {
            Position root = findRoot(request);
            if (root != null) {
                traffic.recordReadRoot(root, nowNanos);
            }
        }
        if (SlowRequestLog.isSlow(isWrite, requestClass, durationNanos)) {
            slowRequests.offerRequest(
                    new SlowRequestLog.SlowRequest(
                            isWrite,
                            request instanceof Request.Write write && write.transaction() != null,
                            findRoot(request),
                            requestClass,
                            response instanceof Response.ErrorResponse error ? error.code() : null,
                            durationNanos,
                            queueNanos),
                    nowNanos);
        }
    }

    public void countError(ErrorCode code) {
        metrics.countError(code.name());
        if (CallReport.isFailure(code)) {
            traffic.recordRefusal(System.nanoTime());
        }
    }

    /** Returns the response to {@code report}, whose content is not trusted. */
    public Response acceptReport(CallReport report) {
        if (!isValid(report.pages()) || !isValid(report.writes()) || !isValidCount(report.failureCount())) {
            return Response.ErrorResponse.of(
                    ErrorCode.INVALID_REQUEST,
                    "a report has up to " + LatencyHistogram.BUCKET_COUNT + " buckets, and counts from 0 to "
                            + MAX_REPORTED_COUNT);
        }
        traffic.recordReport(report, System.nanoTime());
        return new Response.Done();
    }

    /** Only the event loop of the node calls it. */
    public NodeTelemetry collectTelemetry() {
        long nowNanos = System.nanoTime();
        Topology topology = node.get().getTopology();
        return new NodeTelemetry(
                traffic.collectPeriods(nowNanos),
                node.get().collectDelays(),
                traffic.collectReadRoots(nowNanos),
                node.get().listFeedLags(),
                topology != null && topology.getCluster().getChangeConsumers().archive() != null,
                null);
    }

    /** The root may be any bytes of a client, so its size is bounded here. */
    private static @Nullable Position findRoot(Request request) {
        Position root = request instanceof Request.TentativeRead tentative
                ? tentative.read().root()
                : request instanceof Request.Read read
                        ? read.root()
                        : request instanceof Request.Write write ? write.root() : null;
        return root == null || root.bytes().length > Position.MAX_BYTES ? null : root;
    }

    private static boolean isValid(LatencyHistogram histogram) {
        return histogram.counts().size() <= LatencyHistogram.BUCKET_COUNT
                && histogram.counts().stream().allMatch(RequestMonitor::isValidCount);
    }

    private static boolean isValidCount(long count) {
        return count >= 0 && count <= MAX_REPORTED_COUNT;
    }
}
