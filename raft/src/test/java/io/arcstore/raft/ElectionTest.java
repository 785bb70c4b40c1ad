package io.arcstore.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.raft.RaftMessage.VoteReply;
import io.arcstore.raft.RaftMessage.VoteRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class ElectionTest {
    private final ScriptedGroup group = new ScriptedGroup("a", "b", "c");

    @Test
    void newGroupElectsOneLeaderAndAdmitsEveryNode() {
        assertThat(group.getLeaderIds()).containsExactly("a");
        assertThat(group.getNode("a").replica.getLiveVoters()).containsExactly("a", "b", "c");
    }

    @Test
    void idleGroupNeedsNoMessageAndNoTimer() {
        group.propose("x");
        int sentCount = group.sentCount;
        group.run();
        assertThat(group.sentCount).isEqualTo(sentCount);
        assertThat(group.runTick()).isFalse();
    }

    @Test
    void isolatedLeaderStepsDownAndIsReplaced() {
        group.propose("x");
        group.isolate("a");
        group.run();
        assertThat(group.getLeaderIds()).containsExactly("b");
        assertThat(group.getNode("a").replica.getAwaitedNodes()).containsExactly("b", "c");
        assertThat(group.getNode("b").getCommittedCommands()).containsExactly("x");
    }

    @Test
    void returningFollowerDoesNotChangeTheTerm() {
        long term = group.getNode("a").replica.getTerm();
        group.isolate("c");
        group.run();
        group.reconnect("c");
        group.run();
        assertThat(group.getNodes()).allMatch(node -> node.replica.getTerm() == term);
    }

    @Test
    void followerThatLacksACommittedEntryIsNotElected() {
        group.isolate("b");
        group.propose("x");
        group.isolate("a");
        group.reconnect("b");
        group.run();
        assertThat(group.getLeaderIds()).containsExactly("c");
        assertThat(group.getNode("b").getCommittedCommands()).containsExactly("x");
    }

    @Test
    void instanceVotesForOneRoundPerTerm() {
        RaftNode voter = group.getNode("c").replica;
        long term = voter.getTerm() + 1;
        group.shouldHold = envelope -> true;
        voter.step("a", new VoteRequest(term, 11, false, 100, term - 1));
        voter.step("b", new VoteRequest(term, 12, false, 100, term - 1));
        voter.step("a", new VoteRequest(term, 13, false, 100, term - 1));
        voter.step("a", new VoteRequest(term, 11, false, 100, term - 1));
        assertThat(group.heldMessages)
                .extracting(envelope -> ((VoteReply) envelope.message()).isGranted())
                .containsExactly(true, false, false, true);
    }

    @Test
    void voteAfterARestoredRecoveryTermWaitsForTheDisk() {
        ScriptedNode voter = group.getNode("c");
        RaftLog log = voter.replica.getLog();
        long term = log.getCurrentTerm() + RaftHost.RECOVERY_TERM_GAP;
        log.restoreUnsyncedTerm(term);
        voter.replica = new RaftNode(voter.replica.getSelf(), log, voter);
        group.shouldHold = envelope -> true;

        voter.replica.step("a", new VoteRequest(term + 1, 11, false, 100, term));

        assertThat(group.heldMessages).isEmpty();
        voter.completeWrites();
        assertThat(group.heldMessages)
                .extracting(envelope -> ((VoteReply) envelope.message()).isGranted())
                .containsExactly(true);
    }

    @Test
    void survivorsElectALeaderWhenOneVoterRestartedAndAnotherIsDemoted() {
        group.isolate("c", PeerState.DEMOTABLE);
        group.propose("x");
        group.isControllerAvailable = false;
        group.restart("a", List.of());
        group.run();
        assertThat(group.getLeaderIds()).containsExactly("b");
        group.propose("y");
        assertThat(group.getNode("a").getCommittedCommands()).containsExactly("x", "y");
    }

    @Test
    void nodeOnAnOldDiskAndAStaleNodeWaitForTheCurrentCopy() {
        List<LogSlice> oldDisk = List.copyOf(group.getNode("a").disk);
        group.isolate("c");
        group.propose("x");
        group.isolate("b");
        group.restart("a", oldDisk);
        group.reconnect("c");
        group.run();
        assertThat(group.getLeaderIds()).isEmpty();
        assertThat(group.getNode("c").replica.getAwaitedNodes()).containsExactly("b");

        group.reconnect("b");
        group.run();
        assertThat(group.getNodes())
                .allSatisfy(node -> assertThat(node.getCommittedCommands()).containsExactly("x"));
    }

    @Test
    void restartOfAllVotersElectsTheMostCurrentLog() {
        group.propose("x");
        group.restart("a", List.of());
        group.restart("b", List.of());
        group.restart("c");
        group.run();
        assertThat(group.getLeaderIds()).containsExactly("c");
        assertThat(group.getNode("a").getCommittedCommands()).containsExactly("x");
    }

    @Test
    void restartOfAllVotersWaitsForTheController() {
        group.isControllerAvailable = false;
        List.of("a", "b", "c").forEach(group::restart);
        group.run();
        assertThat(group.getLeaderIds()).isEmpty();

        group.isControllerAvailable = true;
        group.run();
        assertThat(group.getLeaderIds()).hasSize(1);
    }

    @Test
    void restartOfAllVotersWaitsForAMissingNodeUntilItIsDeclaredLost() {
        group.propose("x");
        group.isolate("c");
        List.of("a", "b", "c").forEach(group::restart);
        group.run();
        assertThat(group.getLeaderIds()).isEmpty();

        group.isControllerAvailable = false;
        group.lostNodes = List.of("c");
        group.run();
        group.propose("y");
        assertThat(group.getNode("b").getCommittedCommands()).containsExactly("x", "y");
    }
}
