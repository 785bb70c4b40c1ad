package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.Interval;
import io.arcstore.node.state.Integrity;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.RepairResponse;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.verification.simulation.OnBothWritePaths;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to the document stores (P9). */
class DamageTest extends DamageScenario {
    @OnBothWritePaths
    void twoDamagedReplicasAreRebuiltFromTheThird() {
        damageOrders("n1", 0, 6);
        damageOrders("n2", 3, 9);

        assertThat(awaitValues(readOrders())).isEqualTo(listValues(0, ORDER_COUNT));
        awaitRepair();

        assertThat(sumCounters("snapshots_installed")).isEqualTo(2);
    }

    @OnBothWritePaths
    void rebuiltReplicaKeepsTheEntriesThatItAcknowledgedAfterTheSnapshot() {
        cluster.getNode("n3").kill();
        damageOrders("n2", 0, 1);
        MessageHold chunks = holdMessagesTo("n2", PeerMessage.SnapshotChunk.class);
        patchOrders(0, 1, 2).awaitValue();
        awaitHeldMessage(chunks);
        client.put(PROFILE, NEW_VALUE).awaitValue();
        cluster.runFor(SECOND / 10);
        holdEntries();

        chunks.release();
        cluster.waitUntil("n2 is rebuilt", () -> getCounter("n2", "snapshots_installed") > 0);

        assertThat(inspector.findReplica("n2", ARC_ID).getRaft().getLog().getEnd())
                .isEqualTo(
                        inspector.findReplica("n1", ARC_ID).getRaft().getLog().getEnd());
    }

    /** The simulated store leaves the documents from the start of its process under a mark. */
    @OnBothWritePaths
    void repairDoesNotBringBackADeletedDocument() {
        getStore("n1").flush(() -> {});
        cluster.runFor(SECOND);
        restartNodes(List.of("n1"));
        client.delete(getOrder(0)).awaitValue();
        awaitLeader(ARC_ID, "n1");
        checker.awaitIdle();

        damageOrders("n1", 0, 2);
        awaitRepair();

        assertThat(awaitValues(readOrders())).isEqualTo(listValues(1, ORDER_COUNT));
    }

    @OnBothWritePaths
    void ownerThatBecomesIntactBeforeTheLastReplyPreventsAReportedLoss() {
        MessageHold replies = holdMessages(envelope -> envelope.senderId().equals("n3")
                && envelope.receiverId().equals("n1")
                && envelope.message() instanceof PeerMessage.CallReply reply
                && reply.response() instanceof RepairResponse.IntervalContents);
        getStore("n2")
                .injectDamage(0, new Interval(getPosition(0), getPosition(0).getSuccessor()));
        damageOrders("n3", 3, 5);
        damageOrders("n1", 3, 5);
        OWNERS.reversed().forEach(nodeId -> callNode(nodeId, new ScrubRequest.VerifyFiles()));
        awaitHeldMessage(replies);
        client.put(getOrder(0), NEW_VALUE).awaitValue();
        cluster.waitUntil(
                "the put has repaired n2",
                () -> inspector.findReplica("n2", ARC_ID).getIntegrity() == Integrity.INTACT);

        replies.release();

        cluster.waitUntil(
                "n1 is rebuilt or reports a loss",
                () -> inspector.findReplica("n1", ARC_ID).getIntegrity() != Integrity.DAMAGED);
        assertThat(inspector.findReplica("n1", ARC_ID).getIntegrity()).isEqualTo(Integrity.INTACT);
    }

    /** The leader logs a patch of three documents as it is, so every replica reads them. */
    @ParameterizedTest
    @ValueSource(strings = {"n1", "n2"})
    void replicaThatMeetsDamageDuringApplyIsRebuilt(String nodeId) {
        damageOrders(nodeId, 1, 5);

        patchOrders(0, 1, 2).awaitValue();
        awaitRepair();

        assertThat(getCounter(nodeId, "snapshots_installed")).isPositive();
    }

    /** Reads of the root wait for the outcome of the batch, which only a leader that has applied it can log. */
    @OnBothWritePaths
    void suspendedLeaderHandsOverBeforeItsRebuildEnds() {
        holdMessagesTo("n1", PeerMessage.SnapshotChunk.class);
        damageOrders("n1", 1, 2);

        patchOrders(0, 1, 2);
        cluster.runFor(SECOND / 10);

        assertThat(client.awaitJson(getOrder(1))).isEqualTo("{\"value\":1,\"patched\":true}");
        client.put(PROFILE, NEW_VALUE).awaitValue();
    }

    @OnBothWritePaths
    void patchAfterAPutOfALostDocumentIsAppliedAlsoInTheSameRun() {
        OWNERS.forEach(nodeId -> damageOrders(nodeId, 1, 2));
        MessageHold entries = holdEntries();
        Reply<Long> put = client.put(getOrder(1), NEW_VALUE);
        cluster.runFor(SECOND / 50);
        Reply<Long> patch = patchOrders(0, 1, 2);
        cluster.runFor(SECOND / 50);

        entries.release();

        assertThat(awaitErrorCode(put)).isNull();
        assertThat(awaitErrorCode(patch)).isNull();
        OWNERS.forEach(nodeId -> callNode(nodeId, new ScrubRequest.VerifyFiles()));
        cluster.runFor(3 * SECOND);
        callNode("n1", new ScrubRequest.RepairDamage(/* acceptsLoss= */ true));
        awaitRepair();
    }

    @OnBothWritePaths
    void laggingReplicaKeepsItsDocumentsUntilASnapshotIsComplete() {
        cluster.getNode("n3").setPaused(true);
        isolateNodes("n3");
        client.setPadding(() -> 1 << 16);
        IntStream.range(ORDER_COUNT, 2 * ORDER_COUNT)
                .forEach(
                        index -> client.put(getOrder(index), createValue(index)).awaitValue());
        cluster.runFor(2 * SECOND);
        healCluster();
        MessageHold laterChunks = holdMessages(
                envelope -> envelope.message() instanceof PeerMessage.SnapshotChunk chunk && chunk.after() != null);

        cluster.getNode("n3").setPaused(false);
        awaitHeldMessage(laterChunks);
        cluster.runFor(10 * SECOND);

        assertThat(getStore("n3").getDocuments().getDocumentCount()).isEqualTo(ORDER_COUNT + 1);
    }

    @OnBothWritePaths
    void controllerContinuesAfterDamageToItsTopology() {
        getStore("n6").injectDamage(0, Arc.CONTROLLER_EXTENT.interval());

        splitBefore(PROFILE);

        cluster.waitUntil("n6 is repaired", () -> !getStore("n6").isDamaged());
        assertThat(getCounter("n6", "repaired_documents")).isPositive();
    }
}
