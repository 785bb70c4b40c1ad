package io.arcstore.model.planner;

import io.arcstore.model.Topology;
import java.util.ArrayList;
import java.util.List;

/**
 * Computes the moves, leader changes and splits that a topology needs.
 *
 * <p>Planning starts from the target owners of pending moves, so a topology with its plan committed yields an empty
 * plan. An arc with a pending split is not moved and one with a pending move is not split: the caller plans again when
 * those have completed.
 */
public final class Planner {
    /** A smaller root never loses its locality because of its size, however empty the cluster is. */
    public static final int MIN_ROOT_SPLIT_BYTES = 256 << 20;

    private Planner() {}

    /** Plans for {@code topology}, whose members already show any addition, removal or change of weight. */
    public static Plan plan(Topology topology, PlanInput input) {
        Layout layout = placeReplicas(topology, input);
        List<Plan.OwnerChange> moves = new ArrayList<>();
        List<Plan.LeaderChange> leaderChanges = new ArrayList<>();
        long movedBytes = 0;
        long movedDocuments = 0;
        for (PlannedArc arc : layout.arcs) {
            if (arc.hasNewOwners()) {
                moves.add(new Plan.OwnerChange(arc.getId(), arc.getOwnerIds()));
                movedBytes += arc.countAddedOwners() * arc.getBytes();
                movedDocuments += arc.countAddedOwners() * arc.load.usage().documentCount();
            }
            if (!arc.leader.getId().equals(arc.placement.preferredLeader())) {
                leaderChanges.add(new Plan.LeaderChange(arc.getId(), arc.leader.getId()));
            }
        }
        List<Plan.SplitRequest> splits =
                input.isRebalancingAllowed() ? SplitPlanner.planSplits(layout, topology) : List.of();
        return new Plan(moves, leaderChanges, splits, movedBytes, movedDocuments);
    }

    static Layout placeReplicas(Topology topology, PlanInput input) {
        Layout layout = new Layout(topology, input);
        OwnerRepair repair = new OwnerRepair(layout);
        repair.resizeController(input.isRebalancingAllowed());
        new ReplicaCountRepair(layout).resizeArcs();
        repair.evacuateNodes(input.replacements());
        if (input.isRebalancingAllowed()) {
            repair.separateOwners();
            new DiskRelief(layout).relieveNodes();
            new HotspotSpreader(layout).spreadArcs();
            new ByteBalancer(layout).balanceNodes();
        }
        LeaderBalancer leaders = new LeaderBalancer(layout);
        leaders.repairLeaders();
        if (input.isRebalancingAllowed()) {
            leaders.balanceLeaders();
        }
        return layout;
    }
}
