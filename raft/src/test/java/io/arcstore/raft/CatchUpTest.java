package io.arcstore.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatchUpTest {
    private static final int MISSED_ENTRY_COUNT = 100;
    private static final String COMMAND = "x".repeat(8 << 10);

    private final ScriptedGroup group = new ScriptedGroup("a", "b", "c");
    private final ScriptedNode leader = group.getNode("a");
    private final ScriptedNode follower = group.getNode("c");

    @BeforeEach
    void reconnectFollowerWithoutBudget() {
        group.isolate("c");
        for (int count = 0; count < MISSED_ENTRY_COUNT; count++) {
            leader.propose(COMMAND);
        }
        group.run();
        leader.catchUpBudgetBytes = 0;
        group.reconnect("c");
        group.run();
    }

    @Test
    void missedEntriesAreSentAsTheHostAdmitsThem() {
        assertThat(follower.getCommittedCommands().size()).isZero();

        leader.catchUpBudgetBytes = 16L * COMMAND.length();
        group.run();
        assertThat(follower.getCommittedCommands().size()).isEqualTo(16);

        leader.catchUpBudgetBytes = Long.MAX_VALUE;
        group.run();
        assertThat(follower.getCommittedCommands().size()).isEqualTo(MISSED_ENTRY_COUNT);
        assertThat(group.runTick()).isFalse();
    }

    @Test
    void followerThatDropsAppendsIsNotSentItsWholeBacklogAtEachRetry() {
        leader.catchUpBudgetBytes = Long.MAX_VALUE;
        group.shouldHold = envelope -> envelope.receiverId().equals("c")
                && envelope.message() instanceof RaftMessage.Append append
                && !append.entries().isEmpty();
        long deadlineNanos = group.nowNanos + TimeUnit.SECONDS.toNanos(2);
        while (group.nowNanos < deadlineNanos) {
            group.runTick();
        }

        int droppedEntryCount = group.heldMessages.stream()
                .mapToInt(envelope ->
                        ((RaftMessage.Append) envelope.message()).entries().size())
                .sum();
        assertThat(droppedEntryCount).isBetween(MISSED_ENTRY_COUNT, 4 * MISSED_ENTRY_COUNT);
        group.shouldHold = envelope -> false;
        group.run();
        assertThat(follower.getCommittedCommands()).hasSize(MISSED_ENTRY_COUNT);
    }

    @Test
    void newEntriesDoNotIncreaseTheLag() {
        for (int count = 0; count < 30; count++) {
            leader.propose(COMMAND);
        }
        group.run();

        assertThat(leader.getCommittedCommands().size()).isEqualTo(MISSED_ENTRY_COUNT + 30);
        assertThat(follower.getCommittedCommands().size()).isEqualTo(30);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void commitDoesNotWaitForThePacingWhileTheDiskOfAnotherVoterHangs(String nodeId) {
        group.getNode(nodeId).isDiskHeld = true;
        long index = leader.propose("y");
        long deadlineNanos = group.nowNanos + TimeUnit.MILLISECONDS.toNanos(150);
        while (group.nowNanos < deadlineNanos) {
            group.runTick();
        }

        assertThat(leader.replica.getLog().getCommitIndex()).isGreaterThanOrEqualTo(index);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void demotedFollowerFormsAQuorumBeforeItsPacedCatchUpEnds(String lostNodeId) {
        group.isolate("c", PeerState.DEMOTABLE);
        group.run();
        assertThat(leader.getMembership().voters()).contains(new Voter("c", Voter.DEMOTED));
        group.reconnect("c");
        group.run();
        assertThat(follower.getCommittedCommands().size()).isLessThan(MISSED_ENTRY_COUNT);
        assertThat(leader.replica.getLiveVoters()).containsExactly("a", "b");

        group.isolate(lostNodeId);
        group.run();
        assertThat(group.getLeaderIds()).hasSize(1);
        group.propose("y");

        assertThat(follower.getCommittedCommands().size()).isEqualTo(MISSED_ENTRY_COUNT + 1);
    }

    @Test
    void followerThatTheQuorumNeedsIsNotPaced() {
        group.isolate("b");
        group.propose("y");

        assertThat(leader.getCommittedCommands().size()).isEqualTo(MISSED_ENTRY_COUNT + 1);
    }
}
