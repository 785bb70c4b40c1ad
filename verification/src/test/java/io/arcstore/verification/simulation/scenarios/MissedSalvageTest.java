package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.RepairResponse;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.raft.RaftMessage;
import io.arcstore.routing.Page;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An owner that has taken no part in a salvage returns with the emptied documents. */
class MissedSalvageTest extends DamageScenario {
    private static final int LOST_INDEX = 3;
    private static final Request SALVAGE = new ScrubRequest.RepairDamage(/* acceptsLoss= */ true);

    @Test
    void removedOwnerThatWakesServesNoEmptiedDocumentAndSavesIt() {
        MessageHold chunks = holdMessages(envelope -> envelope.carries(PeerMessage.SnapshotChunk.class));
        Runnable reconnect = removeIntactOwner();
        callNode("n1", SALVAGE);
        cluster.runFor(SECOND);

        reconnect.run();

        assertOrderIsSavedAndNotServedBy("n3");
        chunks.release();
    }

    @Test
    void diskFromBeforeTheSalvageServesNoEmptiedDocumentAndSavesIt() {
        getStore("n3").flush(() -> {});
        cluster.runFor(SECOND);
        DiskImage intactDisk = cluster.getNode("n3").copyDisk();
        // The leader retains its log for a follower that does not acknowledge it.
        MessageHold acknowledgements = holdMessages(
                envelope -> envelope.senderId().equals("n3") && envelope.carries(RaftMessage.AppendAccepted.class));
        damageLostOrder(OWNERS);
        callNode("n1", SALVAGE);
        cluster.runFor(SECOND);

        restartNodes(List.of("n3"), () -> cluster.getNode("n3").restoreDisk(intactDisk));
        acknowledgements.stopCapturing();

        assertOrderIsSavedAndNotServedBy("n3");
    }

    /** A read across partitions accepts the scan of any replica whose last version is the current one. */
    @Test
    void ownerWithoutTheSalvageHasAnOutdatedLastVersion() {
        addRepair(removeIntactOwner());
        ArcStateMachine salvaged = inspector.findReplica("n1", ARC_ID).findMachine();
        ArcStateMachine outdated = inspector.findReplica("n3", ARC_ID).findMachine();

        callNode("n1", SALVAGE);
        cluster.waitUntil("the salvage is logged", () -> !salvaged.getOutcomes().hasUnloggedSalvage());

        assertThat(salvaged.getLastVersion()).isGreaterThan(outdated.getLastVersion());
        client.delete(getOrder(LOST_INDEX)).awaitValue();
    }

    /** The history has no loss, so the final checks prove that no client has seen the emptied replica. */
    @Test
    void salvageYieldsToAnIntactOwnerThatReturnsBeforeItIsLogged() {
        Runnable reconnect = removeIntactOwner();
        MessageHold announcements = holdMessages(envelope -> envelope.senderId().equals("n2")
                && (hasCall(envelope, RepairRequest.LogSalvage.class)
                        || (envelope.message() instanceof PeerMessage.CallReply reply
                                && reply.response() instanceof RepairResponse.IntervalContents contents
                                && contents.isReplicaIntact())));
        holdMessagesTo("n2", RaftMessage.TimeoutNow.class);
        callNode("n2", SALVAGE);
        assertThat(getCounter("n2", "emptied_ranges")).isOne();
        assertThat(awaitErrorCode(createClientOf("n2").get(getOrder(LOST_INDEX))))
                .isEqualTo(ErrorCode.UNAVAILABLE);

        reconnect.run();
        cluster.waitUntil("n1 is rebuilt from n3", () -> getCounter("n1", "snapshots_installed") > 0);
        announcements.release();

        cluster.waitUntil("n2 is rebuilt", () -> getCounter("n2", "snapshots_installed") > 0);
        assertThat(client.awaitJson(getOrder(LOST_INDEX))).isEqualTo(createValue(LOST_INDEX));
    }

    @Test
    void salvageWaitsForAnOwnerThatFallsBehindAsItStarts() {
        for (int index = 0; index < OWNERS.size(); index++) {
            damageOrders(OWNERS.get(index), index, index + 1);
        }
        OWNERS.forEach(nodeId -> callNode(nodeId, new ScrubRequest.VerifyFiles()));
        cluster.runFor(3 * SECOND);
        MessageHold replies = holdMessages(envelope -> envelope.receiverId().equals("n1")
                && envelope.message() instanceof PeerMessage.CallReply reply
                && reply.response() instanceof RepairResponse.IntervalContents);
        Reply<Response> salvage = operator.callNode("n1", SALVAGE);
        awaitHeldMessage(replies);
        MessageHold appends = holdMessagesTo("n3", RaftMessage.Append.class);
        client.put(PROFILE, NEW_VALUE).awaitValue();

        replies.release();
        cluster.runFor(3 * SECOND / 2);
        appends.release();

        assertThat(salvage.awaitValue()).isEqualTo(new Response.Done());
        assertThat(getCounter("n1", "repaired_documents")).isPositive();
    }

    /** The repairs of the node wait for its salvage, so that must not wait for the timeout of a whole step. */
    @Test
    void salvageRepeatsALostRequest() {
        damageLostOrder(OWNERS);
        MessageHold saves = holdMessages(envelope -> hasCall(envelope, RepairRequest.SaveIntervals.class));
        operator.callNode("n1", SALVAGE);
        awaitHeldMessage(saves);

        saves.stopCapturing();

        cluster.waitUntil("n1 has emptied the order", () -> getCounter("n1", "emptied_ranges") > 0);
        client.delete(getOrder(LOST_INDEX)).awaitValue();
    }

    /** Returns the task that ends the isolation of n3. */
    private Runnable removeIntactOwner() {
        Runnable reconnect = cluster.isolateNodes("n3");
        damageLostOrder(List.of("n1", "n2"));
        operator.changeMembers(new ControllerRequest.RemoveNodes(List.of("n3"))).awaitValue();
        cluster.runFor(DEMOTION_NANOS);
        return reconnect;
    }

    private void damageLostOrder(List<String> nodeIds) {
        nodeIds.forEach(nodeId -> damageOrders(nodeId, LOST_INDEX, LOST_INDEX + 1));
        nodeIds.forEach(nodeId -> callNode(nodeId, new ScrubRequest.VerifyFiles()));
        cluster.runFor(SECOND);
    }

    private void assertOrderIsSavedAndNotServedBy(String nodeId) {
        cluster.runFor(3 * SECOND);
        Reply<Page> read = createClientOf(nodeId).get(getOrder(LOST_INDEX));
        // The history cannot express a loss, so a concurrent delete explains the absence.
        MessageHold writes = holdMessages(envelope -> envelope.senderId().equals(client.getId()));
        Reply<Long> delete = client.delete(getOrder(LOST_INDEX));
        cluster.runFor(SECOND);
        writes.release();
        delete.awaitValue();

        assertThat(awaitErrorCode(read) == null ? awaitValues(read) : List.of())
                .as("the emptied order")
                .isEmpty();
        assertThat(listSavedValues(nodeId)).contains(createValue(LOST_INDEX));
    }
}
