package io.arcstore.routing;

import io.arcstore.model.Arc;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What is known of one arc. Only the descriptor and the low watermark affect correctness; the rest are hints. */
final class Route {
    /** The newest known descriptor with this id. */
    Arc arc;
    /** The highest log index of the arc that a response or its descriptor has shown. */
    long lowWatermark;

    /** When a response last showed a log index of the arc. */
    long lowWatermarkNanos = Long.MIN_VALUE / 2;

    @Nullable
    String leader;
    /** The owner that reads try first: the leader, unless that has refused a read. */
    @Nullable
    String reader;
    /** The preferred leader in the topology that the hints were last reset from. */
    @Nullable
    String preferredLeader;
    /** The owners, then the other nodes that may have a replica; null until computed for the current descriptor. */
    @Nullable
    List<Peer> candidates;

    /** When a call last asked a node other than the believed leader. It limits all calls to the arc together. */
    long lastPollNanos = Long.MIN_VALUE / 2;

    int pollCount;
    long readCount;

    /** The mean latency of the reads that an owner of this arc coordinated across arcs; other reads count as 0. */
    long crossArcLatencyNanos;

    Route(Arc arc) {
        this.arc = arc;
        // A child arc inherits the evictions of its parent, so a low watermark of 0 would cost the first writes a
        // refusal.
        this.lowWatermark = arc.splitEpoch() == 0 ? 0 : arc.firstIndex();
    }

    void setLeader(@Nullable String nodeId) {
        leader = nodeId;
        reader = nodeId;
    }

    void updateDescriptor(Arc descriptor) {
        if (descriptor.revision() > arc.revision()) {
            arc = descriptor;
            candidates = null;
            if (leader == null || !descriptor.owners().contains(leader)) {
                setLeader(null);
            }
        }
    }
}
