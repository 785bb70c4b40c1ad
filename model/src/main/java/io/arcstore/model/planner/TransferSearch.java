package io.arcstore.model.planner;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds and applies the best of the offered transfers. A transfer hands some arcs of one copyset from a donor to a
 * receiver. Transfers are ordered by {@link Rank}, and then by the bytes that they balance for each peer that they add.
 */
final class TransferSearch {
    /** A node is settled from this fraction below its target size. */
    static final double SETTLED_DEFICIT = 0.03;
    /** A node is settled up to this fraction above its target size. */
    static final double SETTLED_EXCESS = 0.02;
    /** The margin of a transfer that must be accepted even if it worsens the balance. */
    static final double MANDATORY = 0;

    /** The cost of a transfer that changes no peer set, in the unit of {@link #getPeerCost}. */
    private static final double BASE_COST = 1;

    private enum Rank {
        /** Neither node passes its settled range, and no bytes move twice. */
        DIRECT,
        /** Neither node passes its settled range, but one of them both gains and loses replicas. */
        INDIRECT,
        /** One arc that takes a node out of its settled range, from where it has to be balanced in turn. */
        CASCADING,
        /** A node exceeds the peer limit. */
        OVER_PEER_LIMIT
    }

    private record Transfer(
            List<PlannedArc> arcs, PlannedNode donor, PlannedNode receiver, Rank rank, double score, boolean isBatch) {}

    private final Layout layout;
    private final double margin;
    private @Nullable Transfer best;

    /**
     * Starts a search. With a {@code margin} of 1, an arc moves whenever that lowers the squared deviations of the two
     * nodes; a greater margin requires a gap between them that is wider by that factor.
     */
    TransferSearch(Layout layout, double margin) {
        this.layout = layout;
        this.margin = margin;
    }

    boolean hasResult() {
        return best != null;
    }

    /** Returns false if no transfer from {@code donor} to {@code receiver} can improve on the best one so far. */
    boolean isPromising(PlannedNode donor, PlannedNode receiver) {
        if (margin != MANDATORY && donor.size * receiver.targetSize <= receiver.size * donor.targetSize) {
            return false;
        }
        if (best == null || best.rank != Rank.DIRECT) {
            return true;
        }
        return receiver.size >= receiver.initialSize
                && getBenefit(donor, receiver, getGoalSize(donor, receiver)) > best.score * BASE_COST;
    }

    void offerTransfer(Copyset copyset, PlannedNode donor, PlannedNode receiver) {
        offerArcs(copyset, copyset.arcs, copyset.size, donor, receiver, isDirect(donor, receiver));
        if (donor.size > donor.initialSize) {
            // Passing on a replica that the donor gained in this plan copies no additional bytes.
            List<PlannedArc> gained =
                    copyset.arcs.stream().filter(arc -> arc.isAddedOwner(donor)).toList();
            if (!gained.isEmpty()) {
                offerArcs(
                        copyset,
                        gained,
                        gained.stream().mapToDouble(arc -> arc.size).sum(),
                        donor,
                        receiver,
                        true);
            }
        }
    }

    /** {@code arcs} belong to {@code copyset} and are ordered by descending size. */
    private void offerArcs(
            Copyset copyset,
            List<PlannedArc> arcs,
            double totalSize,
            PlannedNode donor,
            PlannedNode receiver,
            boolean isDirect) {
        double smallestSize = arcs.get(arcs.size() - 1).size;
        if (!isImprovement(donor, receiver, smallestSize) || !hasRoom(receiver, arcs.get(arcs.size() - 1))) {
            return;
        }
        boolean isBatch = canAbsorb(donor, receiver, smallestSize);
        double size = isBatch ? Math.min(totalSize, getGoalSize(donor, receiver)) : smallestSize;
        if (best != null && best.rank == Rank.DIRECT && getBenefit(donor, receiver, size) <= best.score * BASE_COST) {
            return;
        }
        boolean isWhole = size >= copyset.size || copyset.arcs.size() == 1;
        double cost = getPeerCost(copyset, donor, receiver, isWhole);
        Rank rank = !isBatch ? Rank.CASCADING : isDirect ? Rank.DIRECT : Rank.INDIRECT;
        double score = isBatch ? getBenefit(donor, receiver, size) / cost : getCascadingScore(donor, receiver, cost);
        if (isBetter(rank, score) && exceedsPeerLimit(layout, copyset, donor, receiver, isWhole)) {
            rank = Rank.OVER_PEER_LIMIT;
        }
        if (isBetter(rank, score)) {
            best = new Transfer(arcs, donor, receiver, rank, score, isBatch);
        }
    }

    private boolean isBetter(Rank rank, double score) {
        return best == null || rank.compareTo(best.rank) < 0 || (rank == best.rank && score > best.score);
    }

    /** Moves at least one replica and returns true, unless no offered transfer was acceptable. */
    boolean applyBest() {
        if (best == null) {
            return false;
        }
        PlannedNode donor = best.donor;
        PlannedNode receiver = best.receiver;
        double remainingSize = getGoalSize(donor, receiver);
        int changeCount = layout.getChangeCount();
        for (PlannedArc arc : best.isBatch ? List.copyOf(best.arcs) : List.<PlannedArc>of()) {
            if (arc.size / 2 <= remainingSize
                    && hasRoom(receiver, arc)
                    && canAbsorb(donor, receiver, arc.size)
                    && isImprovement(donor, receiver, arc.size)) {
                layout.moveReplica(arc, donor, receiver);
                remainingSize -= arc.size;
            }
        }
        if (layout.getChangeCount() == changeCount) {
            layout.moveReplica(best.arcs.get(best.arcs.size() - 1), donor, receiver);
        }
        return true;
    }

    /** Returns whether the transfer adds a peer to a node that then has too many. */
    static boolean exceedsPeerLimit(
            Layout layout, Copyset copyset, PlannedNode donor, PlannedNode receiver, boolean isWhole) {
        int addedCount = 0;
        for (PlannedNode owner : copyset.owners) {
            if (owner.index != donor.index && !owner.isEvacuating && owner.sharedArcCounts[receiver.index] == 0) {
                addedCount++;
                if (owner.peerCount >= layout.maxPeerCount && !(isWhole && isOnlyLink(copyset, donor, owner))) {
                    return true;
                }
            }
        }
        return addedCount > 0 && receiver.peerCount + addedCount > layout.maxPeerCount;
    }

    /** Returns whether {@code first} and {@code second} are peers only through {@code copyset}. */
    static boolean isOnlyLink(Copyset copyset, PlannedNode first, PlannedNode second) {
        return first.sharedArcCounts[second.index] == copyset.arcs.size();
    }

    /** Charges for each added pair of peers, more for nodes that have many, and refunds for each removed pair. */
    private double getPeerCost(Copyset copyset, PlannedNode donor, PlannedNode receiver, boolean isWhole) {
        double cost = 0;
        for (PlannedNode owner : copyset.owners) {
            if (owner.index != donor.index) {
                if (owner.sharedArcCounts[receiver.index] == 0) {
                    cost += getPeerPrice(owner) + getPeerPrice(receiver);
                }
                if (isWhole && isOnlyLink(copyset, donor, owner)) {
                    cost -= getPeerPrice(owner) + getPeerPrice(donor);
                }
            }
        }
        return BASE_COST + Math.max(0, cost);
    }

    private double getPeerPrice(PlannedNode node) {
        double fill = 2.0 * node.peerCount / layout.maxPeerCount;
        return 1 + fill * fill;
    }

    private boolean isImprovement(PlannedNode donor, PlannedNode receiver, double size) {
        return margin == MANDATORY
                || donor.getDeviation() - receiver.getDeviation()
                        > margin * size * (1 / donor.targetSize + 1 / receiver.targetSize) / 2;
    }

    private boolean hasRoom(PlannedNode receiver, PlannedArc arc) {
        return margin == MANDATORY
                ? DiskRelief.hasRoomForRepair(receiver, arc.getBytes())
                : DiskRelief.hasRoom(receiver, arc.getBytes());
    }

    private boolean canAbsorb(PlannedNode donor, PlannedNode receiver, double size) {
        return receiver.getExcess() + size <= SETTLED_EXCESS * receiver.targetSize
                && (margin == MANDATORY || donor.getExcess() - size >= -SETTLED_DEFICIT * donor.targetSize);
    }

    /** An unsettled node aims halfway into its settled range; a settled node offers the rest of its settled range. */
    private double getGoalSize(PlannedNode donor, PlannedNode receiver) {
        double supply = donor.getExcess();
        if (supply <= SETTLED_EXCESS * donor.targetSize) {
            supply += SETTLED_DEFICIT * donor.targetSize;
        } else {
            supply -= SETTLED_EXCESS / 2 * donor.targetSize;
        }
        double demand = -receiver.getExcess();
        if (demand <= SETTLED_DEFICIT * receiver.targetSize) {
            demand += SETTLED_EXCESS * receiver.targetSize;
        } else {
            demand -= SETTLED_DEFICIT / 2 * receiver.targetSize;
        }
        return margin == MANDATORY ? demand : Math.min(supply, demand);
    }

    /** Counts the bytes that bring both nodes nearer to their targets twice. */
    private static double getBenefit(PlannedNode donor, PlannedNode receiver, double size) {
        return size + Math.max(0, Math.min(size, Math.min(donor.getExcess(), -receiver.getExcess())));
    }

    /** Prefers the widest gap between the nodes. It is negative for a mandatory transfer, so a batch scores higher. */
    private double getCascadingScore(PlannedNode donor, PlannedNode receiver, double cost) {
        double donorDeviation = margin == MANDATORY ? -1 : donor.getDeviation();
        return donorDeviation - receiver.getDeviation() - SETTLED_EXCESS * (1 - BASE_COST / cost);
    }

    private static boolean isDirect(PlannedNode donor, PlannedNode receiver) {
        return donor.size <= donor.initialSize && receiver.size >= receiver.initialSize;
    }
}
