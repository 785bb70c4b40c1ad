package io.arcstore.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.raft.RaftMessage.TimeoutNow;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReconfigurationTest {
    private final ScriptedGroup group = new ScriptedGroup("a", "b", "c");
    private final ScriptedNode leader = group.getNode("a");

    @Test
    void moveWaitsUntilTheLearnerHasASnapshot() {
        ScriptedNode learner = group.addNode("d", null);
        group.setTargetConfiguration(new TargetConfiguration(2, List.of("a", "b", "d"), null));
        group.run();
        assertThat(learner.snapshotRequests).contains("a");
        assertThat(leader.getMembership().getNodeIds()).containsExactly("a", "b", "c");

        restoreFromLeader(learner);
        group.run();
        assertThat(leader.replica.getLiveVoters()).containsExactly("a", "b", "d");
        assertThat(leader.getMembership().epoch()).isEqualTo(2);
        assertThat(group.getNode("c").replica.isVoter()).isFalse();
    }

    @Test
    void jointMembershipCommitsNothingWithoutTheOldMajority() {
        restoreFromLeader(group.addNode("d", null));
        restoreFromLeader(group.addNode("e", null));
        group.shouldHold = envelope -> List.of("b", "c").contains(envelope.senderId());
        group.setTargetConfiguration(new TargetConfiguration(2, List.of("a", "d", "e"), null));
        group.run();
        group.propose("x");
        assertThat(leader.getMembership().isJoint()).isTrue();
        assertThat(leader.getCommittedCommands()).isEmpty();

        group.releaseHeldMessages();
        group.run();
        assertThat(leader.replica.getLiveVoters()).containsExactly("a", "d", "e");
        assertThat(group.getNode("e").getCommittedCommands()).containsExactly("x");
    }

    @Test
    void removedLeaderHandsOverToAMember() {
        restoreFromLeader(group.addNode("d", null));
        group.setTargetConfiguration(new TargetConfiguration(2, List.of("b", "c", "d"), null));
        group.run();
        assertThat(group.getLeaderIds()).containsExactly("b");
        assertThat(group.getNode("b").replica.getLiveVoters()).containsExactly("b", "c", "d");
    }

    @Test
    void deadVoterIsDemotedAndPromotedWhenItHasCaughtUp() {
        group.isolate("c", PeerState.DEMOTABLE);
        group.propose("x");
        assertThat(leader.getMembership().voters()).contains(new Voter("c", Voter.DEMOTED));

        group.reconnect("c");
        group.run();
        assertThat(leader.replica.getLiveVoters()).containsExactly("a", "b", "c");
    }

    @Test
    void demotionDoesNotShrinkTheMajority() {
        group.isolate("c", PeerState.DEMOTABLE);
        group.run();
        leader.propose("x");
        group.isolate("b", PeerState.DEMOTABLE);
        group.run();
        assertThat(leader.getCommittedCommands()).isEmpty();
        assertThat(group.getLeaderIds()).isEmpty();
    }

    @Test
    void leadershipMovesToThePreferredLeaderWithEveryProposal() {
        leader.propose("x");
        group.setTargetConfiguration(new TargetConfiguration(1, List.of("a", "b", "c"), "c"));
        group.run();
        assertThat(group.getLeaderIds()).containsExactly("c");
        assertThat(group.getNode("c").getCommittedCommands()).containsExactly("x");
    }

    @Test
    void leaderThatCannotLeadHandsOver() {
        leader.canLead = false;
        group.run();
        assertThat(group.getLeaderIds()).containsExactly("b");
    }

    @Test
    void slowLeaderCommitsAndHandsOverWithoutItsDisk() {
        leader.isDiskHeld = true;
        leader.speed = NodeSpeed.SLOW;
        group.getNode("b").speed = NodeSpeed.SLOW;
        leader.propose("x");
        group.run();
        assertThat(group.getLeaderIds()).containsExactly("c");
        assertThat(leader.getCommittedCommands()).containsExactly("x");
    }

    @Test
    void slowLeaderStaysUnlessAVoterIsKnownToBeFaster() {
        long term = leader.replica.getTerm();
        leader.speed = NodeSpeed.SLOW;
        group.getNode("b").speed = NodeSpeed.SLOW;
        group.getNode("c").speed = NodeSpeed.UNKNOWN;
        group.run();
        assertThat(leader.replica.getTerm()).isEqualTo(term);
        assertThat(leader.replica.canPropose()).isTrue();
    }

    @Test
    void slowNodeStandsForElectionAfterTheOthers() {
        group.getNode("b").speed = NodeSpeed.SLOW;
        long term = leader.replica.getTerm();
        group.isolate("a");
        group.run();
        assertThat(group.getLeaderIds()).containsExactly("c");
        assertThat(group.getNode("c").replica.getTerm()).isEqualTo(term + 1);
    }

    @Test
    void proposalsResumeWhenATransferTimesOut() {
        group.shouldHold = envelope -> envelope.message() instanceof TimeoutNow;
        group.setTargetConfiguration(new TargetConfiguration(1, List.of("a", "b", "c"), "c"));
        group.runTick();
        assertThat(leader.replica.canPropose()).isFalse();

        group.setTargetConfiguration(TargetConfiguration.NONE);
        group.run();
        assertThat(leader.replica.canPropose()).isTrue();
    }

    private void restoreFromLeader(ScriptedNode node) {
        RaftLog log = leader.replica.getLog();
        node.replica.restore(log.getLastIndex(), log.getLastTerm(), leader.getMembership());
    }
}
