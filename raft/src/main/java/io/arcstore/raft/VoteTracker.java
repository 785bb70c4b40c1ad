package io.arcstore.raft;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The votes of one election round, and what they entitle the candidate to.
 *
 * <p>Every vote says that the log of the candidate is at least as up to date as that of the voter. A vote whose incarnation id
 * is in the membership comes from an instance that remembers all it has acknowledged. Any other vote comes from a
 * restarted node, whose disk may be an old copy.
 */
final class VoteTracker {
    enum Outcome {
        INSUFFICIENT,
        /** An ordinary Raft election. */
        QUORUM,
        /** A majority of the nodes voted, and every commit included one of the instances among them that remember. */
        SURVIVORS,
        /**
         * Every node that can hold a replica voted, so the candidate is as up to date as any surviving current copy.
         * That list of nodes must be confirmed after the votes, because an emptied former owner also votes.
         */
        ALL_NODES,
        /** A majority of the voters has whole logs, which the configuration declares current. It needs the same confirmation. */
        TRUSTED_MAJORITY
    }

    private final Map<String, Long> incarnationIds = new LinkedHashMap<>();
    private final Set<String> nodesWithLostEntries = new LinkedHashSet<>();
    private final Set<String> nodesWithWholeLog = new LinkedHashSet<>();
    private final Set<String> nodesWithOldCopy = new LinkedHashSet<>();

    private boolean isLossRefused;

    void addVote(String nodeId, RaftMessage.VoteReply vote) {
        isLossRefused |= vote.refusesLoss();
        incarnationIds.put(nodeId, vote.incarnationId());
        if (vote.isOldCopy()) {
            nodesWithOldCopy.add(nodeId);
        }
        if (vote.hasLostEntries()) {
            nodesWithLostEntries.add(nodeId);
        } else if (!vote.isEmpty()) {
            nodesWithWholeLog.add(nodeId);
        }
    }

    /**
     * Returns whether a member has lost entries, and a majority without any whole log can have committed one of them. Learners
     * do not count: the entry that made one a member would have needed such a majority too.
     */
    boolean mayHaveLostCommit(Membership membership) {
        Set<String> unverifiedNodes = new LinkedHashSet<>(membership.getNodeIds());
        unverifiedNodes.removeAll(nodesWithWholeLog);
        int setSize = membership.isJoint()
                ? Math.min(membership.voters().size(), membership.outgoing().size())
                : membership.voters().size();
        return !Collections.disjoint(nodesWithLostEntries, unverifiedNodes) && unverifiedNodes.size() > setSize / 2;
    }

    /** Returns whether a member has an old copy, and no other has a whole log that may be the current one. */
    boolean hasOnlyOldCopies(Membership membership) {
        List<String> nodeIds = membership.getNodeIds();
        return !Collections.disjoint(nodesWithOldCopy, nodeIds)
                && nodeIds.stream().filter(nodesWithWholeLog::contains).allMatch(nodesWithOldCopy::contains);
    }

    boolean isLossRefused() {
        return isLossRefused;
    }

    /** Returns whether every possible commit included a node whose vote comes from a whole log that is no known old copy. */
    boolean coversEveryCommit(Membership membership) {
        return membership.intersectsEveryQuorum(
                voter -> nodesWithWholeLog.contains(voter.nodeId()) && !nodesWithOldCopy.contains(voter.nodeId()));
    }

    /** Returns whether a majority has voted with whole logs, and no vote is known to come from an old or a damaged disk. */
    boolean hasWholeMajority(Membership membership) {
        return nodesWithOldCopy.isEmpty()
                && nodesWithLostEntries.isEmpty()
                && membership.hasQuorum(voter -> nodesWithWholeLog.contains(voter.nodeId()));
    }

    List<String> getVoterIds() {
        return List.copyOf(incarnationIds.keySet());
    }

    Outcome getOutcome(Membership membership, List<String> requiredNodes, List<String> lostNodes) {
        if (membership.hasQuorum(this::hasInstanceVoted)) {
            return Outcome.QUORUM;
        }
        if (membership.hasQuorum(this::hasNodeVoted) && membership.intersectsEveryQuorum(this::hasInstanceVoted)) {
            return Outcome.SURVIVORS;
        }
        boolean isComplete = requiredNodes.stream()
                .allMatch(nodeId -> incarnationIds.containsKey(nodeId) || lostNodes.contains(nodeId));
        return isComplete
                        && replaceIncarnationIds(membership, !lostNodes.isEmpty())
                                .hasQuorum(this::hasInstanceVoted)
                ? Outcome.ALL_NODES
                : Outcome.INSUFFICIENT;
    }

    /**
     * Makes the current instances of the nodes that voted the voters. A demoted voter normally stays demoted: promoting one
     * would allow commits without the survivors on which a later {@link Outcome#SURVIVORS} election relies.
     */
    Membership replaceIncarnationIds(Membership membership, boolean promotesDemotedVoters) {
        return membership.mapVoters(voter -> voter.isDemoted() && !promotesDemotedVoters
                ? voter
                : new Voter(voter.nodeId(), incarnationIds.getOrDefault(voter.nodeId(), voter.incarnationId())));
    }

    private boolean hasNodeVoted(Voter voter) {
        return incarnationIds.containsKey(voter.nodeId());
    }

    private boolean hasInstanceVoted(Voter voter) {
        return incarnationIds.getOrDefault(voter.nodeId(), Voter.DEMOTED) == voter.incarnationId();
    }
}
