package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.raft.RaftMessage;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** n2 and n3 are suspended at a write that reads a damaged order, so they have the later puts only in their logs. n1 loses those. */
class LoggedPutSalvageTest extends DamageScenario {
    private static final int REWRITTEN_INDEX = 7;

    private MessageHold repairCalls;

    /** What reads order 0, which is damaged on n2 and n3. */
    enum SuspendingWrite {
        SINGLE_PATCH,
        BATCH,
        REFUSED_BATCH,
        BATCH_OF_COORDINATOR,
        BATCH_OF_PARTICIPANT
    }

    /** The leader resolves no patch of a document above 4 KiB. */
    @BeforeEach
    void storeLargeOrder() {
        client.setPadding(() -> 1 << 13);
        client.put(getOrder(0), OLD_VALUE).awaitValue();
        client.setPadding(() -> 0);
        cluster.runFor(2 * SECOND);
        repairCalls = holdMessages(envelope -> hasCall(envelope, RepairRequest.ReadIntervals.class));
    }

    @ParameterizedTest
    @EnumSource
    void salvageRestoresAPutFromTheLogOfASuspendedOwner(SuspendingWrite write) {
        suspendFollowers(write);
        client.put(getOrder(REWRITTEN_INDEX), NEW_VALUE).awaitValue();
        damageLeader();

        OWNERS.reversed().forEach(nodeId -> callNode(nodeId, new ScrubRequest.RepairDamage(/* acceptsLoss= */ true)));

        assertThat(sumCounters("emptied_ranges")).isZero();
        assertThat(client.awaitJson(getOrder(REWRITTEN_INDEX))).isEqualTo(NEW_VALUE);
    }

    @Test
    void suspendedOwnerAppliesASplitBeforeItsRebuildAndRepairsTheChildArc() {
        holdMessages(envelope ->
                OTHER_NODES.contains(envelope.receiverId()) && envelope.carries(PeerMessage.SnapshotChunk.class));
        OWNERS.forEach(nodeId -> getStore(nodeId).flush(() -> {}));
        cluster.runFor(SECOND);
        patchOrders(0, 1, 2).awaitValue();
        splitBefore(getOrder(5));
        client.put(getOrder(REWRITTEN_INDEX), NEW_VALUE).awaitValue();
        for (String nodeId : List.of("n2", "n3")) {
            getDisk(nodeId).dropAllUnsyncedWritesOnCrash();
            restartNodes(List.of(nodeId));
            damageOrders(nodeId, 0, 1);
        }

        damageLeader();

        assertThat(client.awaitJson(getOrder(REWRITTEN_INDEX))).isEqualTo(NEW_VALUE);
    }

    /** The log of n2 ends before the applied index of n1, so it proves no value current. */
    @Test
    void putInTheLogOfAnOwnerThatCannotCatchUpIsSaved() {
        suspendFollowers(SuspendingWrite.BATCH);
        client.put(getOrder(REWRITTEN_INDEX), NEW_VALUE).awaitValue();
        cluster.runFor(SECOND);
        MessageHold appends = holdMessagesTo("n2", RaftMessage.Append.class);
        Runnable reconnect = cluster.isolateNodes("n2");
        cluster.runFor(DEMOTION_NANOS + SECOND);
        exceedRetainedLog();
        cluster.getNode("n3").restoreDisk(DiskImage.EMPTY);
        damageOrders("n1", REWRITTEN_INDEX, REWRITTEN_INDEX + 1);
        callNode("n1", new ScrubRequest.VerifyFiles());
        appends.stopCapturing();
        repairCalls.stopCapturing();
        reconnect.run();
        cluster.getNode("n3").start();
        cluster.runFor(10 * SECOND);

        cluster.waitUntil("n1 has emptied the order", () -> {
            callNode("n1", new ScrubRequest.RepairDamage(/* acceptsLoss= */ true));
            return getCounter("n1", "emptied_ranges") > 0;
        });

        assertThat(listSavedValues("n2")).contains(NEW_VALUE);
        cluster.awaitHealthy();
        // The history cannot express a loss, so the lost document is deleted before a client reads it again.
        cluster.createClient().delete(getOrder(REWRITTEN_INDEX)).awaitValue();
    }

    private void suspendFollowers(SuspendingWrite write) {
        switch (write) {
            case BATCH_OF_COORDINATOR -> splitBefore(PROFILE);
            case BATCH_OF_PARTICIPANT -> splitBefore(ORDERS);
            default -> {}
        }
        checker.awaitConvergence();
        damageOrders("n2", 0, 1);
        damageOrders("n3", 0, 1);
        Mutation patch = createPatches(0).getFirst();
        List<Mutation> mutations = switch (write) {
            case SINGLE_PATCH -> List.of(patch);
            case BATCH -> createPatches(0, 1, 2);
            case REFUSED_BATCH ->
                List.of(Mutation.check(getOrder(0)).withIfAbsent(), Mutation.put(getOrder(8), NEW_VALUE));
            case BATCH_OF_COORDINATOR, BATCH_OF_PARTICIPANT ->
                List.of(
                        Mutation.put(BILLING, NEW_VALUE),
                        patch,
                        Mutation.put(getOrder(8), NEW_VALUE),
                        Mutation.put(PROFILE, NEW_VALUE));
        };
        assertThat(awaitErrorCode(client.write(mutations)))
                .isEqualTo(write == SuspendingWrite.REFUSED_BATCH ? ErrorCode.CONDITION_FAILED : null);
    }

    private void damageLeader() {
        cluster.runFor(2 * SECOND);
        damageOrders("n1", REWRITTEN_INDEX, ORDER_COUNT);
        OWNERS.forEach(nodeId -> callNode(nodeId, new ScrubRequest.VerifyFiles()));
        cluster.runFor(SECOND);
        repairCalls.release();
        cluster.runFor(6 * SECOND);
    }
}
