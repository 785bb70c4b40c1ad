package io.arcstore.verification.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Role;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.CommitResponse;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repetitions of transactions with idempotency keys. They bypass the history, which takes each call for a request of its own. */
class TransactionKeyTest extends TransactionScenario {
    /** With {@code isKeyInDecider}, the increment is the first operation. */
    private static List<Mutation> createCheckout(boolean isKeyInDecider) {
        return isKeyInDecider ? createCheckout(1).reversed() : createCheckout(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repetitionGetsTheOriginalResultBehindAFence(boolean isKeyInDecider) {
        List<Mutation> checkout = createCheckout(isKeyInDecider);
        WriteResult original = client.executeTransaction(checkout, "key").awaitValue();
        assertThat(repeatTransaction(checkout).awaitValue()).isEqualTo(original);

        operator.awaitDrain(cluster.getNodeIds());
        assertThat(repeatTransaction(checkout).awaitValue()).isEqualTo(original);
        operator.awaitResume();
        assertCheckout(true);
    }

    @Test
    void repetitionGetsTheOriginalResultBehindAFenceAfterAFailureOnItsCounter() {
        WriteResult original =
                client.executeTransaction(createCheckout(1), "key").awaitValue();
        assertThat(awaitErrorCode(
                        sendTransaction(createIncrement(STOCK, -INITIAL_STOCK), Mutation.put(PROFILE, NEW_VALUE))))
                .isEqualTo(ErrorCode.CONDITION_FAILED);

        operator.awaitDrain(cluster.getNodeIds());
        assertThat(repeatTransaction(createCheckout(1)).awaitValue()).isEqualTo(original);
        operator.awaitResume();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keyOfAnotherRequestIsRefused(boolean isKeyInDecider) {
        List<Mutation> checkout = new ArrayList<>(createCheckout(isKeyInDecider));
        client.executeTransaction(List.copyOf(checkout), "key").awaitValue();
        checkout.add(Mutation.put(PROFILE, NEW_VALUE));

        assertThat(awaitErrorCode(repeatTransaction(checkout))).isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(client.awaitJson(PROFILE)).isNull();
    }

    @Test
    void repetitionWaitsUntilTheOriginalIsVisible() {
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.SECONDARY);
        Reply<WriteResult> original = client.executeTransaction(createCheckout(1), "key");
        awaitHeldMessage(finishes);
        Reply<WriteResult> repetition = repeatTransaction(createCheckout(1));

        assertUnanswered(repetition, "answered before the finish");
        finishes.release();
        assertThat(repetition.awaitValue()).isEqualTo(original.awaitValue());
    }

    @Test
    void failedConditionOfARepetitionWaitsForTheVoteOfTheKey() {
        WriteResult original =
                client.executeTransaction(createCheckout(1), "key").awaitValue();
        MessageHold votes = holdReplies(CommitResponse.Vote.class, Role.PRIMARY);
        Reply<WriteResult> repetition = repeatTransaction(createCheckout(1));

        assertUnanswered(repetition, "answered before the vote of the key");
        votes.release();
        assertThat(repetition.awaitValue()).isEqualTo(original);
    }

    @Test
    void plainWriteWaitsForTheLockOfItsKey() {
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.PRIMARY);
        client.executeTransaction(List.of(Mutation.get(CART), createIncrement(STOCK, -1)), "key");
        awaitHeldMessage(finishes);
        Reply<WriteResult> reuse = client.repeatBatch(client.createOperations(List.of(Mutation.get(CART)), "key"));

        assertUnanswered(reuse, "passed the lock");
        finishes.release();
        assertThat(awaitErrorCode(reuse)).isEqualTo(ErrorCode.INVALID_REQUEST);
    }

    @Test
    void batchFindsItsKeyAfterASplitBetweenItsOperations() {
        List<Mutation> batch =
                List.of(Mutation.put(ORDERS + "/1", NEW_VALUE).withIfAbsent(), createIncrement(PROFILE, 1));
        WriteResult original = client.executeBatch(batch, "key").awaitValue();
        splitBefore(PROFILE);

        assertThat(client.repeatBatch(client.createOperations(batch, "key")).awaitValue())
                .isEqualTo(original);
    }

    private Reply<WriteResult> repeatTransaction(List<Mutation> mutations) {
        return client.repeatTransaction(client.createOperations(mutations, "key"));
    }
}
