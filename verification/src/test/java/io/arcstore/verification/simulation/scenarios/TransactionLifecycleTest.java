package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Role;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.TransactionRows;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drains, splits, damage and limits that meet a transaction. {@link CommitFaultTest} has the failovers and the moves. */
class TransactionLifecycleTest extends TransactionScenario {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void transactionThatWritesToAFencedArcIsRefusedWhole(boolean isDeciderFenced) {
        operator.awaitDrain(isDeciderFenced ? OWNERS : OTHER_NODES);

        assertThat(awaitErrorCode(sendCheckout(1))).isEqualTo(ErrorCode.DRAINING);
        assertCheckout(false);
        operator.awaitResume();
        sendCheckout(1).awaitValue();
    }

    @Test
    void getsAndConditionsPassAFence() {
        operator.awaitDrain(OTHER_NODES);
        sendTransaction(Mutation.check(SELLER_ORDERS).withIfAbsent(), Mutation.get(PROFILE), createIncrement(STOCK, -1))
                .awaitValue();
        operator.awaitDrain(OWNERS);

        assertThat(sendTransaction(Mutation.get(CART), Mutation.get(STOCK))
                        .awaitValue()
                        .findDocument(1))
                .isPresent();
        operator.awaitResume();
    }

    @Test
    void fenceWaitsForAWriteIntent() {
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.SECONDARY);
        Reply<WriteResult> checkout = sendCheckout(1);
        awaitHeldMessage(finishes);
        operator.requestDrain(OTHER_NODES);
        cluster.runFor(3 * SECOND);

        assertThat(getMachine(Role.SECONDARY).getArc().fence().isClosed())
                .as("a fence over an intent")
                .isFalse();
        assertThat(awaitErrorCode(sendTransaction(createIncrement(STOCK, 1), Mutation.put(PROFILE, NEW_VALUE))))
                .isEqualTo(ErrorCode.DRAINING);
        finishes.release();
        operator.awaitDrain(OTHER_NODES);
        checkout.awaitValue();
        assertCheckout(true);
        operator.awaitResume();
    }

    @Test
    void splitWaitsForAnIntentAndAdmitsOthersBetweenItsTries() {
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.SECONDARY);
        Reply<WriteResult> first = sendTransaction(
                createIncrement(STOCK, -1), Mutation.put(ORDERS + "/1", NEW_VALUE), Mutation.put(PROFILE, NEW_VALUE));
        awaitHeldMessage(finishes);
        long splitEpoch = getMachine(Role.SECONDARY).getArc().splitEpoch();
        operator.requestRangeSplit(PROFILE).awaitValue();
        cluster.runFor(100 * MILLISECOND);
        Reply<WriteResult> second = sendTransaction(createIncrement(STOCK, -1), Mutation.put(ORDERS + "/2", NEW_VALUE));
        cluster.runFor(500 * MILLISECOND);

        assertThat(getMachine(Role.SECONDARY).getArc().splitEpoch())
                .as("a split over an intent")
                .isEqualTo(splitEpoch);
        assertThat(getRows(Role.SECONDARY).listIntents()).hasSize(1);
        cluster.runFor(2 * SECOND);
        assertThat(getRows(Role.SECONDARY).listIntents()).hasSize(2);
        finishes.release();
        List.of(first, second).forEach(Reply::awaitValue);
        cluster.waitUntil("the arc has split", () -> inspector.getArc(PROFILE).id() != getArcId(Role.SECONDARY));
        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
    }

    @Test
    void storedRowsSurviveARestartWithoutTheirEntries() {
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.SECONDARY);
        Reply<WriteResult> checkout = sendCheckout(1);
        awaitHeldMessage(finishes);
        cluster.runFor(2 * SECOND);
        cluster.getNodeIds().forEach(nodeId -> getDisk(nodeId).getStore().flush(() -> {}));
        cluster.runFor(SECOND);
        restartNodes(cluster.getNodeIds());
        finishes.stopCapturing();

        checkout.awaitValue();
        assertCheckout(true);
    }

    @Test
    void subtreeDeleteReachesEveryStripe() {
        sendCheckout(1).awaitValue();
        int arcCount = cluster.getTopology().getPlacements().size();
        operator.requestStripeSplit(SELLER_ORDERS, 3).awaitValue();
        cluster.waitUntil(
                "the orders are striped",
                () -> cluster.getTopology().getPlacements().size() > arcCount);
        IntStream.rangeClosed(2, 9).forEach(orderId -> sendCheckout(orderId).awaitValue());

        sendTransaction(
                        Mutation.get(CART),
                        Mutation.deleteRecursive(SELLER),
                        Mutation.put(SELLER_ORDERS + "/5", NEW_VALUE))
                .awaitValue();
        assertThat(client.awaitExport())
                .filteredOn(document -> document.getCoordinate().toString().startsWith(SELLER))
                .hasSize(1);
    }

    @Test
    void newLeaderFinishesTheLargePatchOfAnIntent() {
        Reply<WriteResult> transaction = holdFinishOfLargePatch(
                () -> cluster.getNode(Role.SECONDARY.leaderId).kill());

        transaction.awaitValue();
        assertThat(client.awaitJson(PROFILE)).contains("xxx", "\"value\":\"new\"");
    }

    @Test
    void acceptedLossOfThePatchedDocumentFinishesTheRest() {
        Interval interval = Interval.ofDocument(inspector.getPosition(PROFILE));
        Reply<WriteResult> transaction = holdFinishOfLargePatch(
                () -> OTHER_NODES.forEach(nodeId -> getDisk(nodeId).getStore().injectDamage(0, interval)));
        cluster.runFor(6 * SECOND);
        OTHER_NODES.forEach(nodeId -> callNode(nodeId, new ScrubRequest.RepairDamage(/* acceptsLoss= */ true)));

        transaction.awaitValue();
        // The history cannot express a loss, so the lost document is deleted before a client reads it again.
        client.delete(PROFILE).awaitValue();
        assertThat(client.awaitJson(ORDERS + "/1")).isEqualTo(NEW_VALUE);
    }

    @Test
    void primaryDeletesItsRowAfterTheDeciderHasLostItsOwn() {
        holdCalls(CommitRequest.Forget.class, Role.PRIMARY);
        sendCheckout(1).awaitValue();
        cluster.runFor(SECOND);
        assertThat(getRows(Role.PRIMARY).listCommits()).hasSize(1);
        for (String nodeId : OWNERS) {
            ArcStateMachine machine =
                    inspector.findReplica(nodeId, getArcId(Role.DECIDER)).findMachine();
            new TransactionRows()
                    .takeRows(machine.getTransactionRows(), machine.getArc().extent());
        }

        awaitNoRows();
    }

    @Test
    void fullDiskOfOnePartRefusesTheWhole() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        // The planner would move the replicas of a single full node.
        OTHER_NODES.forEach(nodeId -> enableUntilHealed(cluster.getNode(nodeId)::setDiskFull));
        cluster.runFor(500 * MILLISECOND);
        assertThat(awaitErrorCode(client.put(PROFILE, NEW_VALUE))).isEqualTo(ErrorCode.DISK_FULL);

        assertThat(awaitErrorCode(sendCheckout(1))).isEqualTo(ErrorCode.DISK_FULL);
        assertCheckout(false);
    }

    @Test
    void transactionHasAtMostOneHundredRoots() {
        List<Mutation> puts = IntStream.range(100, 201)
                .mapToObj(userId -> Mutation.put("users/" + userId, NEW_VALUE))
                .toList();
        puts.forEach(put -> roots.add(put.coordinate()));

        assertThat(awaitErrorCode(client.executeTransaction(puts, null))).isEqualTo(ErrorCode.TOO_LARGE);
        client.executeTransaction(puts.subList(0, 100), null).awaitValue();
        assertThat(client.awaitExport()).hasSize(101);
    }

    @Test
    void intentsOfAnUnavailableDeciderStayWithinTheMemoryLimit() {
        holdAcknowledgements(Role.DECIDER);
        int documentBytes = 1 << 20;
        long maxBytes = OPTIONS.memory().getOpenTransactionBytes();
        client.setPadding(() -> documentBytes);
        List<Reply<WriteResult>> replies = new ArrayList<>();
        for (int index = 0; index < maxBytes / documentBytes + 3; index++) {
            replies.add(sendTransaction(createIncrement(STOCK, 1), Mutation.put(CART + "/" + index, NEW_VALUE)));
            cluster.runFor(100 * MILLISECOND);
        }
        client.setPadding(() -> 0);

        assertThat(getRows(Role.PRIMARY).getByteCount()).isBetween(maxBytes, maxBytes + 2L * documentBytes);
        assertThat(awaitErrorCode(replies.getLast())).isEqualTo(ErrorCode.OVERLOADED);
        healCluster();
        replies.forEach(Reply::awaitCompletion);
        client.write(List.of(Mutation.deleteRecursive(CART))).awaitValue();
    }

    /** Runs {@code fault} between the decision and the finish of a patch that is logged without its result. */
    private Reply<WriteResult> holdFinishOfLargePatch(Runnable fault) {
        client.put(PROFILE, "{\"text\":\"" + "x".repeat(1 << 17) + "\"}").awaitValue();
        cluster.runFor(2 * SECOND);
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.SECONDARY);
        Reply<WriteResult> transaction = sendTransaction(
                createIncrement(STOCK, -1), Mutation.put(ORDERS + "/1", NEW_VALUE), Mutation.patch(PROFILE, NEW_VALUE));
        awaitHeldMessage(finishes);
        assertThat(getRows(Role.SECONDARY).getByteCount()).isLessThan(1 << 12);
        fault.run();
        finishes.release();
        return transaction;
    }
}
