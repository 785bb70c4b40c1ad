package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Role;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.CommitResponse;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The locks of intents, and the requests that wait for them. */
class TransactionLockTest extends TransactionScenario {
    private static final String ORDER = ORDERS + "/1";

    enum Access {
        GET(Mutation.get(ORDER)),
        CHECK(Mutation.check(ORDER).withIfAbsent()),
        PUT(Mutation.put(ORDER, NEW_VALUE)),
        SUBTREE_DELETE(Mutation.deleteRecursive(ORDERS));

        @SuppressWarnings("ImmutableEnumChecker")
        final Mutation mutation;

        Access(Mutation mutation) {
            this.mutation = mutation;
        }

        boolean isWrite() {
            return this == PUT || this == SUBTREE_DELETE;
        }
    }

    static Stream<Arguments> listPairs() {
        return Arrays.stream(Access.values())
                .flatMap(held -> Arrays.stream(Access.values())
                        .flatMap(requested ->
                                Stream.of(Arguments.of(held, requested, false), Arguments.of(held, requested, true))));
    }

    /** The document is absent, which Firestore once left out of the read set. */
    @ParameterizedTest
    @MethodSource("listPairs")
    void requestWaitsExactlyIfOneOfTheTwoWrites(Access held, Access requested, boolean isTransaction) {
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.SECONDARY);
        Reply<WriteResult> holder = sendTransaction(createIncrement(STOCK, -1), held.mutation);
        awaitHeldMessage(finishes);
        finishes.stopCapturing();
        MessageHold laterFinishes =
                holdFinishesOf(getRows(Role.SECONDARY).listIntents().getFirst().id());

        Reply<WriteResult> request = isTransaction
                ? sendTransaction(createIncrement(STOCK, -1), requested.mutation)
                : sendBatch(client, requested.mutation);
        cluster.runFor(400 * MILLISECOND);
        assertThat(request.isDone()).as("passed the lock").isEqualTo(!held.isWrite() && !requested.isWrite());

        laterFinishes.release();
        holder.awaitValue();
        assertThat(awaitErrorCode(request))
                .isEqualTo(held == Access.PUT && requested == Access.CHECK ? ErrorCode.CONDITION_FAILED : null);
    }

    @Test
    void deciderRunsABoundedNumberOfTransactionsAndRefusesThoseBeyondItsQueue() {
        sendCheckout(0).awaitValue();
        MessageHold prepares = holdCalls(CommitRequest.Prepare.class, Role.SECONDARY);
        List<Reply<WriteResult>> replies = IntStream.range(1, 1 + 256 + 8192 + 20)
                .mapToObj(id -> sendTransaction(createIncrement(STOCK, 1), Mutation.put(ORDERS + "/" + id, OLD_VALUE)))
                .toList();
        cluster.runFor(25 * MILLISECOND);

        assertThat(prepares.getHeldMessages()).hasSize(256);
        prepares.release();
        assertThat(replies.stream().map(reply -> reply.awaitCompletion().findErrorCode()))
                .filteredOn(Objects::nonNull)
                .hasSize(20)
                .containsOnly(ErrorCode.OVERLOADED);
        assertThat(client.awaitJson(STOCK)).isEqualTo(formatCounter(INITIAL_STOCK - 1 + 256 + 8192));
    }

    @Test
    void transactionsOnASoldOutItemLockNothingUntilItIsRestocked() {
        Mutation order = Mutation.put(ORDERS + "/1", OLD_VALUE).withIfAbsent();
        Mutation[] purchase = {createIncrement(STOCK, -INITIAL_STOCK - 1), order};
        assertThat(sendTransaction(purchase).awaitCompletion().findErrorCode()).isEqualTo(ErrorCode.CONDITION_FAILED);
        MessageHold prepares = holdCalls(CommitRequest.Prepare.class, Role.SECONDARY);

        assertThat(sendTransaction(purchase).awaitCompletion().findErrorCode()).isEqualTo(ErrorCode.CONDITION_FAILED);
        assertThat(prepares.getHeldMessages()).isEmpty();

        prepares.release();
        client.put(STOCK, formatCounter(INITIAL_STOCK + 1)).awaitValue();
        assertThat(awaitCounterValues(List.of(sendTransaction(purchase)))).containsExactly(0);
        assertThat(client.awaitJson(order.coordinate())).isEqualTo(OLD_VALUE);
    }

    /** The stock suffices only after the order exists, so no serial order lets the increment pass and the patch fail. */
    @Test
    void failureOfAnotherPartHoldsUntilTheDeciderHasEvaluatedTheEarlierOperations() {
        MessageHold failures = holdReplies(CommitResponse.Failed.class, Role.SECONDARY);
        Reply<WriteResult> transaction =
                sendTransaction(createIncrement(STOCK, -INITIAL_STOCK - 1), Mutation.patch(ORDERS + "/1", NEW_VALUE));
        awaitHeldMessage(failures);
        Reply<Long> order = client.put(ORDERS + "/1", OLD_VALUE);
        cluster.runFor(20 * MILLISECOND);
        if (order.isDone()) {
            client.put(STOCK, formatCounter(INITIAL_STOCK + 1)).awaitValue();
        }

        failures.release();

        assertThat(awaitErrorCode(transaction)).isEqualTo(ErrorCode.CONDITION_FAILED);
        order.awaitValue();
    }

    @Test
    void failuresOnOneDocumentDoNotWaitForEachOther() {
        Mutation[] purchase = {createIncrement(STOCK, -1), createIncrement(ORDERS + "/1", -1)};
        MessageHold aborts = holdCalls(CommitRequest.Abort.class, Role.SECONDARY);
        assertThat(awaitErrorCode(sendTransaction(purchase))).isEqualTo(ErrorCode.CONDITION_FAILED);
        assertThat(getRows(Role.SECONDARY).hasIntent()).isTrue();

        Reply<WriteResult> second = sendTransaction(purchase);
        cluster.runFor(15 * MILLISECOND);

        assertThat(second.findErrorCode()).isEqualTo(ErrorCode.CONDITION_FAILED);
        Reply<WriteResult> restock = sendTransaction(createIncrement(STOCK, 0), createIncrement(ORDERS + "/1", 5));
        cluster.runFor(15 * MILLISECOND);
        assertThat(restock.isDone()).as("a success passed the shared locks").isFalse();
        aborts.release();
        restock.awaitValue();
    }

    @Test
    void repeatedPrepareOfAFailedPartFailsAgain() {
        MessageHold failures = holdReplies(CommitResponse.Failed.class, Role.SECONDARY);
        Reply<WriteResult> transaction = sendTransaction(
                createIncrement(STOCK, -1), Mutation.check(ORDERS + "/1").withIfVersion(1));

        cluster.waitUntil(
                "the prepare is repeated", () -> failures.getHeldMessages().size() >= 2);
        failures.release();

        assertThat(awaitErrorCode(transaction)).isEqualTo(ErrorCode.CONDITION_FAILED);
        assertCheckout(false);
    }

    @Test
    void locksSurviveAFailoverAndSpareOtherDocuments() {
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.SECONDARY);
        sendTransaction(createIncrement(STOCK, -1), Mutation.put(ORDER, OLD_VALUE));
        awaitHeldMessage(finishes);
        cluster.getNode(Role.SECONDARY.leaderId).kill();

        client.put(ORDER + "/note", NEW_VALUE).awaitValue();
        assertThat(client.awaitJson(ORDER))
                .as("a page ignores the intent of a primary")
                .isNull();
        Reply<Long> put = client.put(ORDER, NEW_VALUE);
        assertUnanswered(put, "passed the lock");
        finishes.release();
        put.awaitValue();
        assertThat(client.awaitJson(ORDER)).isEqualTo(NEW_VALUE);
    }

    @Test
    void hotCounterPipelinesAndNeverOversells() {
        MessageHold acknowledgements = holdAcknowledgements(Role.DECIDER);
        List<Reply<WriteResult>> checkouts = IntStream.rangeClosed(1, INITIAL_STOCK + 10)
                .mapToObj(this::sendCheckout)
                .toList();
        cluster.runFor(80 * MILLISECOND);
        assertThat(getCounter(Role.DECIDER.leaderId, "transaction_commits"))
                .as("the decisions before the first commit")
                .isEqualTo(INITIAL_STOCK);
        assertThat(getRows(Role.PRIMARY).listIntents())
                .as("failed checkouts keep no lock")
                .hasSize(INITIAL_STOCK);
        acknowledgements.release();

        assertThat(checkouts.stream()
                        .filter(reply -> awaitErrorCode(reply) != ErrorCode.CONDITION_FAILED)
                        .map(reply ->
                                reply.awaitValue().getCounterValue(STOCK_INDEX).intValueExact()))
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(0, INITIAL_STOCK).boxed().toList());
        assertThat(sumCounters("transaction_restarts")).isZero();
    }

    @Test
    void transactionsThatLockInOppositeOrdersAllCommit() {
        long startNanos = getNanos();
        List<Reply<WriteResult>> transfers = IntStream.range(0, 20)
                .mapToObj(index -> index % 2 == 0
                        ? sendTransaction(createIncrement(STOCK, 1), createIncrement(PROFILE, 1))
                        : sendTransaction(createIncrement(PROFILE, 1), createIncrement(STOCK, 1)))
                .toList();
        transfers.forEach(Reply::awaitValue);

        assertThat(getNanos() - startNanos).as("no wait reaches its timeout").isLessThan(SECOND);
        assertThat(sumCounters("transaction_restarts")).isPositive();
        assertThat(client.awaitJson(PROFILE)).isEqualTo(formatCounter(20));
    }

    @Test
    void youngerSharedLocksDoNotStarveAWrite() {
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.SECONDARY);
        sendTransaction(createIncrement(STOCK, -1), Mutation.get(ORDER));
        awaitHeldMessage(finishes);
        cluster.runFor(10 * MILLISECOND);
        client.put(ORDER, NEW_VALUE);
        cluster.runFor(10 * MILLISECOND);
        Reply<WriteResult> reader = sendTransaction(createIncrement(STOCK, -1), Mutation.get(ORDER));
        cluster.runFor(100 * MILLISECOND);
        finishes.release();

        assertThat(reader.awaitValue().findDocument(1)).isPresent();
    }

    private MessageHold holdFinishesOf(long intentId) {
        return holdMessages(
                envelope -> envelope.message() instanceof PeerMessage.Call(long _, CommitRequest.Finish finish)
                        && finish.intentId() == intentId);
    }
}
