package io.arcstore.node.write;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Fence;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.Topology;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Outcome;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestClass;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The checks that a leader applies on both write paths. A method that returns a refusal returns null if the attempt may continue. */
public final class AdmissionRules {
    /** A connection for small requests takes evaluations of up to this size. */
    private static final int MAX_SMALL_EVALUATION_BYTES = 64 << 10;

    private static final long UNSEAL_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private AdmissionRules() {}

    /** Returns the fence that {@code arc}, the applied descriptor of {@code replica}, has or is about to log. */
    public static Fence findDesiredFence(ArcReplica replica, Arc arc) {
        Placement placement = replica.findPlacement();
        return placement != null && placement.isFencePending(arc) ? placement.desiredFence() : arc.fence();
    }

    public static Outcome.@Nullable Refused findDeadlineRefusal(Arrival arrival, long arcId) {
        return arrival.isExpired()
                ? new Outcome.Refused(
                        ErrorCode.UNAVAILABLE,
                        "the deadline of the write passed before arc " + arcId + " could log it",
                        false)
                : null;
    }

    /** Refuses the write of a restore that has ended, which could otherwise replace a later write. */
    static Outcome.@Nullable Refused findRestoreRefusal(Request.Write write, Topology topology) {
        if (!write.isRestore() || topology.getCluster().hasRestore(write.restoreId())) {
            return null;
        }
        return write.restoreId() > topology.getEpoch()
                ? new Outcome.Refused(
                        ErrorCode.UNAVAILABLE,
                        "the leader of arc " + write.arcId() + " does not know the restore yet",
                        false)
                : new Outcome.Refused(
                        ErrorCode.CONDITION_FAILED, "the restore has ended, or another one has replaced it", false);
    }

    /** A retry passes, because its refusal would leave the outcome unknown. */
    public static Outcome.@Nullable Refused findConnectionRefusal(Arrival arrival, long readBytes, boolean isRetry) {
        return readBytes > MAX_SMALL_EVALUATION_BYTES
                        && arrival.channel().getRequestClass() == RequestClass.SMALL
                        && !isRetry
                ? new Outcome.Refused(
                        ErrorCode.TOO_LARGE,
                        "the write reads " + readBytes + " bytes, but its connection is for small requests",
                        false)
                : null;
    }

    /**
     * Requests the removal of the seal at {@code position}, and runs {@code retry} after that or after a short delay. From {@code deadlineNanos}
     * on it returns a refusal instead.
     */
    public static Outcome.@Nullable Refused awaitUnsealing(
            WriteServices services, ArcReplica replica, Position position, long deadlineNanos, Runnable retry) {
        long nowNanos = services.context().getNanos();
        if (nowNanos - deadlineNanos >= 0) {
            return new Outcome.Refused(
                    ErrorCode.UNAVAILABLE,
                    "arc " + replica.getArcId() + " waits for the first partition of its root to remove a seal",
                    false);
        }
        RootDepths rootDepths =
                services.context().topology().get().getSettings().rootDepths();
        Position root = PositionCodec.truncate(position, rootDepths.getDepth(PositionCodec.decode(position)));
        services.legacy().requestUnsealing(replica.getArcId(), root, position);
        ArcStateMachine machine = Objects.requireNonNull(replica.findMachine());
        replica.await(() -> !machine.getSeals().containsPosition(position), nowNanos + UNSEAL_RETRY_NANOS, retry);
        return null;
    }
}
