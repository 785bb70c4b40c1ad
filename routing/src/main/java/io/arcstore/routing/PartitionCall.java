package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.protocol.PartitionStep;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One {@link PartitionStep} of a client. It ends with STALE_EPOCH once the partition is known to have been split. */
final class PartitionCall extends ReadCall {
    /** A leader's scan may wait for an earlier commit pause, and a hedge takes a further round trip, from the follower to the leader. */
    private static final double LEADER_HEDGE_DELAY_RATIO = 1.5;

    private final Arc partition;
    private final Request.Read read;
    private final PartitionStep step;

    PartitionCall(
            RouterContext context,
            ReadPlan plan,
            Arc partition,
            List<Scan> scans,
            PartitionStep step,
            long timeoutNanos,
            Consumer<ArcReply> callback) {
        super(context, plan, timeoutNanos, callback);
        this.partition = partition;
        this.read = new Request.Read(partition.id(), partition.getEpoch(), plan.root(), scans, step);
        this.step = step;
    }

    @Override
    Arc findArc() {
        return context.table().getRoute(partition).arc;
    }

    @Override
    Request.Read createRequest(Arc arc) {
        return read;
    }

    @Override
    @Nullable
    Request prepareAttempt(Arc arc, Route route, Peer peer, long nowNanos) {
        if (arc.splitEpoch() != step.splitEpoch()) {
            return null;
        }
        if (step.kind() != PartitionStep.Kind.SCAN) {
            return super.prepareAttempt(arc, route, peer, nowNanos);
        }
        // The believed leader must not forward the scan, because without its answer the call could not name the
        // receiver.
        return step.needsLeader() && Objects.equals(peer.nodeId, route.leader)
                ? new Request.Read(
                        read.arcId(),
                        read.arcEpoch(),
                        read.root(),
                        read.scans(),
                        step.createCopyForLeader(step.maxBytes()))
                : read;
    }

    @Override
    @Nullable
    Peer findPreferredReader(Route route) {
        Peer leader = step.needsLeader() ? context.table().findMemberPeer(route.leader) : null;
        if (leader == null || leader.isSilent()) {
            return null;
        }
        // A slow leader has probably been replaced. The best owner is then its successor, or forwards the scan and
        // names it.
        boolean isHintDoubtful =
                step.kind() == PartitionStep.Kind.SCAN && (leader.isStalled() || leader.isReportedSlow);
        return isHintDoubtful ? null : leader;
    }

    @Override
    long getMinHedgeDelayNanos(Route route) {
        return step.needsLeader()
                ? (long) (LEADER_HEDGE_DELAY_RATIO * context.hedgePolicy().getDelayNanos())
                : 0;
    }

    /** A scan probes no voter. If its receiver may forward it, any owner can be the leader that gets it. */
    @Override
    void recordUnansweredAttempt(Attempt attempt) {
        if (step.kind() != PartitionStep.Kind.SCAN
                || Objects.requireNonNull(getRead(attempt).partitionStep()).needsLeader()) {
            super.recordUnansweredAttempt(attempt);
        } else {
            recordContact(attempt.peer);
        }
    }

    @Override
    void complete(Arc arc, Response response) {
        if (response instanceof Response.ReadResult result
                && result.partitionState() != null
                && result.partitionState().leaderHint() != null) {
            context.table().getRoute(arc).setLeader(result.partitionState().leaderHint());
        }
        super.complete(arc, response);
    }
}
