package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskFaultTest extends Scenario {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void emptyOrOldDiskFormsNoMajorityWithALaggingReplica(boolean isEmpty) {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        checker.awaitConvergence();
        DiskImage image = isEmpty ? DiskImage.EMPTY : cluster.getNode("n1").copyDisk();
        MessageHold appends = holdMessagesTo("n3", RaftMessage.Append.class);
        client.put(PROFILE, NEW_VALUE).awaitValue();
        enableUntilHealed(getLoop("n2")::setPaused);

        restartNodes(List.of("n1"), () -> cluster.getNode("n1").restoreDisk(image));
        appends.stopCapturing();
        cluster.runFor(3 * DEMOTION_NANOS);

        assertThat(awaitErrorCode(client.get(PROFILE))).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(inspector.findLeader(ARC_ID)).isNull();
        healCluster();
        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
    }

    @Test
    void leaderThatMissedAMoveStepsDownAlthoughAnOldDiskFollowsIt() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        checker.awaitConvergence();
        DiskImage image = cluster.getNode("n2").copyDisk();
        getLoop("n1").setPaused(true);
        Runnable reconnection = cluster.isolateNodes("n1");
        moveArc(ARC_ID, List.of("n2", "n1", "n4"));
        client.put(PROFILE, NEW_VALUE).awaitValue();
        cluster.runFor(SECOND);

        restartNodes(List.of("n2"), () -> cluster.getNode("n2").restoreDisk(image));
        reconnection.run();
        getLoop("n1").setPaused(false);

        cluster.awaitHealthy();
        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
    }

    @Test
    void powerLossOfOneNodeAndThenOfAllLosesNothingAcknowledged() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        getDisk("n1").dropAllUnsyncedWritesOnCrash();
        restartNodes(List.of("n1"));
        client.put(PROFILE, NEW_VALUE).awaitValue();
        cluster.awaitHealthy();
        for (String nodeId : cluster.getNodeIds()) {
            getDisk(nodeId).setLogHung(true);
            getDisk(nodeId).dropAllUnsyncedWritesOnCrash();
        }
        Reply<Long> unsyncedWrite = client.put(BILLING, NEW_VALUE);
        cluster.runFor(500 * MILLISECOND);

        restartNodes(cluster.getNodeIds());
        unsyncedWrite.awaitValue();

        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
        assertThat(client.awaitJson(BILLING)).isEqualTo(NEW_VALUE);
    }

    @Test
    void lastCopyRebuildsTwoEmptiedDisks() {
        client.put(PROFILE, NEW_VALUE).awaitValue();
        checker.awaitConvergence();

        restartNodes(
                cluster.getNodeIds(),
                () -> Stream.of("n1", "n2", "n5", "n6")
                        .forEach(nodeId -> cluster.getNode(nodeId).restoreDisk(DiskImage.EMPTY)));

        assertThat(createClientOf("n1").awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
    }

    @Test
    void failedSyncIsNotAcknowledged() {
        holdMessagesTo("n3", RaftMessage.Append.class);
        getDisk("n2").failNextSync(() -> restartNodes(List.of("n2")));

        assertThat(awaitErrorCode(client.put(PROFILE, NEW_VALUE))).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }

    @Test
    void leaderWithAHungDiskIsReplaced() {
        enableUntilHealed(getDisk("n1")::setLogHung);
        enableUntilHealed(getDisk("n1")::setStoreHung);

        client.put(PROFILE, OLD_VALUE).awaitValue();
        client.write(List.of(Mutation.patch(PROFILE, NEW_VALUE))).awaitValue();
        cluster.runFor(2 * SECOND);

        assertThat(inspector.findLeader(ARC_ID)).isIn("n2", "n3");
    }

    @Test
    void fullDiskRefusesNewDataButServesReadsAndDeletes() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        enableUntilHealed(getDisk("n2")::setFull);
        cluster.runFor(SECOND);

        assertThat(awaitErrorCode(client.put(PROFILE, NEW_VALUE))).isEqualTo(ErrorCode.DISK_FULL);
        assertThat(client.awaitJson(PROFILE)).isEqualTo(OLD_VALUE);
        assertThat(awaitErrorCode(client.delete(PROFILE))).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void writeSurvivesADelayedAcknowledgementFromARolledBackNode(boolean recoversFirst) {
        DiskImage oldDisk = cluster.getNode("n2").copyDisk();
        MessageHold appendsToN3 = holdMessagesTo("n3", RaftMessage.Append.class);
        MessageHold acknowledgements = holdMessagesTo("n1", RaftMessage.AppendAccepted.class);
        client.setTimeout(30 * SECOND);
        Reply<Long> write = client.put(PROFILE, NEW_VALUE);
        awaitHeldMessage(acknowledgements);
        acknowledgements.stopCapturing();
        MessageHold appendsToN2 = holdMessagesTo("n2", RaftMessage.Append.class);
        restartNodes(List.of("n2"), () -> cluster.getNode("n2").restoreDisk(oldDisk));
        List<MessageHold> appends = List.of(appendsToN2, appendsToN3);
        if (recoversFirst) {
            appends.forEach(MessageHold::stopCapturing);
            cluster.awaitHealthy();
        }

        acknowledgements.release();
        cluster.runFor(10 * MILLISECOND);
        appends.forEach(MessageHold::stopCapturing);
        restartNodes(List.of("n1"), () -> cluster.runFor(5 * SECOND));
        write.awaitValue();

        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
    }
}
