package io.arcstore.protocol;

import io.arcstore.model.Feature;
import io.arcstore.model.Position;
import io.arcstore.model.Since;
import io.arcstore.model.Usage;
import io.arcstore.model.format.Tag;
import java.util.List;

/** An answer to a {@link ControllerRequest}. */
public sealed interface ControllerResponse extends Response {
    /** The change is part of {@code epoch}. */
    @Tag(2509)
    record Committed(long epoch) implements ControllerResponse {}

    /**
     * What a change of the members would move, with the placement operations that are already pending.
     *
     * @param splitCount how many arcs would be split first
     * @param storedBytes the logical size of all replicas
     */
    @Tag(57179)
    record PlanPreview(long epoch, int splitCount, List<PlannedMove> moves, long storedBytes)
            implements ControllerResponse {}

    /**
     * How far the arcs are with the fences of {@code epoch}. A drain has succeeded only when {@code drainedNodeIds}
     * contains its nodes and {@code pendingArcIds} is empty.
     *
     * @param fencedArcCount the arcs that refuse writes, or will
     * @param pendingArcIds the arcs that have not yet reported the fence that was requested
     */
    @Tag(32666)
    record FenceProgress(
            long epoch, List<String> drainedNodeIds, int arcCount, int fencedArcCount, List<Long> pendingArcIds)
            implements ControllerResponse {
        public boolean isDraining() {
            return !drainedNodeIds.isEmpty();
        }

        /** Returns whether the drain of {@code nodeIds}, or if that is empty the resume, is still in force. */
        public boolean isInForce(List<String> nodeIds) {
            return nodeIds.isEmpty() ? !isDraining() : drainedNodeIds.containsAll(nodeIds);
        }
    }

    /**
     * The state of the members after a drain.
     *
     * @param laggingNodeIds the members that have not confirmed the epoch of the request
     * @param stopSafety whether {@code drainedNodeIds} can be stopped
     */
    @Tag(25200)
    record DrainReport(List<String> drainedNodeIds, List<String> laggingNodeIds, StopSafety stopSafety)
            implements ControllerResponse {}

    /** The drain stays in force. */
    @Tag(48513)
    record ResumeRefused(List<Blocker> blockers) implements ControllerResponse {}

    /** Whether the topology of {@code epoch} has the requested partitions. They move to other nodes afterwards. */
    @Tag(7352)
    record SplitProgress(long epoch, boolean isComplete) implements ControllerResponse {}

    /** Estimates for the roots that stand out, in descending order. */
    @Tag(48775)
    record RootRanking(List<HotRoot> hottest, List<LargeRoot> largest) implements ControllerResponse {
        public static final RootRanking EMPTY = new RootRanking(List.of(), List.of());
    }

    /** The indexes of {@code epoch}, in the order of their creation. */
    @Tag(9108)
    @Since(Feature.INDEXES)
    record IndexList(long epoch, List<IndexStatus> indexes) implements ControllerResponse {}

    /** The rate at which documents of a root are written or deleted. */
    record HotRoot(Position root, double writesPerSecond) {}

    /** The size of one copy of a root. */
    record LargeRoot(Position root, Usage usage) {}

    /** A node that prevents a resume. */
    record Blocker(String node, String reason) {}

    /** One arc that {@code targetNodes} would copy and {@code sourceNodes} would delete. */
    record PlannedMove(long arcId, List<String> sourceNodes, List<String> targetNodes, Usage usage) {}
}
