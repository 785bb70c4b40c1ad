package io.arcstore.protocol;

import io.arcstore.model.format.OptionalField;
import java.util.ArrayList;
import java.util.List;

/**
 * The reasons of one node to believe that the cluster has continued beyond its disk.
 *
 * @param clientEpoch the highest epoch of this history that a client has reported, or 0
 * @param silentSeeds configured seeds that were never members, and have not answered
 * @param rivalEpoch 0, or the epoch of a history that may supersede that of the node, which then serves no document
 * @param watermarkEpoch 0, or an epoch that an earlier process of the node has seen and that its disk lacks
 * @param isRivalAnswering whether a node of the history of {@code rivalEpoch} is running and reachable
 * @param rolledBackArcId 0, or an arc that has lost a write which it acknowledged to a client. The node then serves no document.
 * @param provisionalEpoch see {@link SignedHistory#provisionalEpoch}. The node serves no document if {@code clientEpoch} is later.
 */
public record StalenessEvidence(
        long clientEpoch,
        List<String> silentSeeds,
        long rivalEpoch,
        @OptionalField(1) long watermarkEpoch,
        @OptionalField(2) boolean isRivalAnswering,
        @OptionalField(3) long rolledBackArcId,
        @OptionalField(4) long provisionalEpoch) {
    /** Returns whether the node serves no document because of this evidence. */
    public boolean stopsNode() {
        return rivalEpoch > 0 || rolledBackArcId > 0 || (provisionalEpoch > 0 && clientEpoch > provisionalEpoch);
    }

    /** Returns the lowest epoch that disks must have reached to refute this evidence, or Long.MAX_VALUE if none does. */
    public long getRequiredEpoch() {
        return describeAgainst(Long.MAX_VALUE).isEmpty() ? Math.max(clientEpoch, watermarkEpoch) : Long.MAX_VALUE;
    }

    /** Describes the evidence against disks that have reached {@code storedEpoch}. */
    public List<String> describeAgainst(long storedEpoch) {
        List<String> reasons = new ArrayList<>();
        if (rivalEpoch > 0) {
            reasons.add(
                    "another history of this cluster has reached epoch " + rivalEpoch + " and conflicts with this one");
        }
        if (rolledBackArcId > 0) {
            reasons.add("arc " + rolledBackArcId + " lacks a write that it has acknowledged to a client");
        }
        if (clientEpoch > storedEpoch) {
            reasons.add("a client has seen epoch " + clientEpoch);
        }
        if (watermarkEpoch > storedEpoch) {
            reasons.add("a node had reached epoch " + watermarkEpoch + " before it started on its present disk");
        }
        silentSeeds.forEach(seed -> reasons.add("seed " + seed + " is silent and was never a member"));
        return reasons;
    }
}
