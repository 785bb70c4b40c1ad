package io.arcstore.model;

import java.util.List;

/**
 * The descriptor of an arc. It is part of the replicated state of the arc, which is its only source of truth: the
 * topology and the clients hold copies that can be behind.
 *
 * @param revision increases with every change of the descriptor, and from a parent to the arcs split from it, so that
 *     the newer of two overlapping descriptors is known
 * @param firstIndex the log index at which the arc was split from its parent; its own entries are above it
 * @param moveEpoch the epoch of the last {@link Move} that the arc has completed, or of its creation
 * @param splitEpoch the epoch of the last {@link Split} that the arc has completed or came from, or 0
 */
public record Arc(
        long id,
        long revision,
        long firstIndex,
        Extent extent,
        List<String> owners,
        Fence fence,
        long moveEpoch,
        long splitEpoch) {
    /** The id of the arc that stores the topology. It lies above all document positions and is never fenced or split. */
    public static final long CONTROLLER_ID = 0;

    public static final Extent CONTROLLER_EXTENT = new Extent(Interval.ofSubtree(Position.MAX), null);

    /** Returns the descriptor of an arc that is created with the cluster, in epoch 1. */
    public static Arc createInitial(long id, Extent extent, List<String> owners) {
        return new Arc(id, 1, 1, extent, owners, Fence.NONE, 1, 0);
    }

    /** Returns the placement epoch that last changed this arc. */
    public long getEpoch() {
        return Math.max(fence.epoch(), Math.max(moveEpoch, splitEpoch));
    }

    public Arc withFence(Fence newFence) {
        return new Arc(id, revision + 1, firstIndex, extent, owners, newFence, moveEpoch, splitEpoch);
    }

    public Arc withOwners(List<String> newOwners, long epoch) {
        return new Arc(id, revision + 1, firstIndex, extent, newOwners, fence, epoch, splitEpoch);
    }

    /** Returns the same revision with {@code visibleExtent}, for a client that may not see the true one. */
    public Arc withExtent(Extent visibleExtent) {
        return new Arc(id, revision, firstIndex, visibleExtent, owners, fence, moveEpoch, splitEpoch);
    }

    /** Returns whether this descriptor was redacted to an empty extent. */
    public boolean isHidden() {
        return extent.interval().isEmpty();
    }

    /** Returns one of the arcs that a split of this arc yields: this arc itself, narrowed, if {@code childArcId} is its id. */
    public Arc createChildArc(long childArcId, Extent childArcExtent, long splitIndex, long epoch) {
        return new Arc(
                childArcId,
                revision + 1,
                childArcId == id ? firstIndex : splitIndex,
                childArcExtent,
                owners,
                fence,
                moveEpoch,
                epoch);
    }
}
