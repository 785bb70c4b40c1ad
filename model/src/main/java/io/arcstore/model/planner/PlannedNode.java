package io.arcstore.model.planner;

import io.arcstore.model.Member;
import java.util.ArrayList;
import java.util.List;

/** The mutable state of one member during planning. {@link Layout} keeps it consistent with the arcs. */
final class PlannedNode {
    final int index;
    final Member member;
    final int zoneIndex;
    final int machineIndex;
    /** Whether the node is leaving or has failed, so that it must lose all replicas. */
    final boolean isEvacuating;

    final boolean isFailed;
    final boolean isInMaintenance;
    /** Whether the node may gain replicas and leaderships. */
    final boolean isEligible;
    /** The number of arcs shared with each other node, by node index. */
    final int[] sharedArcCounts;

    final long capacityBytes;
    final List<Copyset> copysets = new ArrayList<>();
    int peerCount;
    /** The sum of {@link PlannedArc#size} over the replicas of the node. */
    double size;

    /** The sum of {@link PlannedArc#getBytes} over the replicas of the node. */
    long byteCount;

    double initialSize;
    double targetSize;

    PlannedNode(
            int index,
            int nodeCount,
            Member member,
            int zoneIndex,
            int machineIndex,
            boolean isInMaintenance,
            PlanInput input) {
        this.index = index;
        this.member = member;
        this.zoneIndex = zoneIndex;
        this.machineIndex = machineIndex;
        this.isEvacuating = member.isLeaving() || input.failedNodeIds().contains(member.id());
        this.isFailed = input.failedNodeIds().contains(member.id());
        this.isInMaintenance = isInMaintenance;
        this.isEligible =
                !isFailed && !isInMaintenance && !input.avoidedNodeIds().contains(member.id()) && !member.isLeaving();
        this.capacityBytes = input.capacityBytes().getOrDefault(member.id(), Long.MAX_VALUE);
        this.sharedArcCounts = new int[nodeCount];
    }

    String getId() {
        return member.id();
    }

    double getExcess() {
        return size - targetSize;
    }

    /** Returns the excess as a fraction of the target size, which an evacuating node does not have. */
    double getDeviation() {
        return size / targetSize - 1;
    }

    /**
     * Compares {@code counts}, which is indexed by node, in proportion to weight. The result is positive if moving one
     * unit from {@code donor} to {@code receiver} makes the counts more even, and zero if it makes no difference.
     */
    static int compareCounts(int[] counts, PlannedNode donor, PlannedNode receiver) {
        return Double.compare(
                (counts[donor.index] - 0.5) / donor.member.weight(),
                (counts[receiver.index] + 0.5) / receiver.member.weight());
    }

    void addSharedArcs(PlannedNode peer, int arcCount) {
        int before = sharedArcCounts[peer.index];
        sharedArcCounts[peer.index] += arcCount;
        peerCount += Integer.signum(before + arcCount) - Integer.signum(before);
    }
}
