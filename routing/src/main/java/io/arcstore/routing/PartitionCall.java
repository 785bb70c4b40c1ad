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
    private static final long REQUIRED_LEADER_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    private final Arc partition;
    private final Request.Read read;
    private final PartitionStep step;
    private final Reader reader;

    /** Which owner gets the first attempt. Only the leader can pause commits, and end that pause. */
    enum Reader {
        BEST_OWNER,
        /** Unless it is silent. A silent leader commits nothing, so a follower's result may validate without a pause. */
        PREFERRED_LEADER,
        /** Unless it is down. It is hedged late, since a follower's result has already failed to validate. */
        REQUIRED_LEADER
    }

    PartitionCall(
            RouterContext context,
            ReadPlan plan,
            Arc partition,
            List<Scan> scans,
            PartitionStep step,
            Reader reader,
            long timeoutNanos,
            Consumer<ArcReply> callback) {
        super(context, plan, timeoutNanos, callback);
        this.partition = partition;
        this.read = new Request.Read(partition.id(), partition.getEpoch(), plan.root(), scans, step);
        this.step = step;
        this.reader = reader;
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
        Peer leader = reader == Reader.BEST_OWNER ? null : context.table().findMemberPeer(route.leader);
        return leader == null || (reader == Reader.PREFERRED_LEADER && leader.isSilent()) ? null : leader;
    }

    @Override
    long getMinHedgeDelayNanos(Route route) {
        return reader == Reader.REQUIRED_LEADER ? REQUIRED_LEADER_HEDGE_DELAY_NANOS : 0;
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
