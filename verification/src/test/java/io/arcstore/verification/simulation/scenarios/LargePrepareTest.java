package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.CommitRequest;
import io.arcstore.verification.history.Mutation;
import org.junit.jupiter.api.Test;

/** A leader whose vote is late must not get more work from that. */
class LargePrepareTest extends TransactionScenario {
    @Test
    void repeatedLargePrepareIsEvaluatedOnce() {
        String document = "{\"text\":\"" + "x".repeat(1 << 17) + "\"}";
        client.put(ORDERS + "/1", OLD_VALUE).awaitValue();
        var prepares = holdCalls(CommitRequest.Prepare.class, Role.SECONDARY);
        var transaction = sendTransaction(createIncrement(STOCK, -1), Mutation.patch(ORDERS + "/1", document));
        cluster.waitUntil(
                "the prepare is repeated", () -> prepares.getHeldMessages().size() >= 2);
        long evaluationCount = sumCounters("large_evaluations");
        long entryCount = getCounter(Role.SECONDARY.leaderId, "change_sets");
        var votes = holdAcknowledgements(Role.SECONDARY);

        prepares.release();
        cluster.runFor(200 * MILLISECOND);

        assertThat(sumCounters("large_evaluations") - evaluationCount).isOne();
        assertThat(getCounter(Role.SECONDARY.leaderId, "change_sets") - entryCount)
                .isOne();
        votes.release();
        transaction.awaitValue();
    }

    @Test
    void largePartWaitsForTheMemoryOfAnEarlierIntent() {
        String document = "{\"text\":\"" + "x".repeat(3 << 20) + "\"}";
        var finishes = holdCalls(CommitRequest.Finish.class, Role.SECONDARY);
        var first = sendTransaction(
                createIncrement(STOCK, -1),
                Mutation.put(ORDERS + "/1", document),
                Mutation.put(ORDERS + "/2", document),
                Mutation.put(ORDERS + "/3", document));
        awaitHeldMessage(finishes);

        var second = sendTransaction(createIncrement(STOCK, -1), Mutation.put(SELLER_ORDERS + "/1", document));

        assertUnanswered(second, "the transaction without memory for its intent");
        finishes.release();
        first.awaitValue();
        second.awaitValue();
    }

    @Test
    void largePartOfAnEndedAttemptStoresNoIntent() {
        client.put(ORDERS + "/1", "{\"text\":\"" + "x".repeat(2 << 20) + "\"}").awaitValue();
        var prepares = holdCalls(CommitRequest.Prepare.class, Role.SECONDARY);
        client.setTimeout(3 * SECOND);
        sendTransaction(createIncrement(STOCK, -1), Mutation.patch(ORDERS + "/1", NEW_VALUE))
                .awaitCompletion();
        cluster.runFor(5 * SECOND);
        long entryCount = getCounter(Role.SECONDARY.leaderId, "change_sets");
        getDisk(Role.SECONDARY.leaderId).getStore().setAddedReadLatency(100 * MILLISECOND);

        prepares.release();
        cluster.runFor(3 * SECOND);

        getDisk(Role.SECONDARY.leaderId).getStore().setAddedReadLatency(0);
        assertThat(getCounter(Role.SECONDARY.leaderId, "change_sets")).isEqualTo(entryCount);
    }
}
