package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.write.WriteServices;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.Response;
import io.arcstore.verification.history.Mutation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    void smallPartWaitsForTheMemoryOfALargeIntent() {
        String document = "{\"text\":\"" + "x".repeat(3 << 20) + "\"}";
        var finishes = holdCalls(CommitRequest.Finish.class, Role.SECONDARY);
        var first = sendTransaction(
                createIncrement(STOCK, -1),
                Mutation.put(ORDERS + "/1", document),
                Mutation.put(ORDERS + "/2", document),
                Mutation.put(ORDERS + "/3", document));
        awaitHeldMessage(finishes);
        // A node sums its intents at intervals.
        cluster.runFor(100 * MILLISECOND);
        var refusals = holdMessages(envelope ->
                envelope.message() instanceof Response.ErrorResponse error && error.code() == ErrorCode.OVERLOADED);

        var second = sendTransaction(createIncrement(STOCK, -1), Mutation.put(ORDERS + "/4", NEW_VALUE));

        assertUnanswered(second, "the transaction without memory for its intent");
        assertThat(refusals.getHeldMessages()).isEmpty();
        finishes.release();
        first.awaitValue();
        second.awaitValue();
    }

    @Test
    void deciderWithVotesIsNotRedirectedToTheConnectionForLargeRequests() {
        client.put(STOCK, "{\"count\":20,\"text\":\"" + "x".repeat(2 << 20) + "\"}")
                .awaitValue();
        var writes = holdMessages(envelope -> envelope.message() instanceof Request.Write);
        var transaction = sendTransaction(createIncrement(STOCK, -1), Mutation.put(ORDERS + "/1", NEW_VALUE));
        awaitHeldMessage(writes);
        Request write = (Request) writes.getHeldMessages().getFirst().message();
        ReplyChannel smallChannel = new ReplyChannel() {
            @Override
            public boolean hasCapacity() {
                return true;
            }

            @Override
            public RequestClass getRequestClass() {
                return RequestClass.SMALL;
            }
        };
        List<Response> responses = new ArrayList<>();

        getLoop(Role.DECIDER.leaderId)
                .defer(() -> cluster.getNode(Role.DECIDER.leaderId)
                        .getProcess()
                        .getEndpoint()
                        .onRequest(write, smallChannel, responses::add));

        cluster.waitUntil("the decider answers", () -> !responses.isEmpty());
        assertThat(responses.getFirst()).isInstanceOf(Response.WriteResult.class);
        writes.release();
        transaction.awaitValue();
    }

    @Test
    void largeRequestRestartsAtItsDeciderAfterASplit() {
        String document = "{\"text\":\"" + "x".repeat(3 << 20) + "\"}";
        var prepares = holdCalls(CommitRequest.Prepare.class, Role.SECONDARY);
        var transaction = sendTransaction(
                createIncrement(STOCK, -1),
                Mutation.put(ORDERS + "/1", document),
                Mutation.put(ORDERS + "/3", document));
        awaitHeldMessage(prepares);
        long writeCount = sumCounters("writes");
        cluster.runFor(WriteServices.WAIT_NANOS);

        splitBefore(ORDERS + "/2");
        prepares.release();

        transaction.awaitValue();
        assertThat(sumCounters("writes")).as("the uploads of the request").isEqualTo(writeCount);
    }

    /** The part is large, or is one of many. */
    @ParameterizedTest
    @CsvSource({"2097152, 0", "524288, 8"})
    void partOfAnEndedAttemptStoresNoIntent(int documentBytes, int furtherRootCount) {
        client.put(ORDERS + "/1", "{\"text\":\"" + "x".repeat(documentBytes) + "\"}")
                .awaitValue();
        List<Mutation> mutations =
                new ArrayList<>(List.of(createIncrement(STOCK, -1), Mutation.patch(ORDERS + "/1", NEW_VALUE)));
        IntStream.iterate(1, cartId -> cartId + 1)
                .mapToObj(cartId -> "carts/" + cartId)
                .filter(root -> inspector.getArc(root).owners().equals(OWNERS))
                .limit(furtherRootCount)
                .forEach(root -> {
                    roots.add(root);
                    mutations.add(Mutation.put(root, NEW_VALUE));
                });
        var prepares = holdCalls(CommitRequest.Prepare.class, Role.SECONDARY);
        client.setTimeout(3 * SECOND);
        client.executeTransaction(mutations, null).awaitCompletion();
        cluster.runFor(5 * SECOND);
        long entryCount = getCounter(Role.SECONDARY.leaderId, "change_sets");
        getDisk(Role.SECONDARY.leaderId).getStore().setAddedReadLatency(100 * MILLISECOND);

        prepares.release();
        cluster.runFor(3 * SECOND);

        getDisk(Role.SECONDARY.leaderId).getStore().setAddedReadLatency(0);
        assertThat(getCounter(Role.SECONDARY.leaderId, "change_sets")).isEqualTo(entryCount);
    }
}
