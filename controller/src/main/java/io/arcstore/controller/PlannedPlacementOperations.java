package io.arcstore.controller;

import io.arcstore.model.Placement;
import io.arcstore.model.Split;
import io.arcstore.model.Topology;
import io.arcstore.model.planner.Plan;
import java.util.Iterator;

/**
 * Writes one plan into as many epochs as it needs. A placement operation whose arc has changed since the plan was made is dropped,
 * as is one whose epoch does not commit: the next plan starts from what was requested, and makes up for it.
 */
final class PlannedPlacementOperations {
    private final Topology planned;
    private final ReportTable reports;
    private final Iterator<Plan.OwnerChange> moves;
    private final Iterator<Plan.LeaderChange> leaderChanges;
    private final Iterator<Plan.SplitRequest> splits;

    PlannedPlacementOperations(Topology planned, Plan plan, ReportTable reports) {
        this.planned = planned;
        this.reports = reports;
        moves = plan.moves().iterator();
        leaderChanges = plan.leaderChanges().iterator();
        splits = plan.splits().iterator();
    }

    /** Adds placement operations until {@code draft} is full, and returns whether none is left. */
    boolean addTo(TopologyDraft draft) {
        if (!TopologyDraft.isEquivalent(draft.getBase().getCluster(), planned.getCluster())) {
            return true;
        }
        while (!draft.isFull()) {
            if (moves.hasNext()) {
                requestMove(draft, moves.next());
            } else if (leaderChanges.hasNext()) {
                Plan.LeaderChange change = leaderChanges.next();
                draft.preferLeader(change.arcId(), change.nodeId());
            } else if (splits.hasNext()) {
                requestSplit(draft, splits.next());
            } else {
                return true;
            }
        }
        return false;
    }

    private void requestMove(TopologyDraft draft, Plan.OwnerChange move) {
        Placement row = draft.getRow(move.arcId());
        if (acceptsOperation(row) && !reports.dropsLastIntactOwner(row.arc(), move.targetOwners())) {
            draft.requestMove(move.arcId(), move.targetOwners());
        }
    }

    private void requestSplit(TopologyDraft draft, Plan.SplitRequest split) {
        Placement row = draft.getRow(split.arcId());
        if (row.move() == null && acceptsOperation(row)) {
            draft.requestSplit(
                    split.arcId(), (epoch, firstArcId) -> new Split.RangeSplit(epoch, firstArcId, split.boundaries()));
        }
    }

    /** An arc without a leader gets no placement operation, because its recovery would then wait for the new targets too. */
    private boolean acceptsOperation(Placement row) {
        Placement plannedRow = planned.getPlacement(row.arc().id());
        return row.split() == null
                && row.arc().splitEpoch() == plannedRow.arc().splitEpoch()
                && row.getTargetOwners().containsAll(plannedRow.getTargetOwners())
                && reports.findCurrentReport(row) != null;
    }
}
