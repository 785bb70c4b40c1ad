package io.arcstore.controller;

import io.arcstore.model.Split;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Drafts an epoch with one placement operation that the planner did not choose, by the same rules as the controller. The simulator
 * commits these through {@link ControllerHost#commit}; no request reaches them.
 */
public final class ManualPlacementOperations {
    private ManualPlacementOperations() {}

    /** Drafts a move or, if a drain requires one first, a fence. No split of the arc may be pending. */
    public static TopologyDelta draftMove(Topology base, long arcId, List<String> targetOwners) {
        return draftEdit(base, draft -> draft.requestMove(arcId, targetOwners));
    }

    /** Drafts the split that {@code factory} creates from an epoch and a first arc id. No placement operation may be pending. */
    public static TopologyDelta draftSplit(Topology base, long arcId, BiFunction<Long, Long, Split> factory) {
        return draftEdit(base, draft -> draft.requestSplit(arcId, factory::apply));
    }

    public static TopologyDelta draftPreferredLeader(Topology base, long arcId, String nodeId) {
        return draftEdit(base, draft -> draft.preferLeader(arcId, nodeId));
    }

    private static TopologyDelta draftEdit(Topology base, Consumer<TopologyDraft> edit) {
        TopologyDraft draft = new TopologyDraft(base);
        edit.accept(draft);
        return draft.toDelta();
    }
}
