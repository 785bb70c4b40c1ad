package io.arcstore.node.controller;

import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Response;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Reports the arcs that this node leads to the controller: all of them periodically, and soon after a change those
 * that are ahead of the topology. At most one report is in flight. No report depends on an earlier one.
 */
public final class StatusReporter {
    private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** Keeps the controller at 500 periodic reports per second in a large cluster. */
    private static final long INTERVAL_PER_MEMBER_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final long MIN_COALESCING_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ControllerHost host;
    private boolean isStarted;
    private boolean isReportRequested;
    private boolean isFullReportDue;
    /** True from the scheduling of a report until its answer. */
    private boolean isReporting;

    public StatusReporter(ControllerHost host) {
        this.host = host;
    }

    /** Starts reporting. The host must have a topology. */
    public void start() {
        isStarted = true;
        reportPeriodically();
    }

    /** Called when the descriptor or the leader of a local arc has changed. */
    public void onArcChanged() {
        if (isStarted) {
            requestReport(getCoalescingDelayNanos());
        }
    }

    static long getIntervalNanos(Topology topology) {
        return Math.max(MIN_INTERVAL_NANOS, topology.getCluster().members().size() * INTERVAL_PER_MEMBER_NANOS);
    }

    private void reportPeriodically() {
        isFullReportDue = true;
        requestReport(0);
        long intervalNanos = getIntervalNanos(host.getTopology());
        long jitterNanos = host.getRandom().nextLong(intervalNanos / 10);
        host.getScheduler().schedule(intervalNanos - jitterNanos, this::reportPeriodically);
    }

    private void requestReport(long delayNanos) {
        isReportRequested = true;
        if (!isReporting) {
            isReporting = true;
            host.getScheduler().schedule(delayNanos, this::sendReport);
        }
    }

    private void sendReport() {
        boolean isFull = isFullReportDue;
        isReportRequested = false;
        isFullReportDue = false;
        Response.NodeStatus status = host.getNodeStatus();
        List<ReplicaStatus> ledArcs = status.replicas().stream()
                .filter(replica -> status.nodeId().equals(replica.leader()) && (isFull || isAheadOfTopology(replica)))
                .map(this::omitKnownPieces)
                .toList();
        host.callController(
                new ControllerRequest.Report(
                        status.nodeId(),
                        status.epoch(),
                        status.backlogRecords(),
                        status.replicas().size(),
                        ledArcs),
                TIMEOUT_NANOS,
                response -> onResponse(response, isFull));
    }

    private void onResponse(Response response, boolean wasFull) {
        isReporting = false;
        if (response instanceof Response.Refusal) {
            isFullReportDue |= wasFull;
            requestReport(RETRY_DELAY_NANOS);
        } else if (isReportRequested) {
            requestReport(getCoalescingDelayNanos());
        }
    }

    /** Keeps the controller at 4,000 reports per second when the arcs of all nodes change together. */
    private long getCoalescingDelayNanos() {
        int memberCount = host.getTopology().getCluster().members().size();
        return Math.max(MIN_COALESCING_DELAY_NANOS, memberCount * INTERVAL_PER_MEMBER_NANOS / 8);
    }

    private boolean isAheadOfTopology(ReplicaStatus replica) {
        Placement placement = host.getTopology().findPlacement(replica.arc().id());
        return placement != null && placement.arc().revision() < replica.arc().revision();
    }

    /** Drops the pieces of a split that the topology already has. */
    private ReplicaStatus omitKnownPieces(ReplicaStatus replica) {
        Placement placement = host.getTopology().findPlacement(replica.arc().id());
        if (placement == null || placement.arc().splitEpoch() < replica.arc().splitEpoch()) {
            return replica;
        }
        return new ReplicaStatus(
                replica.arc(),
                List.of(),
                replica.leader(),
                replica.isVoter(),
                replica.usage(),
                replica.isUsageExact(),
                replica.liveVoters(),
                replica.awaitedNodes(),
                replica.readCount(),
                replica.writeCount());
    }
}
