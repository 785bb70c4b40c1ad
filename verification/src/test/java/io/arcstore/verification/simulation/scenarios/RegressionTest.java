package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.MessageHold;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Scripts for the bugs in journal/simulator-bugs.md. A seed takes another path after any change of the code, and a
 * script does not.
 */
class RegressionTest extends Scenario {
    @Test
    void conflictingTopologyCommitsDoNotStopTheController() {
        Reply<Long> first = operator.requestLeader(ARC_ID, "n2");
        Reply<Long> second = operator.requestLeader(ARC_ID, "n3");

        assertThat(second.awaitValue()).isGreaterThan(first.awaitValue());
    }

    /** The clock of n4 stops before it shares an arc with n2 and n3, so it only replies to their heartbeats. */
    @Test
    void newOwnerWithAFrozenClockDoesNotKeepTheLeadership() {
        enableUntilHealed(getLoop("n4")::setClockFrozen);
        operator.requestMove(ARC_ID, List.of("n4", "n2", "n3")).awaitValue();
        awaitLeader(ARC_ID, "n4");

        operator.awaitDrain(List.of("n2"));

        assertThat(inspector.findLeader(ARC_ID)).isIn("n2", "n3");
        healCluster();
        operator.awaitResume();
    }

    @Test
    void delayedFirstAttemptDoesNotRefuseAWriteThatItsRetryApplies() {
        MessageHold firstAttempt = holdMessages(envelope ->
                envelope.message() instanceof Request.Write write && write.canTakeEffect() && !write.isRetry());
        MessageHold appends = holdEntries();
        Reply<Long> write = client.put(PROFILE, NEW_VALUE);
        awaitHeldMessage(appends);
        operator.requestDrain(OWNERS);
        cluster.runFor(100 * MILLISECOND);

        firstAttempt.release();
        cluster.runFor(100 * MILLISECOND);
        appends.release();

        assertThat(write.awaitValue()).isPositive();
    }

    /** The terms of recoveries are random, so the abandoned one is the higher in about half of the rounds. */
    @Test
    void diskCopyFromAnAbandonedRecoveryDoesNotOverwriteLaterWrites() {
        for (int round = 0; round < 10; round++) {
            MessageHold appends = holdEntries();
            restartNodes(OWNERS);
            awaitHeldMessage(appends);
            cluster.runFor(10 * MILLISECOND);
            SimulatedNode leader =
                    cluster.getNode(appends.getHeldMessages().getFirst().senderId());
            DiskImage copy = leader.copyDisk();
            appends.stopCapturing();
            restartNodes(OWNERS, () -> leader.restoreDisk(DiskImage.EMPTY));
            cluster.awaitHealthy();
            String json = "{\"round\":" + round + "}";
            client.put(PROFILE, json).awaitValue();
            checker.awaitConvergence();

            restartNodes(OWNERS, () -> leader.restoreDisk(copy));

            assertThat(client.awaitJson(PROFILE)).isEqualTo(json);
            checker.awaitConvergence();
        }
    }

    @Test
    void arcRecoversWhenALearnerHasTheLongestLog() {
        MessageHold appends = holdMessages(envelope -> hasEntry(
                envelope,
                entry -> entry.membership() != null || !envelope.receiverId().equals("n4")));
        client.put(PROFILE, NEW_VALUE);
        cluster.runFor(50 * MILLISECOND);
        operator.requestMove(ARC_ID, List.of("n1", "n2", "n4")).awaitValue();
        cluster.runFor(SECOND);
        appends.stopCapturing();

        restartNodes(OWNERS, () -> cluster.getNode("n1").restoreDisk(DiskImage.EMPTY));

        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
    }

    /** Each patch makes n2 read its slow store, so it is always behind its commit index. */
    @Test
    void logOfADeletedReplicaDoesNotPostponeCheckpointsUnderLoad() {
        long childArcId = splitBefore(PROFILE);
        moveArc(ARC_ID, OTHER_NODES);
        checker.awaitConvergence();
        Iterator<String> absentRoots = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "absent/" + index)
                .filter(root -> inspector.getArc(root).id() == childArcId)
                .iterator();
        IntConsumer patchSender = count -> {
            for (int index = 0; index < count; index++) {
                client.write(List.of(Mutation.patch(absentRoots.next(), NEW_VALUE)));
                cluster.runFor(2 * MILLISECOND);
            }
        };
        getDisk("n2").getStore().flush(() -> {});
        patchSender.accept(100);
        getDisk("n2").dropAllUnsyncedWritesOnCrash();

        restartNodes(List.of("n2"));
        enableUntilHealed(isSlow -> getDisk("n2").setMaxLatency(isSlow ? 400 * MILLISECOND : 0));
        patchSender.accept(1500);

        assertThat(getCounter("n2", "checkpoints")).isPositive();
    }

    @Test
    void delayedEpochDoesNotDeleteAReplicaThatHasMovedBack() {
        MessageHold epochs = holdMessagesTo("n3", PeerMessage.TopologyUpdate.class);
        // The reply to a call can carry a topology too.
        holdMessagesTo("n3", PeerMessage.CallReply.class);
        moveArc(ARC_ID, List.of("n1", "n2", "n4"));
        long unplacedEpoch = cluster.getTopology().getEpoch();
        cluster.waitUntil(
                "an epoch without n3 is held",
                () -> epochs.getHeldMessages().stream()
                        .anyMatch(envelope -> envelope.message() instanceof PeerMessage.TopologyUpdate update
                                && update.delta().epoch() >= unplacedEpoch));
        moveArc(ARC_ID, OWNERS);
        holdMessagesTo("n2", RaftMessage.Append.class);
        client.put(PROFILE, NEW_VALUE).awaitValue();

        epochs.release();
        cluster.runFor(200 * MILLISECOND);

        assertThat(getCounter("n3", "replicas_deleted"))
                .as("the deleted replicas")
                .isZero();
    }

    @Test
    void voteOfAnEmptyReplicaDoesNotLoseTheChildArcsOfItsPredecessor() {
        splitBefore(PROFILE);
        client.put(PROFILE, NEW_VALUE).awaitValue();
        moveArc(ARC_ID, OTHER_NODES);
        cluster.waitUntil(
                "the former owners have deleted the arc",
                () -> OWNERS.stream().allMatch(nodeId -> getCounter(nodeId, "replicas_deleted") > 0));

        // The former owners get empty replicas, and store their votes in a recovery, but flush no snapshot.
        holdMessages(envelope -> envelope.carries(PeerMessage.SnapshotChunk.class));
        operator.requestMove(ARC_ID, OWNERS).awaitValue();
        cluster.runFor(SECOND);
        restartNodes(OTHER_NODES);
        cluster.waitUntil("the arc has recovered", () -> inspector.findLeader(ARC_ID) != null);

        OWNERS.forEach(nodeId -> getDisk(nodeId).dropAllUnsyncedWritesOnCrash());
        restartNodes(OWNERS);
        healCluster();

        assertThat(client.write(List.of(Mutation.patch(PROFILE, NEW_VALUE)))
                        .awaitCompletion()
                        .findErrorCode())
                .as("the error of the child arc")
                .isNull();
    }

    @Test
    void childArcsSurviveTheUnflushedDestructionOfTheirParent() {
        OWNERS.forEach(nodeId -> getDisk(nodeId).setStoreHung(true));
        splitBefore(PROFILE);
        client.put(PROFILE, NEW_VALUE).awaitValue();
        moveArc(ARC_ID, OTHER_NODES);
        cluster.waitUntil(
                "the former owners have deleted the arc",
                () -> OWNERS.stream().allMatch(nodeId -> getCounter(nodeId, "replicas_deleted") > 0));
        cluster.runFor(SECOND);

        OWNERS.forEach(nodeId -> getDisk(nodeId).dropAllUnsyncedWritesOnCrash());
        restartNodes(OWNERS);

        assertThat(awaitErrorCode(client.get(PROFILE)))
                .as("the error of the child arc")
                .isNull();
    }

    @Test
    void crossArcReadThatOutgrowsItsReservationLeavesNoCommitPause() {
        splitBefore(PROFILE);
        client.put(PROFILE, "\"" + "x".repeat(3 << 20) + "\"").awaitValue();
        checker.awaitIdle();

        client.read(List.of(SubringQuery.ofDocument(BILLING), SubringQuery.ofDocument(PROFILE)))
                .awaitValue();
        Reply<Long> write = client.put(BILLING, NEW_VALUE);
        // The last attempt of the read has asked for a pause of 128 ms.
        cluster.runFor(50 * MILLISECOND);

        assertThat(write.isDone()).as("the write has committed").isTrue();
    }

    @Test
    void leaderWithAHungDocumentStoreIsReplaced() {
        enableUntilHealed(getDisk("n1")::setStoreHung);
        client.setTimeout(10 * SECOND);
        long version = client.put(PROFILE, NEW_VALUE).awaitValue();

        assertThat(client.write(List.of(Mutation.patch(PROFILE, NEW_VALUE))).awaitValue())
                .isGreaterThan(version);
    }

    @Test
    void drainSucceedsWhileALeaderCannotReachTheLeaderOfTheController() {
        partitionHosts(List.of("n1"), List.of("n6"));

        operator.awaitDrain(OWNERS);

        assertThat(client.put(PROFILE, NEW_VALUE).awaitCompletion().findErrorCode())
                .isEqualTo(ErrorCode.DRAINING);
    }

    @Test
    void transactionCommitsWhileTheLeadersOfItsParticipantsCannotReachEachOther() {
        long childArcId = splitBefore(PROFILE);
        operator.requestLeader(childArcId, "n2");
        awaitLeader(childArcId, "n2");
        partitionHosts(List.of("n1"), List.of("n2"));

        Reply<Long> write =
                client.write(List.of(Mutation.put("users/1/billing", NEW_VALUE), Mutation.put(PROFILE, NEW_VALUE)));

        assertThat(write.awaitValue()).isPositive();
    }
}
