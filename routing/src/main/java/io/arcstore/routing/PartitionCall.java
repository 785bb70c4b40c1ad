package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.protocol.PartitionStep;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One {@link PartitionStep} of a client. It ends with STALE_EPOCH once the partition is known to have been split. */
final class PartitionCall extends ReadCall {
    // While a partition is written, a follower's scan rarely validates, and a leader's may wait for an earlier commit
    // pause.
    private static final long LEADER_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(80);
    private static final long MAX_LEADER_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

    private final Arc partition;
    private final Request.Read read;
    private final PartitionStep step;
    private final boolean needsLeader;

    /** With {@code needsLeader} it calls the leader, which alone can pause commits, and otherwise the best owner. */
    PartitionCall(
            RouterContext context,
            ReadPlan plan,
            Arc partition,
            List<Scan> scans,
            PartitionStep step,
            boolean needsLeader,
            long timeoutNanos,
            Consumer<ArcReply> callback) {
        super(context, plan, timeoutNanos, callback);
        this.partition = partition;
        this.read = new Request.Read(partition.id(), partition.getEpoch(), plan.root(), scans, step);
        this.step = step;
        this.needsLeader = needsLeader;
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
        return step.kind() == PartitionStep.Kind.SCAN ? read : super.prepareAttempt(arc, route, peer, nowNanos);
    }

    @Override
    @Nullable
    Peer findPreferredReader(Route route) {
        Peer leader = needsLeader ? context.table().findMemberPeer(route.leader) : null;
        boolean isUnreachable = leader != null
                && leader.isSilent()
                && !leader.hasBecomeSilentAfter(dispatcher.getNanos() - MAX_LEADER_SILENCE_NANOS);
        return isUnreachable ? null : leader;
    }

    @Override
    long getMinHedgeDelayNanos(Route route) {
        return needsLeader ? LEADER_HEDGE_DELAY_NANOS : 0;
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
