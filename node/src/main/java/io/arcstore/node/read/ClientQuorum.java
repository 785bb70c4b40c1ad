package io.arcstore.node.read;

import io.arcstore.protocol.Response;
import io.arcstore.raft.Membership;
import io.arcstore.raft.Voter;
import org.jspecify.annotations.Nullable;

/**
 * The voters whose answer to a probe of the client confirms a tentative result, because each is a quorum with the reader.
 *
 * @param probedVoter the one on the node that the client has named
 * @param otherIncarnationId that of one more, or 0
 */
record ClientQuorum(Voter probedVoter, long otherIncarnationId) {
    static final long ANY_INCARNATION_ID = Voter.DEMOTED;

    /** {@code ownVoters} is the bit set of the reader. Returns null unless {@code probedNodeId} completes a quorum. */
    static @Nullable ClientQuorum find(Membership membership, int ownVoters, String probedNodeId) {
        Voter probedVoter = null;
        long otherIncarnationId = 0;
        for (int index = 0; index < membership.voters().size(); index++) {
            Voter voter = membership.getVoter(index);
            int voters = voter.isDemoted() ? 0 : findVoterBits(membership, voter.nodeId(), voter.incarnationId());
            if ((voters & ~ownVoters) == 0 || !membership.isQuorum(ownVoters | voters)) {
                continue;
            }
            if (voter.nodeId().equals(probedNodeId)) {
                probedVoter = voter;
            } else {
                otherIncarnationId = voter.incarnationId();
            }
        }
        return probedVoter == null ? null : new ClientQuorum(probedVoter, otherIncarnationId);
    }

    /** Returns the bit set of the active voters of a node that have {@code incarnationId}. */
    static int findVoterBits(Membership membership, String nodeId, long incarnationId) {
        int voters = 0;
        for (int index = 0; index < membership.getVoterCount(); index++) {
            Voter voter = membership.getVoter(index);
            if (!voter.isDemoted()
                    && (incarnationId == ANY_INCARNATION_ID || voter.incarnationId() == incarnationId)
                    && voter.nodeId().equals(nodeId)) {
                voters |= 1 << index;
            }
        }
        return voters;
    }

    /**
     * Returns {@code result} with what the client compares to the answer of its probe.
     *
     * @param leaderTerm the term in which the reader is an established leader, or 0
     * @param scannedIndex the applied index before the scan
     */
    Response.TentativeResult createResult(
            Response.ReadResult result, long leaderTerm, long scannedIndex, boolean isNodeSlow) {
        return new Response.TentativeResult(
                result,
                leaderTerm,
                probedVoter.incarnationId(),
                otherIncarnationId,
                leaderTerm == 0 ? scannedIndex : 0,
                isNodeSlow);
    }
}
