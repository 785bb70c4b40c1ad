package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Request;
import io.arcstore.raft.LogPosition;
import io.arcstore.raft.RaftLog;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.LegacyWritePath;
import io.arcstore.verification.simulation.OnBothWritePaths;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.MessageHold;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to the shared log that its parity cannot repair. */
class LogLossTest extends Scenario {
    @Test
    void minorityGetsItsLostEntriesBack() {
        holdMessagesTo("n3", RaftMessage.Append.class);
        loseWrite(List.of("n1"), false);
        healCluster();

        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
    }

    @Test
    void lostRecordsCountAsDamage() {
        loseWrite(List.of("n1"), false);

        assertThat(getCounter("n1", "damage_detections")).isPositive();
        assertThat(getCounter("n2", "damage_detections")).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void lossOnAMajorityStopsOnlyItsArcUntilItIsAccepted(boolean isSecondDiskEmpty) {
        splitBefore(PROFILE);
        client.put(BILLING, OLD_VALUE).awaitValue();
        checker.awaitConvergence();
        MessageHold appends = holdMessagesTo("n3", RaftMessage.Append.class);
        // The write stays unacknowledged, so that the history remains linearizable. No owner can know that after its
        // restart.
        MessageHold acknowledgements = holdMessagesTo("n1", RaftMessage.AppendAccepted.class);
        loseWrite(List.of("n1", "n2"), isSecondDiskEmpty);
        List.of(appends, acknowledgements).forEach(MessageHold::stopCapturing);

        assertThat(client.awaitJson(BILLING)).isEqualTo(OLD_VALUE);
        assertThat(awaitErrorCode(client.get(PROFILE))).isEqualTo(ErrorCode.UNAVAILABLE);
        cluster.waitUntil("a checkpoint has deleted the damage", () -> getCounter("n1", "checkpoints") > 0);
        cluster.runFor(5 * SECOND);
        restartNodes(OWNERS);
        assertThat(awaitErrorCode(client.get(PROFILE))).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(cluster.getNode("n3").getProcess().getStatus().replicas())
                .filteredOn(ReplicaStatus::isBlockedByLogLoss)
                .hasSize(1);

        OWNERS.forEach(nodeId -> operator.callNode(nodeId, new Request.DeclareNodesLost(List.of(), true)));
        cluster.awaitHealthy();
        client.put(PROFILE, OLD_VALUE).awaitValue();
    }

    @Test
    void acceptedLossSavesTheWritesAfterTheLostEntry() {
        Map<String, Integer> startIndexes = countLogRecords(OWNERS);
        MessageHold acknowledgements = holdMessagesTo("n1", RaftMessage.AppendAccepted.class);
        String lostValue = createValue(0);
        client.put(BILLING, lostValue);
        cluster.runFor(200 * MILLISECOND);
        Map<String, Integer> endIndexes = countLogRecords(OWNERS);
        client.put(PROFILE, OLD_VALUE);
        client.put(ORDERS, OLD_VALUE);
        cluster.runFor(200 * MILLISECOND);
        client.put(PROFILE, NEW_VALUE);
        client.delete(ORDERS).awaitCompletion();
        cluster.runFor(2 * SECOND);
        restartWithLostLogRecords(startIndexes, endIndexes);
        acknowledgements.stopCapturing();
        cluster.waitUntil("a checkpoint has deleted the entries", () -> getCounter("n1", "checkpoints") > 0);

        OWNERS.forEach(nodeId -> operator.callNode(nodeId, new Request.DeclareNodesLost(List.of(), true)));
        cluster.awaitHealthy();

        // The client repeats the lost write, so a later entry can hold it too.
        assertThat(listSavedValues("n1", name -> !name.startsWith("superseded")).stream()
                        .filter(value -> !value.equals(lostValue))
                        .toList())
                .isEqualTo(List.of(NEW_VALUE));
    }

    @Test
    @LegacyWritePath
    void coordinatorSavesALostPartOfABatchBeforeItsNextCheckpoint() {
        restartWithLostLogRecords(writeUnflushedBatchPart(), countLogRecords(OTHER_NODES));
        cluster.runFor(90 * SECOND);
        assertThat(cluster.getNode("n1").copyDisk().formatLog()).doesNotContain(NEW_VALUE);

        checker.allowLostCommits();
        OTHER_NODES.forEach(nodeId -> callNode(nodeId, new Request.DeclareNodesLost(List.of(), true)));
        cluster.awaitHealthy();

        cluster.createClient().put(PROFILE, createValue(3)).awaitValue();
        assertThat(listSavedValues("n1")).containsExactly(NEW_VALUE);
    }

    /** The coordinator cannot distinguish this outage from one with intact logs, in which the erasure deadline applies. */
    @OnBothWritePaths
    void partOfABatchThatIsLostAfterTheCheckpointOfItsCoordinatorStopsItsPartition() {
        Map<String, Integer> startIndexes = writeUnflushedBatchPart();
        Map<String, Integer> endIndexes = countLogRecords(OTHER_NODES);
        restartNodes(OTHER_NODES, () -> {
            cluster.runFor(90 * SECOND);
            assertThat(cluster.getNode("n1").copyDisk().formatLog()).doesNotContain(NEW_VALUE);
            for (String nodeId : OTHER_NODES) {
                SimulatedNode node = cluster.getNode(nodeId);
                node.restoreDisk(node.copyDisk().withLostLogRecords(startIndexes.get(nodeId), endIndexes.get(nodeId)));
            }
        });
        cluster.runFor(20 * SECOND);

        assertThat(awaitErrorCode(client.get(PROFILE))).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(OTHER_NODES)
                .flatMap(nodeId ->
                        cluster.getNode(nodeId).getProcess().getStatus().replicas())
                .anyMatch(ReplicaStatus::isBlockedByLogLoss);

        checker.allowLostCommits();
        OTHER_NODES.forEach(nodeId -> callNode(nodeId, new Request.DeclareNodesLost(List.of(), true)));
        cluster.awaitHealthy();
        cluster.createClient().put(PROFILE, createValue(3)).awaitValue();
    }

    /** Writes a batch across two partitions, and returns the log record counts of {@code OTHER_NODES} from before it. */
    private Map<String, Integer> writeUnflushedBatchPart() {
        moveArc(splitBefore(PROFILE), OTHER_NODES);
        client.write(List.of(Mutation.put(BILLING, createValue(1)), Mutation.put(PROFILE, OLD_VALUE)))
                .awaitValue();
        // The record of this put shows a restart that the batch before it is committed.
        client.put(PROFILE, OLD_VALUE).awaitValue();
        cluster.runFor(SECOND);
        Map<String, Integer> startIndexes = countLogRecords(OTHER_NODES);
        client.write(List.of(Mutation.put(BILLING, createValue(2)), Mutation.put(PROFILE, NEW_VALUE)))
                .awaitValue();
        cluster.runFor(SECOND);
        OTHER_NODES.forEach(nodeId -> getDisk(nodeId).dropAllUnsyncedWritesOnCrash());
        return startIndexes;
    }

    @Test
    void oneWholeLogRepairsAMajorityThatKnowsWhatItLost() {
        loseWrite(List.of("n1", "n2"), false);

        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
    }

    @Test
    void admissionInTheStoreEndsALossThatTheLogStillRecords() {
        client.put(PROFILE, NEW_VALUE).awaitValue();
        checker.awaitIdle();
        MessageHold appends = holdMessagesTo("n2", RaftMessage.Append.class);
        restartNodes(List.of("n2"), () -> loseLastLogRecord("n2"));
        cluster.runFor(200 * MILLISECOND);
        getDisk("n2").setLogHung(true);
        appends.release();
        cluster.waitUntil("n2 has applied its admission", () -> inspector.isRecovered("n2"));
        // The store buffers its writes for a second.
        cluster.runFor(2 * SECOND);
        getDisk("n2").getStore().flush(() -> {});
        cluster.runFor(200 * MILLISECOND);

        getDisk("n2").dropAllUnsyncedWritesOnCrash();
        restartNodes(OWNERS, () -> loseLastLogRecord("n1"));

        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
    }

    @Test
    void repairedLossDoesNotAffectAReplicaThatIsCreatedLater() {
        restartNodes(List.of("n4"), () -> loseLastLogRecord("n4"));
        cluster.waitUntil("n4 has applied its admission", () -> inspector.isRecovered("n4"));
        cluster.runFor(200 * MILLISECOND);
        restartNodes(List.of("n4"));
        cluster.runFor(200 * MILLISECOND);

        // The snapshot becomes durable in the store, but the creation of its replica does not in the log.
        getDisk("n4").setLogHung(true);
        operator.requestMove(ARC_ID, List.of("n1", "n2", "n4")).awaitValue();
        cluster.waitUntil("n4 has installed a snapshot", () -> getCounter("n4", "snapshots_installed") > 0);
        holdMessagesTo("n4", RaftMessage.Append.class);
        getDisk("n4").dropAllUnsyncedWritesOnCrash();
        restartNodes(List.of("n4"));
        cluster.waitUntil("n4 has opened its replica", () -> inspector.findReplica("n4", ARC_ID) != null);

        assertThat(inspector.findReplica("n4", ARC_ID).getDurable().hasLostEntries())
                .isFalse();
    }

    /** The last listing of n2 shows its loss, and a later record ends it. The loss on n1 is then the only one. */
    @Test
    void childDoesNotInheritALossThatEndedAfterTheLastListing() {
        restartAsOldCopyWithLoss("n2").release();
        cluster.waitUntil(
                "the end of the loss is durable on n2",
                () -> inspector.isRecovered("n2") && !getDisk("n2").getLog().hasUnsyncedHardState());
        getDisk("n2").setLogHung(true);
        long childId = splitAndFlushStore("n2");

        restartNodes(OWNERS, () -> loseLastLogRecord("n1"));
        boolean isOldCopy = awaitReplicaLog("n2", childId).isOldCopy();

        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
        assertThat(isOldCopy).isFalse();
    }

    @Test
    void childWithoutARecordInheritsALossThatHasNotEnded() {
        MessageHold appends = restartAsOldCopyWithLoss("n2");
        getDisk("n2").setLogHung(true);
        appends.release();
        long childId = splitAndFlushStore("n2");

        restartNodes(List.of("n2"));
        RaftLog childLog = awaitReplicaLog("n2", childId);

        assertThat(childLog.getLostEnd()).isEqualTo(LogPosition.UNBOUNDED);
        assertThat(childLog.isOldCopy()).isTrue();
    }

    /** The lost records include the creation of the child, and the store has the second child before the log does. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void childThatIsCreatedAgainKeepsTheUnboundedLossOfItsParent(boolean isDamageDeleted) {
        client.put(BILLING, OLD_VALUE).awaitValue();
        checker.awaitIdle();
        SimulatedNode node = cluster.getNode("n2");
        int startIndex = node.copyDisk().getLogRecordCount();
        // The leader retains the split for n2, and the parent does not move away.
        MessageHold acknowledgements = holdMessages(
                envelope -> envelope.senderId().equals("n2") && envelope.carries(RaftMessage.AppendAccepted.class));
        holdMessages(envelope -> OTHER_NODES.contains(envelope.receiverId())
                && envelope.message() instanceof PeerMessage.Consensus consensus
                && consensus.arcId() == ARC_ID);
        long childId = splitBefore(PROFILE);
        client.put(PROFILE, NEW_VALUE).awaitValue();
        cluster.runFor(200 * MILLISECOND);
        holdMessages(envelope -> envelope.receiverId().equals("n2")
                && envelope.message() instanceof PeerMessage.Consensus consensus
                && consensus.arcId() == childId);
        MessageHold appends = holdMessagesTo("n2", RaftMessage.Append.class);
        getDisk("n2").dropAllUnsyncedWritesOnCrash();
        restartNodes(List.of("n2"), () -> {
            DiskImage image = node.copyDisk();
            node.restoreDisk(image.withLostLogRecords(startIndex, image.getLogRecordCount()));
        });
        cluster.runFor(200 * MILLISECOND);
        if (isDamageDeleted) {
            cluster.waitUntil("n2 has begun a checkpoint", () -> getCounter("n2", "checkpoints") > 0);
            cluster.runFor(5 * SECOND);
        }
        assertThat(inspector.findReplica("n2", childId)).isNull();

        getDisk("n2").setLogHung(true);
        acknowledgements.stopCapturing();
        appends.stopCapturing();
        cluster.waitUntil("n2 has applied the split again", () -> inspector.findReplica("n2", childId) != null);
        // The store buffers its writes for a second.
        cluster.runFor(2 * SECOND);
        getDisk("n2").getStore().flush(() -> {});
        cluster.runFor(200 * MILLISECOND);
        assertThat(inspector.findReplica("n2", childId).getDurable().hasLostEntries())
                .isTrue();
        getDisk("n2").dropAllUnsyncedWritesOnCrash();
        restartNodes(List.of("n2"));
        cluster.waitUntil("n2 has opened the child", () -> inspector.findReplica("n2", childId) != null);

        assertThat(inspector.findReplica("n2", childId).getDurable().hasLostEntries())
                .isTrue();
    }

    /** Writes the profile, and restarts {@code nodeId} behind its watermark. The returned hold delays its admission. */
    private MessageHold restartAsOldCopyWithLoss(String nodeId) {
        client.put(PROFILE, NEW_VALUE).awaitValue();
        checker.awaitIdle();
        cluster.getNode(nodeId).kill();
        loseLastLogRecord(nodeId);
        MessageHold appends = holdMessagesTo(nodeId, RaftMessage.Append.class);
        cluster.getNode(nodeId).start();
        cluster.runFor(200 * MILLISECOND);
        RaftLog log = awaitReplicaLog(nodeId, ARC_ID);
        assertThat(log.getLostEnd()).isEqualTo(LogPosition.UNBOUNDED);
        assertThat(log.isOldCopy()).isTrue();
        return appends;
    }

    /** Returns the id of a child that is durable in the store of {@code nodeId}, whose next crash drops all unsynced records. */
    private long splitAndFlushStore(String nodeId) {
        // Neither part of the split moves away.
        holdMessages(envelope -> OTHER_NODES.contains(envelope.receiverId())
                && envelope.message() instanceof PeerMessage.Consensus consensus
                && consensus.arcId() >= ARC_ID);
        long childId = splitBefore(PROFILE);
        awaitReplicaLog(nodeId, childId);
        // The store buffers its writes for a second.
        cluster.runFor(2 * SECOND);
        getDisk(nodeId).getStore().flush(() -> {});
        cluster.runFor(200 * MILLISECOND);
        getDisk(nodeId).dropAllUnsyncedWritesOnCrash();
        return childId;
    }

    private RaftLog awaitReplicaLog(String nodeId, long arcId) {
        cluster.waitUntil(nodeId + " has opened arc " + arcId, () -> inspector.findReplica(nodeId, arcId) != null);
        return inspector.findReplica(nodeId, arcId).getDurable().getLog();
    }

    /** No listing follows that record, so the node knows no bound of its loss. */
    private void loseLastLogRecord(String nodeId) {
        SimulatedNode node = cluster.getNode(nodeId);
        DiskImage image = node.copyDisk();
        node.restoreDisk(image.withLostLogRecords(image.getLogRecordCount() - 1, image.getLogRecordCount()));
    }

    /** Writes the profile, and restarts the owners with the records of that write damaged on {@code damagedIds}. */
    private void loseWrite(List<String> damagedIds, boolean isLastDiskEmpty) {
        Map<String, Integer> startIndexes = countLogRecords(OWNERS);
        var write = client.put(PROFILE, NEW_VALUE);
        cluster.runFor(200 * MILLISECOND);
        Map<String, Integer> endIndexes = countLogRecords(OWNERS);
        write.awaitCompletion();
        cluster.runFor(2 * SECOND);
        restartNodes(OWNERS, () -> {
            for (String nodeId : damagedIds) {
                SimulatedNode node = cluster.getNode(nodeId);
                node.restoreDisk(
                        isLastDiskEmpty && nodeId.equals(damagedIds.getLast())
                                ? DiskImage.EMPTY
                                : node.copyDisk().withLostLogRecords(startIndexes.get(nodeId), endIndexes.get(nodeId)));
            }
        });
    }
}
