package io.arcstore.model.planner;

import io.arcstore.model.Extent;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** The mutable state of one arc during planning. Only {@link Layout} changes its owners. */
final class PlannedArc {
    final Placement placement;
    final ArcLoad load;
    /** The hash of the root of which this arc holds only a partition. */
    final Optional<Long> splitRoot;
    /** The size for balancing, in bytes: see {@link ArcSizes}. */
    final double size;

    Copyset copyset;
    PlannedNode leader;

    PlannedArc(Placement placement, ArcLoad load, double size, Copyset copyset, PlannedNode leader) {
        this.placement = placement;
        this.load = load;
        this.splitRoot =
                HashRanges.findBoundaryInsideRoot(placement.arc().extent()).map(Position::getRootHash);
        this.size = size;
        this.copyset = copyset;
        this.leader = leader;
    }

    long getId() {
        return placement.arc().id();
    }

    Extent getExtent() {
        return placement.arc().extent();
    }

    long getBytes() {
        return load.usage().byteCount();
    }

    boolean isSplitting() {
        return placement.split() != null;
    }

    List<String> getOwnerIds() {
        return Arrays.stream(copyset.owners).map(PlannedNode::getId).toList();
    }

    /** Returns how many owners are not among the target owners in the topology. */
    int countAddedOwners() {
        int count = 0;
        for (PlannedNode owner : copyset.owners) {
            count += isAddedOwner(owner) ? 1 : 0;
        }
        return count;
    }

    boolean isAddedOwner(PlannedNode owner) {
        return !placement.getTargetOwners().contains(owner.getId());
    }

    boolean hasNewOwners() {
        return countAddedOwners() > 0
                || copyset.owners.length != placement.getTargetOwners().size();
    }
}
