package io.arcstore.controller;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.DeferredTask;
import io.arcstore.protocol.EncodedReport;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends the reports of this node and of its descendants up the {@link MemberTree}, one batch at a time.
 *
 * <p>A relay acknowledges a batch on receipt, so its crash loses reports until the next periodic ones. An ancestor that
 * refuses a batch or does not answer is bypassed until it accepts an empty one. See journal/member-tree.md.
 */
public final class ReportRelay {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long CHANGE_BATCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final long PERIODIC_BATCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** A relay that has failed to reach the controller for this long refuses batches, since its children may succeed. */
    private static final long REFUSAL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** The same if an ancestor fails too. The controller is then probably down, and refusals would send every node to it. */
    private static final long OUTAGE_REFUSAL_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** So many periodic reports of one node without a batch in between mean that the timers of this relay have stopped. */
    private static final int STALLED_REPORT_COUNT = 3;

    /** How much the failure of one relay can delay a report. */
    static final long MAX_DELAY_PER_RELAY_NANOS = REFUSAL_DELAY_NANOS + TIMEOUT_NANOS;

    private final ControllerHost host;
    private final DeferredTask changeBatchTask;
    private final DeferredTask periodicBatchTask;
    /** The newest report of each kind from each node, in the order of arrival. */
    private final Map<ReportKey, QueuedReport> queue = new LinkedHashMap<>();
    /** The last error of each bypassed ancestor. */
    private final Map<String, ErrorCode> bypassedAncestors = new TreeMap<>();

    /** The periodic reports of each node since a batch was last due. */
    private final Map<String, Integer> periodicReportCounts = new HashMap<>();

    private boolean isSending;
    private boolean isBatchDue;
    private @Nullable Long firstFailureNanos;

    private record ReportKey(String nodeId, boolean isPeriodic) {}

    private record QueuedReport(EncodedReport report, long creationNanos) {
        EncodedReport withAgeAt(long nowNanos) {
            return new EncodedReport(report.nodeId(), report.isPeriodic(), nowNanos - creationNanos, report.body());
        }
    }

    public ReportRelay(ControllerHost host) {
        this.host = host;
        changeBatchTask = new DeferredTask(host.getScheduler(), CHANGE_BATCH_DELAY_NANOS, this::sendBatch);
        periodicBatchTask = new DeferredTask(host.getScheduler(), PERIODIC_BATCH_DELAY_NANOS, this::sendBatch);
    }

    /** Answers a {@link Request.RelayReports}. */
    public Response acceptReports(List<EncodedReport> reports) {
        reports.stream()
                .filter(EncodedReport::isPeriodic)
                .forEach(report -> periodicReportCounts.merge(report.nodeId(), 1, Integer::sum));
        if (isStalled()) {
            return Response.ErrorResponse.of(
                    ErrorCode.UNAVAILABLE, "node " + host.getNodeId() + " cannot deliver reports to the controller");
        }
        for (EncodedReport report : reports) {
            enqueueReport(report);
            (report.isPeriodic() ? periodicBatchTask : changeBatchTask).request();
        }
        return new Response.Done();
    }

    void sendOwnReport(EncodedReport report) {
        enqueueReport(report);
        sendBatch();
    }

    void probeBypassedAncestors() {
        bypassedAncestors.keySet().removeIf(nodeId -> !listAncestors().contains(nodeId));
        for (String ancestorId : bypassedAncestors.keySet()) {
            host.call(
                    ancestorId,
                    new Request.RelayReports(List.of()),
                    TIMEOUT_NANOS,
                    response -> updateBypass(ancestorId, response));
        }
    }

    private boolean isStalled() {
        long refusalDelayNanos = bypassedAncestors.containsValue(ErrorCode.UNAVAILABLE)
                ? OUTAGE_REFUSAL_DELAY_NANOS
                : REFUSAL_DELAY_NANOS;
        return (firstFailureNanos != null && getNanos() - firstFailureNanos >= refusalDelayNanos)
                || periodicReportCounts.values().stream().anyMatch(count -> count >= STALLED_REPORT_COUNT);
    }

    private void enqueueReport(EncodedReport report) {
        ReportKey key = new ReportKey(report.nodeId(), report.isPeriodic());
        queue.remove(key);
        queue.put(key, new QueuedReport(report, getNanos() - report.ageNanos()));
    }

    private void sendBatch() {
        periodicReportCounts.clear();
        isBatchDue = isSending;
        long nowNanos = getNanos();
        long maxAgeNanos = StatusReporter.getMaxReportAgeNanos(host);
        queue.values().removeIf(queued -> nowNanos - queued.creationNanos() > maxAgeNanos);
        if (isSending || queue.isEmpty()) {
            return;
        }
        isSending = true;
        Map<ReportKey, QueuedReport> batch = new LinkedHashMap<>(queue);
        List<EncodedReport> reports = batch.values().stream()
                .map(queued -> queued.withAgeAt(nowNanos))
                .toList();
        String relayId = findRelay();
        if (relayId == null) {
            host.callController(new ControllerRequest.SubmitReports(reports), TIMEOUT_NANOS, response -> {
                if (response instanceof Response.ErrorResponse && firstFailureNanos == null) {
                    firstFailureNanos = nowNanos;
                }
                completeBatch(batch, response, RETRY_DELAY_NANOS);
            });
        } else {
            host.call(relayId, new Request.RelayReports(reports), TIMEOUT_NANOS, response -> {
                updateBypass(relayId, response);
                completeBatch(batch, response, 0);
            });
        }
    }

    private void completeBatch(Map<ReportKey, QueuedReport> batch, Response response, long retryDelayNanos) {
        if (response instanceof Response.ErrorResponse) {
            host.getScheduler().schedule(retryDelayNanos, () -> {
                isSending = false;
                sendBatch();
            });
            return;
        }
        isSending = false;
        firstFailureNanos = null;
        batch.forEach(queue::remove);
        if (isBatchDue) {
            changeBatchTask.request();
        }
    }

    private void updateBypass(String ancestorId, Response response) {
        if (response instanceof Response.ErrorResponse errorResponse) {
            bypassedAncestors.put(ancestorId, errorResponse.code());
        } else {
            bypassedAncestors.remove(ancestorId);
        }
    }

    private @Nullable String findRelay() {
        return listAncestors().stream()
                .filter(ancestorId -> !bypassedAncestors.containsKey(ancestorId))
                .findFirst()
                .orElse(null);
    }

    private List<String> listAncestors() {
        return host.getControllerTerm() == 0 ? host.getTree().listAncestors(host.getNodeId()) : List.of();
    }

    private long getNanos() {
        return host.getScheduler().getNanos();
    }
}
