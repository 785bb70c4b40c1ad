package io.arcstore.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The node a leads, and stays reachable for the failure detector. A tick is 5 ms, and a message takes one. */
class LeaderCheckTest {
    private static final int REPLACEMENT_TICKS = 18;
    private static final int TICKS_PER_SECOND = 200;

    private final ScriptedGroup group = new ScriptedGroup("a", "b", "c");
    private final long initialTerm = getReplica("a").getTerm();

    @ParameterizedTest
    @ValueSource(strings = {"b", "c"})
    void followersReplaceASilentLeader(String requesterId) {
        holdMessagesFrom("a");

        requestChecks(requesterId, REPLACEMENT_TICKS);

        assertThat(group.getLeaderIds()).containsExactly("b");
        assertThat(group.getNode("b").replacedLeaderIds).containsExactly("a");
        assertThat(group.getNode("c").replacedLeaderIds).containsExactly("a");
    }

    @Test
    void followerWithTheLongerLogTakesOverAtOnce() {
        group.shouldHold = envelope -> envelope.receiverId().equals("b");
        group.propose("committed");
        holdMessagesFrom("a");

        requestChecks("b", REPLACEMENT_TICKS);

        assertThat(group.getLeaderIds()).containsExactly("c");
        group.run();
        assertThat(group.getNode("b").getCommittedCommands()).containsExactly("committed");
    }

    @Test
    void timelyLeaderEndsTheChecks() {
        requestChecks("b", 1);
        for (int tick = 0; tick < 6; tick++) {
            group.runTick();
        }

        assertThat(group.runTick()).isFalse();
        assertThat(getReplica("b").getTerm()).isEqualTo(initialTerm);
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "c"})
    void oneBadLinkDeposesNoLeader(String followerId) {
        group.shouldHold =
                envelope -> Set.of(envelope.senderId(), envelope.receiverId()).equals(Set.of("a", followerId));

        requestChecks(followerId, 2 * TICKS_PER_SECOND);

        assertThat(getReplica("b").getTerm()).isEqualTo(initialTerm);
    }

    @Test
    void uniformlySlowGroupKeepsItsLeader() {
        for (int round = 0; round < 50; round++) {
            group.shouldHold = envelope -> true;
            requestChecks("b", 10);
            group.releaseHeldMessages();
        }

        assertThat(getReplica("b").getTerm()).isEqualTo(initialTerm);
    }

    @Test
    void followerThatCannotLeadDeposesNoLeader() {
        group.getNode("c").canLead = false;
        holdMessagesFrom("a");

        requestChecks("b", TICKS_PER_SECOND);

        assertThat(getReplica("b").getTerm()).isEqualTo(initialTerm);
    }

    /** The replacements are due after about 0, 1, 3, 7 and 15 s. */
    @Test
    void replacementsBackOffWhileEveryLeaderIsLate() {
        group.shouldHold = envelope -> envelope.message() instanceof RaftMessage.LatencyReply
                && getReplica(envelope.senderId()).isLeader();

        for (int tick = 0; tick < 30 * TICKS_PER_SECOND; tick++) {
            group.getNodes().forEach(node -> node.replica.checkLeader());
            group.runTick();
        }

        assertThat(getReplica("b").getTerm()).isEqualTo(initialTerm + 5);
    }

    private void holdMessagesFrom(String nodeId) {
        group.shouldHold = envelope -> envelope.senderId().equals(nodeId);
    }

    private void requestChecks(String nodeId, int tickCount) {
        for (int tick = 0; tick < tickCount; tick++) {
            getReplica(nodeId).checkLeader();
            group.runTick();
        }
    }

    private RaftNode getReplica(String nodeId) {
        return group.getNode(nodeId).replica;
    }
}
