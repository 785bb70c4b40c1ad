package io.arcstore.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.raft.VoteTracker.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

class VoteTrackerTest {
    private static final Voter A = new Voter("a", 1);
    private static final Voter B = new Voter("b", 2);
    private static final Voter C = new Voter("c", 3);
    private static final Voter D = new Voter("d", 4);
    private static final Voter RESTARTED_A = new Voter("a", 11);
    private static final Voter RESTARTED_B = new Voter("b", 12);
    private static final Voter RESTARTED_C = new Voter("c", 13);
    private static final Voter DEMOTED_C = new Voter("c", Voter.DEMOTED);
    private static final Membership FULL = new Membership(1, List.of(A, B, C), List.of());
    private static final Membership DEMOTED = new Membership(1, List.of(A, B, DEMOTED_C), List.of());

    @Test
    void majorityOfAdmittedInstancesIsAQuorum() {
        assertThat(getOutcome(FULL, A, B)).isEqualTo(Outcome.QUORUM);
        assertThat(getOutcome(FULL, A)).isEqualTo(Outcome.INSUFFICIENT);
    }

    @Test
    void restartedVoterDoesNotCompleteAQuorum() {
        assertThat(getOutcome(FULL, A, RESTARTED_B)).isEqualTo(Outcome.INSUFFICIENT);
    }

    @Test
    void survivorThatIsInEveryQuorumSuffices() {
        assertThat(getOutcome(DEMOTED, A, RESTARTED_B)).isEqualTo(Outcome.SURVIVORS);
        assertThat(getOutcome(DEMOTED, RESTARTED_A, RESTARTED_B)).isEqualTo(Outcome.INSUFFICIENT);
        assertThat(getOutcome(DEMOTED, A, RESTARTED_C)).isEqualTo(Outcome.INSUFFICIENT);
    }

    @Test
    void restartedVotersNeedEveryInvolvedNode() {
        VoteTracker voteTracker = createVoteTracker(RESTARTED_A, RESTARTED_B, RESTARTED_C);
        assertThat(voteTracker.getOutcome(FULL, List.of("a", "b", "c"), List.of()))
                .isEqualTo(Outcome.ALL_NODES);
        assertThat(voteTracker.getOutcome(FULL, List.of("a", "b", "c", "d"), List.of()))
                .isEqualTo(Outcome.INSUFFICIENT);
    }

    @Test
    void lostNodesAreNotAwaitedButAMajorityMustRemain() {
        assertThat(createVoteTracker(RESTARTED_A, RESTARTED_B).getOutcome(FULL, FULL.getNodeIds(), List.of("c")))
                .isEqualTo(Outcome.ALL_NODES);
        assertThat(createVoteTracker(RESTARTED_A).getOutcome(FULL, FULL.getNodeIds(), List.of("b", "c")))
                .isEqualTo(Outcome.INSUFFICIENT);
    }

    @Test
    void jointMembershipNeedsAMajorityOfBothSets() {
        Membership joint = new Membership(2, List.of(B, C, D), List.of(A, B, C));
        assertThat(getOutcome(joint, A, B)).isEqualTo(Outcome.INSUFFICIENT);
        assertThat(getOutcome(joint, C, D)).isEqualTo(Outcome.INSUFFICIENT);
        assertThat(getOutcome(joint, B, C)).isEqualTo(Outcome.QUORUM);
    }

    @Test
    void demotedVoterIsPromotedOnlyOnRequest() {
        VoteTracker voteTracker = createVoteTracker(A, RESTARTED_B, RESTARTED_C);
        assertThat(voteTracker.replaceIncarnationIds(DEMOTED, false).voters())
                .containsExactly(A, RESTARTED_B, DEMOTED_C);
        assertThat(voteTracker.replaceIncarnationIds(DEMOTED, true).voters())
                .containsExactly(A, RESTARTED_B, RESTARTED_C);
    }

    private static Outcome getOutcome(Membership membership, Voter... votes) {
        return createVoteTracker(votes).getOutcome(membership, membership.getNodeIds(), List.of());
    }

    private static VoteTracker createVoteTracker(Voter... votes) {
        VoteTracker voteTracker = new VoteTracker();
        for (Voter vote : votes) {
            voteTracker.addVote(
                    vote.nodeId(),
                    new RaftMessage.VoteReply(1, 1, vote.incarnationId(), true, false, false, false, false));
        }
        return voteTracker;
    }
}
