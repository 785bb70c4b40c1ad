package io.arcstore.verification.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The documents that gets return to a decider. Its budget is 8 MiB here. */
class TransactionResultMemoryTest extends TransactionScenario {
    private static final int DOCUMENT_COUNT = 3;
    private static final String LARGE_VALUE = "\"" + "x".repeat(3 << 20) + "\"";

    @Test
    void largeResultsAreRefusedWhileAnUnfinishedTransactionHoldsItsOwnAndSmallOnesAreNot() {
        List<Mutation> gets = IntStream.range(0, DOCUMENT_COUNT)
                .mapToObj(index -> Mutation.get(ORDERS + "/" + index))
                .toList();
        gets.forEach(get -> client.put(get.coordinate(), LARGE_VALUE).awaitValue());
        client.put(PROFILE, OLD_VALUE).awaitValue();
        List<Mutation> mutations = Stream.concat(Stream.of(createIncrement(STOCK, -1)), gets.stream())
                .toList();
        MessageHold finishes = holdCalls(CommitRequest.Finish.class, Role.SECONDARY);
        Reply<WriteResult> first = client.executeTransaction(mutations, null);
        awaitHeldMessage(finishes);

        Reply<WriteResult> second = client.executeTransaction(mutations, null);
        cluster.waitUntil(
                "the second transaction is answered or decided",
                () -> second.isDone() || sumCounters("transaction_commits") > 1);
        assertThat(second.findErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(sendTransaction(Mutation.get(STOCK), Mutation.get(PROFILE))
                        .awaitValue()
                        .results())
                .hasSize(2);
        assertThat(first.isDone()).isFalse();
        finishes.release();

        assertThat(first.awaitValue().results()).hasSize(1 + DOCUMENT_COUNT);
        assertThat(awaitCounterValues(List.of(client.executeTransaction(mutations, null))))
                .containsExactly(INITIAL_STOCK - 2);
    }
}
