package io.arcstore.model;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A row of the arc table: the descriptor that the arc last reported, and the placement operations that it has still to carry out.
 * The leader of the arc reads the placement operations and commits them in its own log. A move and a split are never pending together.
 *
 * @param updatedEpoch the epoch that last changed this row
 * @param desiredFence pending while its epoch is above that of the fence of {@code arc}
 */
public record Placement(
        long updatedEpoch,
        Arc arc,
        String preferredLeader,
        Fence desiredFence,
        @Nullable Move move,
        @Nullable Split split) {
    public boolean isFencePending() {
        return isFencePending(arc);
    }

    /** Returns whether a replica with the descriptor {@code applied} has still to commit the desired fence. */
    public boolean isFencePending(Arc applied) {
        return desiredFence.epoch() > applied.fence().epoch();
    }

    /**
     * Returns whether the desired fence is the next change of {@code applied}. A split must raise the epoch of the arc, or a scan by the
     * route of the whole arc would miss the children. So it precedes a fence of the same or a later epoch.
     */
    public boolean isFenceNext(Arc applied) {
        return isFencePending(applied)
                && (split == null || split.epoch() <= applied.splitEpoch() || split.epoch() > desiredFence.epoch());
    }

    /** Returns the fence after the pending one, if there is one. */
    public Fence getTargetFence() {
        return isFencePending() ? desiredFence : arc.fence();
    }

    /** Returns whether a move or a split is pending. */
    public boolean isChanging() {
        return move != null || split != null;
    }

    /** Returns the owners after the pending move, if there is one. */
    public List<String> getTargetOwners() {
        return move == null ? arc.owners() : move.targetOwners();
    }

    /** Returns every node that may hold a voting replica. Any other node deletes its replica. */
    public List<String> getInvolvedNodes() {
        return move == null
                ? arc.owners()
                : Stream.concat(arc.owners().stream(), move.involvedNodes().stream())
                        .distinct()
                        .toList();
    }
}
