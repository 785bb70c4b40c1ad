package io.arcstore.model.planner;

import io.arcstore.model.Position;
import java.util.List;

/**
 * Placement operations to be committed together, in one epoch. No arc has both a move and a split.
 *
 * @param movedBytes the logical bytes that {@code moves} copy, counted once for each new replica
 * @param movedDocuments the documents that {@code moves} copy, counted once for each new replica
 */
public record Plan(
        List<OwnerChange> moves,
        List<LeaderChange> leaderChanges,
        List<SplitRequest> splits,
        long movedBytes,
        long movedDocuments) {
    /** New target owners, which supersede those of a pending move. */
    public record OwnerChange(long arcId, List<String> targetOwners) {}

    /** A new preferred leader, which is one of the target owners. */
    public record LeaderChange(long arcId, String nodeId) {}

    /** Ascending root boundaries strictly inside the arc. */
    public record SplitRequest(long arcId, List<Position> boundaries) {}

    public boolean isEmpty() {
        return moves.isEmpty() && leaderChanges.isEmpty() && splits.isEmpty();
    }
}
