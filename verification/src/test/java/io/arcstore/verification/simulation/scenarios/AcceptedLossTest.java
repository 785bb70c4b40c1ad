package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Interval;
import io.arcstore.node.state.Command;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.LegacyWritePath;
import io.arcstore.verification.simulation.OnBothWritePaths;
import io.arcstore.verification.simulation.WritePath;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Accepting the loss of one key range must not change any document outside it. */
class AcceptedLossTest extends Scenario {
    private static final String CHECKED_ORDER = ORDERS + "/1";
    private static final String ADJACENT_ORDER = ORDERS + "/2";

    @OnBothWritePaths
    void acceptedLossOfACheckedDocumentKeepsTheAcknowledgedBatch() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        // The leader does not resolve a condition on a document above 4 KiB, so every replica evaluates it.
        client.setPadding(() -> 1 << 13);
        long version = client.put(CHECKED_ORDER, OLD_VALUE).awaitValue();
        client.setPadding(() -> 0);
        cluster.runFor(2 * SECOND);
        checker.awaitIdle();

        MessageHold repairCalls = holdMessages(envelope -> hasCall(envelope, RepairRequest.ReadIntervals.class));
        damageOrders("n2");
        damageOrders("n3");
        client.write(List.of(
                        Mutation.check(CHECKED_ORDER).withIfVersion(version),
                        Mutation.put(ADJACENT_ORDER, NEW_VALUE),
                        Mutation.put(PROFILE, NEW_VALUE)))
                .awaitValue();
        cluster.runFor(2 * SECOND);
        damageOrders("n1");
        revealDamageWithoutReplay();
        repairCalls.release();
        cluster.runFor(3 * SECOND);

        OWNERS.forEach(nodeId -> callNode(nodeId, new ScrubRequest.RepairDamage(/* acceptsLoss= */ true)));
        cluster.runFor(SECOND / 5);

        cluster.runFor(3 * SECOND);
        // The history cannot express a loss, so the lost documents are deleted before a client reads them again.
        client.write(List.of(Mutation.deleteRecursive(ORDERS))).awaitValue();
        callNode(inspector.findLeader(ARC_ID), new ScrubRequest.CompareReplicas(ARC_ID));
        cluster.runFor(3 * SECOND);

        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
    }

    /** A partition evaluates the patch of a large document again after the decision. */
    @Test
    @LegacyWritePath
    void acceptedLossOfAPreparedDocumentStopsNoNode() {
        client.put(PROFILE, "{\"text\":\"" + "x".repeat(1 << 17) + "\"}").awaitValue();
        long partitionId = splitBefore(PROFILE);
        cluster.runFor(2 * SECOND);
        checker.awaitIdle();

        MessageHold decisions = holdMessages(envelope -> hasEntry(
                envelope,
                entry -> entry.command().length > 0
                        && Command.CODEC.decode(entry.command()) instanceof Command.DecideTransaction));
        client.write(List.of(Mutation.put(BILLING, NEW_VALUE), Mutation.patch(PROFILE, NEW_VALUE)));
        awaitHeldMessage(decisions);
        cluster.waitUntil(
                "every owner has prepared", () -> OWNERS.stream().allMatch(nodeId -> hasPrepared(nodeId, partitionId)));
        Interval interval = Interval.ofDocument(inspector.getPosition(PROFILE));
        OWNERS.forEach(nodeId -> getDisk(nodeId).getStore().injectDamage(0, interval));
        decisions.release();
        cluster.runFor(6 * SECOND);

        callNode("n1", new ScrubRequest.RepairDamage(/* acceptsLoss= */ true));
        cluster.runFor(3 * SECOND);

        // The history cannot express a loss, so the lost document is deleted before a client reads it again.
        client.delete(PROFILE).awaitValue();
        assertThat(client.awaitJson(BILLING)).isEqualTo(NEW_VALUE);
    }

    /** No store has the outcome of the prepare, so the replay evaluates it without the lost document. */
    @OnBothWritePaths
    void acceptedLossOfADocumentThatAReplayedPrepareChecksStopsNoNode() {
        client.setPadding(() -> 1 << 13);
        long version = client.put(CHECKED_ORDER, OLD_VALUE).awaitValue();
        client.setPadding(() -> 0);
        splitBefore(ORDERS);
        cluster.runFor(2 * SECOND);
        checker.awaitIdle();
        OWNERS.forEach(nodeId -> getDisk(nodeId).getStore().flush(() -> {}));
        cluster.runFor(SECOND);

        client.write(List.of(
                        Mutation.put(BILLING, NEW_VALUE),
                        Mutation.check(CHECKED_ORDER).withIfVersion(version),
                        Mutation.put(ADJACENT_ORDER, NEW_VALUE)))
                .awaitValue();
        cluster.runFor(SECOND / 10);
        OWNERS.forEach(nodeId -> getDisk(nodeId).dropAllUnsyncedWritesOnCrash());
        restartNodes(OWNERS);
        OWNERS.forEach(this::damageOrders);
        revealDamageWithoutReplay();
        cluster.runFor(8 * SECOND);

        callNode("n1", new ScrubRequest.RepairDamage(/* acceptsLoss= */ true));
        cluster.runFor(3 * SECOND);
        if (!WritePath.isLegacy()) {
            assertThat(client.awaitJson(ADJACENT_ORDER))
                    .as("the put that the replay has restored")
                    .isEqualTo(NEW_VALUE);
        }
        // The history cannot express a loss, so the lost documents are deleted before a client reads them again.
        client.write(List.of(Mutation.deleteRecursive(ORDERS))).awaitValue();
        assertThat(client.awaitJson(BILLING)).isEqualTo(NEW_VALUE);
        if (WritePath.isLegacy()) {
            assertThat(OWNERS.stream().flatMap(nodeId -> listSavedValues(nodeId).stream()))
                    .contains(NEW_VALUE);
        }
    }

    private boolean hasPrepared(String nodeId, long arcId) {
        return inspector
                        .findReplica(nodeId, arcId)
                        .findMachine()
                        .getTransactions()
                        .prepared()
                != null;
    }

    private void damageOrders(String nodeId) {
        Interval interval = new Interval(inspector.getPosition(CHECKED_ORDER), inspector.getPosition(ORDERS + "/3"));
        getDisk(nodeId).getStore().injectDamage(0, interval);
    }
}
