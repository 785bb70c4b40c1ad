package io.arcstore.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * The reasons of one node to believe that the cluster has continued beyond its disk.
 *
 * @param clientEpoch the highest epoch of this history that a client has reported, or 0
 * @param silentSeeds configured seeds that were never members, and have not answered
 * @param rivalEpoch 0, or the epoch of a history that supersedes that of the node, which then serves no document
 */
public record StalenessEvidence(long clientEpoch, List<String> silentSeeds, long rivalEpoch) {
    /** Describes the evidence against disks that have reached {@code storedEpoch}. */
    public List<String> describeAgainst(long storedEpoch) {
        List<String> reasons = new ArrayList<>();
        if (rivalEpoch > 0) {
            reasons.add("another history of this cluster has reached epoch " + rivalEpoch + " and supersedes this one");
        }
        if (clientEpoch > storedEpoch) {
            reasons.add("a client has seen epoch " + clientEpoch);
        }
        silentSeeds.forEach(seed -> reasons.add("seed " + seed + " is silent and was never a member"));
        return reasons;
    }
}
