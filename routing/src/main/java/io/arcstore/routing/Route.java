package io.arcstore.routing;

import io.arcstore.model.Arc;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What is known of one arc. Only the descriptor and the low watermark affect correctness; the rest are hints. */
final class Route {
    /** An arc that refuses all calls for longer is in an outage. */
    static final long MAX_FAILOVER_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** After this long without a refusal, nothing is known of an outage. */
    private static final long REFUSAL_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long EXCLUSION_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The newest known descriptor with this id. */
    Arc arc;
    /** The highest log index of the arc that a response or its descriptor has shown. */
    long lowWatermark;

    /** When a response last showed a log index of the arc. */
    long lowWatermarkNanos = Long.MIN_VALUE / 2;

    @Nullable
    String leader;
    /** The last owner that has named another node as a leader that it reaches, unless it has withdrawn that. */
    @Nullable
    Peer follower;

    /** The preferred leader in the topology that the hints were last reset from. */
    @Nullable
    String preferredLeader;
    /** The owners, then the other nodes that may have a replica; null until computed for the current descriptor. */
    @Nullable
    List<Peer> candidates;

    /** The candidates in the order in which reads prefer them; null until computed for the current descriptor. */
    @Nullable
    List<Peer> readOrder;

    /** Whether the score of the first peer of {@link #readOrder} has moved the reads to another. */
    boolean isFirstReaderAvoided;

    /** When a call last asked a node other than the believed leader. It limits all calls to the arc together. */
    long lastPollNanos = Long.MIN_VALUE / 2;

    /** When the arc may next get the report of a write that it lacks. */
    long nextReportNanos;

    int pollCount;
    long readCount;

    /** The mean latency of the reads that an owner of this arc coordinated across arcs; other reads count as 0. */
    long crossArcLatencyNanos;

    private @Nullable Peer excludedPeer;
    private long exclusionEndNanos;
    private long lastAnswerNanos = -1;

    /** The first and the last refusal since the last answer, or -1. */
    private long firstRefusalNanos = -1;

    private long lastRefusalNanos = -1;

    Route(Arc arc) {
        this.arc = arc;
        // A child arc inherits the evictions of its parent, so a low watermark of 0 would cost the first writes a
        // refusal.
        this.lowWatermark = arc.splitEpoch() == 0 ? 0 : arc.firstIndex();
    }

    void setLeader(@Nullable String nodeId) {
        leader = nodeId;
    }

    /** Makes reads avoid {@code peer} for a while, because it has no usable replica of this arc. */
    void excludePeer(@Nullable Peer peer, long nowNanos) {
        excludedPeer = peer;
        exclusionEndNanos = nowNanos + EXCLUSION_NANOS;
    }

    boolean isExcluded(Peer peer, long nowNanos) {
        return peer == excludedPeer && nowNanos < exclusionEndNanos;
    }

    void recordRefusal(long nowNanos) {
        if (!isRefusing(nowNanos)) {
            firstRefusalNanos = nowNanos;
        }
        lastRefusalNanos = nowNanos;
    }

    void recordAnswer(long nowNanos) {
        lastAnswerNanos = nowNanos;
        firstRefusalNanos = -1;
        lastRefusalNanos = -1;
    }

    boolean hasAnsweredAfter(long nanos) {
        return lastAnswerNanos > nanos;
    }

    boolean isInOutage(long nowNanos) {
        return isRefusing(nowNanos) && lastRefusalNanos - firstRefusalNanos >= MAX_FAILOVER_NANOS;
    }

    private boolean isRefusing(long nowNanos) {
        return lastRefusalNanos >= 0 && nowNanos - lastRefusalNanos < REFUSAL_EXPIRY_NANOS;
    }

    void updateDescriptor(Arc descriptor) {
        if (descriptor.revision() > arc.revision()) {
            arc = descriptor;
            candidates = null;
            readOrder = null;
            if (leader == null || !descriptor.owners().contains(leader)) {
                setLeader(null);
            }
        }
    }
}
