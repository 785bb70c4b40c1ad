package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.raft.RaftNode;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProcessRestartTest extends Scenario {
    @ParameterizedTest
    @ValueSource(strings = {"n1", "n2", "n1 n2 n4 n5 n6"})
    void majorityServesAfterProcessRestartsWhileAnOwnerIsDead(String restartedIds) {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        cluster.getNode("n3").cutPower();
        cluster.runFor(2 * SECOND);

        restartProcesses(restartedIds.split(" "));

        assertThat(client.awaitJson(PROFILE)).isEqualTo(OLD_VALUE);
        client.put(PROFILE, NEW_VALUE).awaitValue();
    }

    @Test
    void oldDiskOnTheSameBootFormsNoMajorityWithALaggingReplica() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        checker.awaitConvergence();
        DiskImage oldDisk = cluster.getNode("n1").copyDisk();
        cluster.getNode("n3").kill();
        client.put(PROFILE, NEW_VALUE).awaitValue();
        cluster.getNode("n2").kill();
        cluster.getNode("n1").restoreDisk(oldDisk);

        restartProcesses("n1", "n3");

        assertThat(awaitErrorCode(client.get(PROFILE))).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void oldDiskFormsNoMajorityIfNoRunningPeerHasSeenItsLaterLog() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        checker.awaitConvergence();
        List.of("n3", "n4", "n5", "n6")
                .forEach(nodeId -> cluster.getNode(nodeId).kill());
        DiskImage oldDisk = cluster.getNode("n1").copyDisk();
        client.put(PROFILE, NEW_VALUE).awaitValue();
        cluster.getNode("n2").kill();
        cluster.getNode("n1").restoreDisk(oldDisk);

        restartProcesses("n1", "n3", "n4", "n5", "n6");

        assertThat(awaitErrorCode(client.get(PROFILE))).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void processKilledBeforeItsTermIsSyncedKeepsThatTermAndItsVote() {
        long incarnationId = getIncarnationId("n3", ARC_ID);
        client.put(PROFILE, OLD_VALUE).awaitValue();
        long term = electWithUnsyncedVoteOfN3();

        MessageHold consensus = holdMessagesTo("n3", PeerMessage.Consensus.class);
        restartProcesses("n3");
        long restartedTerm = inspector.findReplica("n3", ARC_ID).getRaft().getTerm();
        consensus.release();

        assertThat(restartedTerm).as("the term of the vote").isEqualTo(term);
        assertThat(getIncarnationId("n3", ARC_ID)).isEqualTo(incarnationId);
        assertThat(client.awaitJson(PROFILE)).isEqualTo(OLD_VALUE);
        client.put(PROFILE, NEW_VALUE).awaitValue();
    }

    @Test
    void unsyncedTermDoesNotVouchForAnOldDisk() {
        long incarnationId = getIncarnationId("n3", ARC_ID);
        DiskImage oldDisk = cluster.getNode("n3").copyDisk();
        client.put(PROFILE, NEW_VALUE).awaitValue();
        electWithUnsyncedVoteOfN3();
        cluster.getNode("n3").kill();
        cluster.getNode("n3").restoreDisk(oldDisk);

        restartProcesses("n3");

        assertThat(getIncarnationId("n3", ARC_ID)).isNotEqualTo(incarnationId);
    }

    @Test
    void childWhoseCreationWasNotSyncedIsANewIncarnation() {
        long incarnationId = getIncarnationId("n3", ARC_ID);
        getDisk("n3").setLogHung(true);
        getDisk("n3").dropAllUnsyncedWritesOnCrash();
        long childId = splitBefore(PROFILE);
        cluster.waitUntil("n3 has the child", () -> inspector.findReplica("n3", childId) != null);
        assertThat(getIncarnationId("n3", childId)).isEqualTo(incarnationId);

        restartProcesses("n3");

        cluster.waitUntil("n3 has the child again", () -> inspector.findReplica("n3", childId) != null);
        assertThat(getIncarnationId("n3", childId)).isNotEqualTo(incarnationId);
    }

    @Test
    void childOfAnUnflushedSplitRemainsAVoter() {
        splitBefore(PROFILE);
        client.put(PROFILE, NEW_VALUE).awaitValue();
        checker.awaitConvergence();
        OWNERS.forEach(nodeId -> getDisk(nodeId).dropAllUnsyncedWritesOnCrash());
        cluster.getNode("n3").cutPower();

        restartProcesses("n1", "n2");

        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
    }

    /** Kills the leader n1, and returns the term of its successor. */
    private long electWithUnsyncedVoteOfN3() {
        checker.awaitConvergence();
        getDisk("n3").setLogHung(true);
        getDisk("n3").dropAllUnsyncedWritesOnCrash();
        cluster.getNode("n1").kill();
        RaftNode successor = inspector.findReplica("n2", ARC_ID).getRaft();
        cluster.waitUntil("n2 is elected", successor::isLeader);
        return successor.getTerm();
    }

    private void restartProcesses(String... nodeIds) {
        List.of(nodeIds).forEach(nodeId -> cluster.getNode(nodeId).kill());
        List.of(nodeIds).forEach(nodeId -> cluster.getNode(nodeId).start());
        cluster.runFor(MILLISECOND);
    }

    private long getIncarnationId(String nodeId, long arcId) {
        return inspector.findReplica(nodeId, arcId).getRaft().getSelf().incarnationId();
    }
}
