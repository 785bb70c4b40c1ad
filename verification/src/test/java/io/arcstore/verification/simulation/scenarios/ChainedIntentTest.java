package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.CommitResponse;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Transactions with a second counter, {@link #CART}, which they lock in another root. */
class ChainedIntentTest extends TransactionScenario {
    private static final int INITIAL_COUNT = 3;
    private static final String EXISTING_ORDER = SELLER_ORDERS + "/existing";

    @Test
    void transactionsOfOneDeciderHoldTheCounterTogether() {
        createDocuments(INITIAL_COUNT);
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.PRIMARY);
        List<Reply<WriteResult>> replies = Stream.of(1, 2, 3)
                .map(count -> startPurchase(count, "order" + count))
                .toList();
        finishes.release();

        assertThat(awaitCounts(replies)).containsExactly(2, 1, 0);
        assertThat(sumCounters("transaction_restarts")).isZero();
    }

    @Test
    void successorOfAnAbortedTransactionIsEvaluatedAgain() {
        createDocuments(INITIAL_COUNT);
        MessageHold failure = holdReplies(CommitResponse.Failed.class, Role.SELLER_SECONDARY);
        Reply<WriteResult> failing = startPurchase(1, "existing");
        Reply<WriteResult> successor = startPurchase(2, "order2");
        cluster.runFor(20 * MILLISECOND);
        MessageHold aborts = holdCalls(CommitRequest.Abort.class, Role.PRIMARY);
        failure.release();
        cluster.runFor(20 * MILLISECOND);
        assertThat(sumCounters("transaction_commits"))
                .as("the successor of an aborted transaction")
                .isZero();
        aborts.release();

        assertThat(awaitCounts(List.of(successor))).containsExactly(INITIAL_COUNT - 1);
        assertThat(failing.findErrorCode()).isEqualTo(ErrorCode.CONDITION_FAILED);
    }

    @Test
    void boundThatOnlyAnAbortedTransactionHasReachedFailsNoOther() {
        createDocuments(1);
        MessageHold failure = holdReplies(CommitResponse.Failed.class, Role.SELLER_SECONDARY);
        startPurchase(1, "existing");
        Reply<WriteResult> second = sendPurchase("order2");
        assertUnanswered(second, "the purchase of the last item");
        failure.release();

        assertThat(awaitCounts(List.of(second))).containsExactly(0);
    }

    @Test
    void finishWaitsForThatOfThePredecessorAlsoAfterAFailover() {
        createDocuments(INITIAL_COUNT);
        MessageHold votes = holdReplies(CommitResponse.Prepared.class, Role.SELLER_SECONDARY);
        Reply<WriteResult> first = startPurchase(1, "order1");
        long firstIntentId = getRows(Role.PRIMARY).listIntents().getFirst().id();
        MessageHold firstFinish = holdMessages(
                envelope -> envelope.message() instanceof PeerMessage.Call(long _, CommitRequest.Finish finish)
                        && finish.intentId() == firstIntentId);
        Reply<WriteResult> second = startPurchase(2, "order2");
        votes.release();
        assertUnanswered(second, "the successor of an unfinished transaction");
        operator.requestLeader(getArcId(Role.PRIMARY), "n3").awaitValue();
        cluster.waitUntil("n3 leads", () -> "n3".equals(inspector.findLeader(getArcId(Role.PRIMARY))));
        assertUnanswered(second, "the successor of an unfinished transaction");

        assertThat(client.awaitJson(CART)).isEqualTo(formatCounter(INITIAL_COUNT));
        firstFinish.release();
        assertThat(awaitCounts(List.of(first, second))).containsExactly(2, 1);
        assertThat(client.awaitJson(CART)).isEqualTo(formatCounter(1));
    }

    /** Otherwise a repeated prepare would vote for the successor as if its predecessor had finished. */
    @Test
    void abortEndsTheSuccessorsInTheSameEntry() {
        createDocuments(INITIAL_COUNT);
        MessageHold failure = holdReplies(CommitResponse.Failed.class, Role.SELLER_SECONDARY);
        startPurchase(1, "existing");
        cluster.runFor(20 * MILLISECOND);
        MessageHold votes = holdReplies(CommitResponse.Prepared.class, Role.PRIMARY);
        Reply<WriteResult> successor = startPurchase(2, "order2");
        failure.release();
        cluster.waitUntil(
                "an intent is aborted",
                () -> getRows(Role.PRIMARY).listIntents().size() < 2);

        assertThat(getRows(Role.PRIMARY).listIntents())
                .as("the intents after the abort")
                .isEmpty();
        votes.release();
        assertThat(awaitCounts(List.of(successor))).containsExactly(INITIAL_COUNT - 1);
    }

    private void createDocuments(int count) {
        client.put(CART, formatCounter(count)).awaitValue();
        client.put(EXISTING_ORDER, OLD_VALUE).awaitValue();
    }

    /** Returns once the counter has {@code intentCount} intents. */
    private Reply<WriteResult> startPurchase(int intentCount, String orderId) {
        Reply<WriteResult> reply = sendPurchase(orderId);
        cluster.waitUntil(
                "the counter has " + intentCount + " intents",
                () -> getRows(Role.PRIMARY).listIntents().size() == intentCount);
        return reply;
    }

    private Reply<WriteResult> sendPurchase(String orderId) {
        return sendTransaction(
                createIncrement(STOCK, -1),
                createIncrement(CART, -1),
                Mutation.put(SELLER_ORDERS + "/" + orderId, OLD_VALUE).withIfAbsent());
    }

    private static List<Integer> awaitCounts(List<Reply<WriteResult>> replies) {
        return replies.stream()
                .map(reply -> reply.awaitValue().getCounterValue(1).intValueExact())
                .toList();
    }
}
