package io.arcstore.controller;

import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.protocol.EncodedReport;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.wire.Codec;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Reports the arcs that this node leads to the controller: all of them periodically, and soon after a change those
 * that are ahead of the topology. No report depends on an earlier one.
 */
public final class StatusReporter {
    private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** Keeps the controller at 500 periodic reports per second in a large cluster. */
    private static final long INTERVAL_PER_MEMBER_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final long MIN_COALESCING_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    /** A node or an arc that misses this many periodic reports counts as silent. */
    private static final int MAX_MISSED_REPORTS = 4;

    private final ControllerHost host;
    private final ReportRelay relay;
    private boolean isStarted;
    private boolean isChangeReportScheduled;

    public StatusReporter(ControllerHost host, ReportRelay relay) {
        this.host = host;
        this.relay = relay;
    }

    /** Starts reporting. The host must have a topology. */
    public void start() {
        isStarted = true;
        host.getScheduler().defer(this::reportPeriodically);
    }

    /** Called when the descriptor or the leader of a local arc has changed. */
    public void onArcChanged() {
        if (isStarted && !isChangeReportScheduled) {
            isChangeReportScheduled = true;
            host.getScheduler().schedule(getCoalescingDelayNanos(), () -> {
                isChangeReportScheduled = false;
                sendReport(false);
            });
        }
    }

    /** Returns the age beyond which a report no longer shows that its node or its arcs are live. */
    static long getMaxReportAgeNanos(ControllerHost host) {
        return MAX_MISSED_REPORTS * getIntervalNanos(host.getTopology())
                + host.getTree().getRelayDepth() * ReportRelay.MAX_DELAY_PER_RELAY_NANOS;
    }

    private static long getIntervalNanos(Topology topology) {
        return Math.max(MIN_INTERVAL_NANOS, topology.getCluster().members().size() * INTERVAL_PER_MEMBER_NANOS);
    }

    private void reportPeriodically() {
        sendReport(true);
        relay.probeBypassedAncestors();
        long intervalNanos = getIntervalNanos(host.getTopology());
        long jitterNanos = host.getRandom().nextLong(intervalNanos / 10);
        host.getScheduler().schedule(intervalNanos - jitterNanos, this::reportPeriodically);
    }

    private void sendReport(boolean isPeriodic) {
        Response.NodeStatus status = host.getNodeStatus();
        List<ReplicaStatus> ledArcs = status.replicas().stream()
                .filter(replica -> status.nodeId().equals(replica.leader())
                        ? isPeriodic || isAheadOfTopology(replica)
                        : isPeriodic && isLeaderlessAndUnplaced(replica))
                .map(this::omitKnownChildArcs)
                .toList();
        List<Long> damagedArcIds = status.replicas().stream()
                .filter(ReplicaStatus::isDamaged)
                .map(replica -> replica.arc().id())
                .toList();
        NodeReport report = new NodeReport(
                status.backlogRecords(), status.replicas().size(), ledArcs, status.diskSpace(), damagedArcIds);
        relay.sendOwnReport(new EncodedReport(
                status.nodeId(), isPeriodic, 0, Codec.of(NodeReport.class).encode(report)));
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

    /** Such an arc may get no leader before it has a row, without which an owner that has skipped its split opens no replica. */
    private boolean isLeaderlessAndUnplaced(ReplicaStatus replica) {
        return replica.leader() == null
                && host.getTopology().findPlacement(replica.arc().id()) == null;
    }

    /** Drops the child arcs of a split that the topology already has. */
    private ReplicaStatus omitKnownChildArcs(ReplicaStatus replica) {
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
                replica.writeCount(),
                replica.isDamaged(),
                replica.isUnrepairable(),
                replica.isBlockedByLogLoss(),
                replica.isBlockedByOldCopies(),
                replica.isCatchingUp(),
                replica.laggingFollowerIds(),
                replica.snapshotReceiverIds());
    }
}
