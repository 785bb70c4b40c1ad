package io.arcstore.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.raft.RaftMessage.Append;
import io.arcstore.raft.RaftMessage.AppendAccepted;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicationTest {
    private final ScriptedGroup group = new ScriptedGroup("a", "b", "c");
    private final ScriptedNode leader = group.getNode("a");

    @Test
    void entryCommitsOnlyWhenDurableOnAMajority() {
        leader.isDiskHeld = true;
        group.getNode("b").isDiskHeld = true;
        group.propose("x");
        assertThat(leader.getCommittedCommands()).isEmpty();

        group.getNode("b").isDiskHeld = false;
        group.run();
        assertThat(leader.getCommittedCommands()).containsExactly("x");
    }

    @Test
    void lostAppendsAreSentAgain() {
        group.shouldHold = envelope -> envelope.message() instanceof Append;
        group.propose("x");
        group.shouldHold = envelope -> false;
        group.run();
        assertThat(group.getNode("c").getCommittedCommands()).containsExactly("x");
    }

    @Test
    void uncommittedEntryOfADeposedLeaderIsOverwrittenAlsoOnDisk() {
        leader.propose("lost");
        group.isolate("a");
        group.run();
        group.propose("kept");
        group.reconnect("a");
        group.run();
        assertThat(leader.getCommittedCommands()).containsExactly("kept");

        long lastIndex = leader.replica.getLog().getLastIndex();
        group.restart("a");
        assertThat(leader.replica.getLog().getTerm(lastIndex))
                .isEqualTo(group.getNode("b").replica.getTerm());
    }

    @Test
    void completionOfAnOverwrittenWriteIsNotAcknowledged() {
        ScriptedNode follower = group.getNode("c");
        long index = follower.replica.getLog().getLastIndex();
        long term = follower.replica.getTerm();
        group.shouldHold = envelope -> true;
        follower.replica.step("a", createAppend(term, index, term));
        follower.replica.flush();
        follower.replica.step("b", createAppend(term + 1, index, term));
        follower.replica.flush();

        follower.completeNextWrite();
        assertThat(group.heldMessages).isEmpty();
        follower.completeNextWrite();
        assertThat(group.heldMessages)
                .extracting(envelope -> ((AppendAccepted) envelope.message()).matchIndex())
                .containsExactly(index + 1);
    }

    @Test
    void restartedFollowerDoesNotCountTowardACommitUntilItIsAdmitted() {
        group.shouldHold = envelope -> envelope.senderId().equals("c");
        group.restart("b");
        leader.propose("x");
        group.run();
        assertThat(leader.getCommittedCommands()).isEmpty();

        group.releaseHeldMessages();
        group.run();
        assertThat(group.getNode("b").replica.isVoter()).isTrue();
        assertThat(group.getNode("b").getCommittedCommands()).containsExactly("x");
    }

    @Test
    void delayedAcknowledgementOfAReplacedInstanceDoesNotCommit() {
        List<LogSlice> oldDisk = List.copyOf(group.getNode("b").disk);
        long oldIncarnationId = group.getNode("b").replica.getSelf().incarnationId();
        group.restart("b", oldDisk);
        group.run();
        group.shouldHold = envelope -> envelope.senderId().equals("a");
        long index = leader.propose("x");
        group.run();

        leader.replica.step("b", new AppendAccepted(leader.replica.getTerm(), oldIncarnationId, index, 0, false));
        assertThat(leader.getCommittedCommands()).isEmpty();
    }

    @Test
    void followerBehindTheCompactedLogRequestsASnapshotAndContinuesAfterIt() {
        ScriptedNode follower = group.getNode("c");
        group.isolate("c");
        group.propose("x");
        RaftLog log = leader.replica.getLog();
        leader.replica.compactLog(log.getCommitIndex(), true);
        group.reconnect("c");
        group.run();
        assertThat(follower.snapshotRequests).contains("a");

        follower.replica.restore(log.getBaseIndex(), log.getLastTerm(), leader.getMembership());
        group.propose("y");
        assertThat(follower.getCommittedCommands()).containsExactly("y");
    }

    @Test
    void unforcedCompactionKeepsWhatAFollowerLacks() {
        group.isolate("c");
        group.propose("x");
        leader.replica.compactLog(leader.replica.getLog().getCommitIndex(), false);
        group.reconnect("c");
        group.run();
        assertThat(group.getNode("c").snapshotRequests).isEmpty();
        assertThat(group.getNode("c").getCommittedCommands()).containsExactly("x");
    }

    private static Append createAppend(long term, long previousIndex, long previousTerm) {
        Entry entry = new Entry(term, Entry.ALL_KEYS, new byte[] {1}, null);
        return new Append(term, previousIndex, previousTerm, List.of(entry), 0, 0, false);
    }
}
