package io.arcstore.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.raft.Ballot.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

class BallotTest {
    private static final Voter A = new Voter("a", 1);
    private static final Voter B = new Voter("b", 2);
    private static final Voter C = new Voter("c", 3);
    private static final Voter D = new Voter("d", 4);
    private static final Voter RESTARTED_A = new Voter("a", 11);
    private static final Voter RESTARTED_B = new Voter("b", 12);
    private static final Voter RESTARTED_C = new Voter("c", 13);
    private static final Voter VACANT_C = new Voter("c", Voter.VACANT);
    private static final Membership FULL = new Membership(1, List.of(A, B, C), List.of());
    private static final Membership DEMOTED = new Membership(1, List.of(A, B, VACANT_C), List.of());

    @Test
    void majorityOfSeatedInstancesIsAQuorum() {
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
        Ballot ballot = createBallot(RESTARTED_A, RESTARTED_B, RESTARTED_C);
        assertThat(ballot.getOutcome(FULL, List.of("a", "b", "c"), List.of())).isEqualTo(Outcome.ALL_NODES);
        assertThat(ballot.getOutcome(FULL, List.of("a", "b", "c", "d"), List.of()))
                .isEqualTo(Outcome.INSUFFICIENT);
    }

    @Test
    void lostNodesAreNotAwaitedButAMajorityMustRemain() {
        assertThat(createBallot(RESTARTED_A, RESTARTED_B).getOutcome(FULL, FULL.getNodeIds(), List.of("c")))
                .isEqualTo(Outcome.ALL_NODES);
        assertThat(createBallot(RESTARTED_A).getOutcome(FULL, FULL.getNodeIds(), List.of("b", "c")))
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
    void vacantSeatIsFilledOnlyOnRequest() {
        Ballot ballot = createBallot(A, RESTARTED_B, RESTARTED_C);
        assertThat(ballot.replaceTokens(DEMOTED, false).voters()).containsExactly(A, RESTARTED_B, VACANT_C);
        assertThat(ballot.replaceTokens(DEMOTED, true).voters()).containsExactly(A, RESTARTED_B, RESTARTED_C);
    }

    private static Outcome getOutcome(Membership membership, Voter... votes) {
        return createBallot(votes).getOutcome(membership, membership.getNodeIds(), List.of());
    }

    private static Ballot createBallot(Voter... votes) {
        Ballot ballot = new Ballot();
        for (Voter vote : votes) {
            ballot.addVote(vote.nodeId(), new RaftMessage.VoteReply(1, 1, vote.token(), true, false, false));
        }
        return ballot;
    }
}
