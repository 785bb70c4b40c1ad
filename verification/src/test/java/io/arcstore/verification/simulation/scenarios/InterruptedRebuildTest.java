package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.raft.LogPosition;
import io.arcstore.raft.RaftLog;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.MessageHold;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A damaged replica crashes after it has deleted its old state, and before it has stored that of its snapshot. */
class InterruptedRebuildTest extends DamageScenario {
    /** What the restart finds. */
    enum ImportFile {
        /** As after any crash. The restart completes the installation. */
        KEPT,
        /** As after a rollback to release 0.3.1. The replica restarts with its log and without a state. */
        DELETED
    }

    @ParameterizedTest
    @EnumSource
    void followerKeepsTheEntriesThatItAcknowledgedDuringTheTransfer(ImportFile file) {
        cluster.getNode("n3").restoreDisk(DiskImage.EMPTY);
        MessageHold chunks = beginRebuild("n2");
        client.put(PROFILE, NEW_VALUE).awaitValue();
        LogPosition acknowledged = getLog("n2").getEnd();

        interruptInstallation("n2", chunks, file);
        holdMessagesTo("n2", PeerMessage.SnapshotChunk.class);
        restartNodes(OWNERS);
        cluster.runFor(3 * SECOND);

        assertThat(inspector.findReplica("n2", ARC_ID).findMachine() == null).isEqualTo(file == ImportFile.DELETED);
        assertThat(getLog("n2").getPosition(acknowledged.index())).isEqualTo(acknowledged);
        if (file == ImportFile.DELETED) {
            assertThat(getLog("n2").getEnd()).isEqualTo(acknowledged);
        }
    }

    @ParameterizedTest
    @EnumSource
    void formerLeaderWithTheLatestLogRecoversItsState(ImportFile file) {
        cluster.getNode("n3").restoreDisk(DiskImage.EMPTY);
        MessageHold appends = holdMessagesTo("n2", RaftMessage.Append.class);
        client.put(BILLING, NEW_VALUE);
        cluster.runFor(SECOND / 5);
        cluster.getNode("n2").cutPower();
        cluster.getNode("n2").start();

        interruptInstallation("n1", beginRebuild("n1"), file);
        appends.stopCapturing();
        restartNodes(OWNERS);

        cluster.awaitHealthy();
        assertThat(client.awaitJson(PROFILE)).isEqualTo(OLD_VALUE);
    }

    @Test
    void completedInstallationKeepsTheOnlyCopyOfTheLatestWrites() {
        loseTheSourceOfAnInterruptedInstallation(ImportFile.KEPT);

        cluster.awaitHealthy();

        assertThat(client.awaitJson(BILLING)).isEqualTo(NEW_VALUE);
        assertThat(listSavedValues("n2")).isEmpty();
    }

    @Test
    void logThatNoStateConnectsToIsSavedAndDiscardedByAnAcceptedLoss() {
        loseTheSourceOfAnInterruptedInstallation(ImportFile.DELETED);
        cluster.runFor(10 * SECOND);
        assertThat(inspector.findLeader(ARC_ID)).isNull();
        assertThat(cluster.getNode("n2").getProcess().getStatus().replicas())
                .anyMatch(ReplicaStatus::isBlockedByLogLoss);

        checker.allowLostCommits();
        OWNERS.forEach(nodeId -> operator.callNode(nodeId, new Request.DeclareNodesLost(List.of(), true)));
        cluster.awaitHealthy();

        assertThat(listSavedValues("n2")).containsExactly(NEW_VALUE);
        // The history cannot express a loss, so the lost document is deleted before a client reads it again.
        cluster.createClient().delete(BILLING).awaitValue();
    }

    private void loseTheSourceOfAnInterruptedInstallation(ImportFile file) {
        cluster.getNode("n3").kill();
        client.put(BILLING, OLD_VALUE).awaitValue();
        cluster.waitUntil("n2 has begun a checkpoint", () -> getCounter("n2", "checkpoints") > 0);
        cluster.runFor(5 * SECOND);
        client.put(BILLING, NEW_VALUE).awaitValue();
        interruptInstallation("n2", beginRebuild("n2"), file);
        restartNodes(OWNERS, () -> cluster.getNode("n1").restoreDisk(DiskImage.EMPTY));
    }

    private MessageHold beginRebuild(String nodeId) {
        MessageHold chunks = holdMessagesTo(nodeId, PeerMessage.SnapshotChunk.class);
        damageOrders(nodeId, 0, 1);
        callNode(nodeId, new ScrubRequest.VerifyFiles());
        awaitHeldMessage(chunks);
        return chunks;
    }

    private void interruptInstallation(String nodeId, MessageHold chunks, ImportFile file) {
        // Each of the two flushes of the installation then takes 400 ms.
        getDisk(nodeId).setAddedLatency(SECOND / 10);
        chunks.release();
        cluster.waitUntil(
                nodeId + " has deleted its state",
                () -> inspector.findReplica(nodeId, ARC_ID).findMachine() == null);
        getDisk(nodeId).dropAllUnsyncedWritesOnCrash();
        cluster.runFor(SECOND / 2);
        SimulatedNode node = cluster.getNode(nodeId);
        node.cutPower();
        if (file == ImportFile.DELETED) {
            node.removeImportFiles();
        }
    }

    private RaftLog getLog(String nodeId) {
        return inspector.findReplica(nodeId, ARC_ID).getRaft().getLog();
    }
}
