package io.arcstore.node.repair;

import io.arcstore.model.ErrorCode;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.core.PageActivity;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.protocol.RepairResponse;
import io.arcstore.protocol.Response;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Looks for damage that no read has met: it verifies the files of the node, and compares the replicas of the arcs that it leads. */
final class Scrubber {
    private static final long BACKGROUND_BYTES_PER_SECOND = 8 << 20;
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    // Each interval and the duration of its check add up to at most a day.
    private static final long VERIFICATION_INTERVAL_NANOS = TimeUnit.HOURS.toNanos(12);
    private static final long COMPARISON_INTERVAL_MILLIS = TimeUnit.HOURS.toMillis(20);

    /** The pause after a comparison that an owner could not take part in. */
    private static final long COMPARISON_RETRY_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** The lowest rate of the background verification on a node that serves pages. */
    private static final long MIN_BUSY_VERIFICATION_BYTES_PER_SECOND = 1 << 20;

    private static final long MAX_VERIFICATION_SECONDS = TimeUnit.HOURS.toSeconds(12);

    /** The limit of a requested scrub on a busy node. */
    private static final long BUSY_BYTES_PER_SECOND = 32 << 20;

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final PageActivity pages;
    private final SequencedSet<Long> dueArcIds = new LinkedHashSet<>();
    private long nextCheckNanos;
    private long nextVerificationNanos;
    private long nextComparisonNanos;
    private long lastCheckMillis;
    private boolean isComparing;
    private boolean isBusy;

    Scrubber(NodeContext context, ReplicaRegistry replicas, PageActivity pages) {
        this.context = context;
        this.replicas = replicas;
        this.pages = pages;
        this.nextComparisonNanos = context.getNanos();
        this.nextCheckNanos = nextComparisonNanos + CHECK_INTERVAL_NANOS;
        this.nextVerificationNanos = nextCheckNanos;
        this.lastCheckMillis = context.scheduler().getWallClockMillis();
    }

    void runMaintenance() {
        long nowNanos = context.getNanos();
        // A rare call would average over all the time since the previous one.
        isBusy = pages.isActive();
        if (nowNanos - nextVerificationNanos >= 0) {
            nextVerificationNanos = nowNanos + VERIFICATION_INTERVAL_NANOS;
            verifyFiles(computeVerificationRate(replicas.sumStoredBytes(), isBusy), _ -> {});
        }
        if (nowNanos - nextCheckNanos >= 0) {
            nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
            collectDueArcs();
        }
        if (!isComparing && !dueArcIds.isEmpty() && nowNanos - nextComparisonNanos >= 0) {
            compareDueArc(dueArcIds.removeFirst());
        }
    }

    /** Returns the bytes per second of a background verification of {@code storedBytes} of documents. */
    static long computeVerificationRate(long storedBytes, boolean isBusy) {
        return Math.max(
                Math.ceilDiv(storedBytes, MAX_VERIFICATION_SECONDS),
                isBusy ? MIN_BUSY_VERIFICATION_BYTES_PER_SECOND : BACKGROUND_BYTES_PER_SECOND);
    }

    /** Returns the rate of a step of {@code cluster scrub} that starts now. */
    long getRequestedBytesPerSecond() {
        long limit = context.topology().get().getSettings().migrationBytesPerSecond();
        return isBusy ? Math.min(limit, BUSY_BYTES_PER_SECOND) : limit;
    }

    void verifyFiles(long bytesPerSecond, Consumer<Response> callback) {
        context.store().verifyFiles(bytesPerSecond, damagedFileCount -> {
            context.counters().increment(Counter.FILE_VERIFICATIONS);
            context.counters().add(Counter.DAMAGED_FILES, damagedFileCount);
            callback.accept(new RepairResponse.FileVerification(damagedFileCount));
        });
    }

    void compareReplicas(long arcId, long bytesPerSecond, Consumer<Response> callback) {
        ArcReplica replica = replicas.find(arcId);
        if (replica == null || !replica.getRaft().canPropose()) {
            callback.accept(Response.ErrorResponse.of(
                    ErrorCode.NOT_OWNER, "node " + context.nodeId() + " does not lead arc " + arcId));
        } else {
            ReplicaComparison.startComparison(context, replica, bytesPerSecond, callback);
        }
    }

    /** Each arc is due at its own time of the week, so the schedule needs no stored state and survives restarts. */
    private void collectDueArcs() {
        long nowMillis = context.scheduler().getWallClockMillis();
        for (ArcReplica replica : replicas.getAll()) {
            long delayMillis =
                    Math.floorMod(HashCommon.mix(replica.getArcId()) - lastCheckMillis, COMPARISON_INTERVAL_MILLIS);
            if (replica.getRaft().isLeader() && delayMillis < nowMillis - lastCheckMillis) {
                dueArcIds.add(replica.getArcId());
            }
        }
        lastCheckMillis = nowMillis;
    }

    private void compareDueArc(long arcId) {
        isComparing = true;
        compareReplicas(arcId, BACKGROUND_BYTES_PER_SECOND, response -> {
            isComparing = false;
            if (response instanceof Response.ErrorResponse errorResponse
                    && errorResponse.code() != ErrorCode.NOT_OWNER) {
                dueArcIds.add(arcId);
                nextComparisonNanos = context.getNanos() + COMPARISON_RETRY_NANOS;
            }
        });
    }
}
