package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.testing.ExpectedFailure;
import io.arcstore.routing.Operation;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.Environment;
import io.arcstore.verification.simulation.environment.NetworkConditions;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A split root that gets more writes across partitions than it can commit keeps its throughput, and refuses the excess. */
class TransactionOverloadTest {
    private static final String SELLER = "sellers/7";
    private static final Operation CART_DELETION = Operation.delete(SELLER + "/cart");
    private static final int BATCHES_PER_SECOND = 10;
    private static final int DURATION_SECONDS = 40;

    /** Two such batches fill a group. */
    private static final int MUTATION_COUNT = 700;

    @Test
    void excessIsRefusedAndHasNoEffect() {
        assertExcessIsRefused(10 * SECOND);
    }

    /** See journal/split-root-overload.md. */
    @Test
    @ExpectedFailure("unexpected:\\s+\\[OUTCOME_UNKNOWN")
    void excessIsRefusedAlthoughATransactionTakesAThirdOfTheTimeout() {
        assertExcessIsRefused(4 * SECOND);
    }

    private static void assertExcessIsRefused(long timeoutNanos) {
        SimulatedCluster cluster = SimulatedCluster.start(Environment.create(1, null), ClusterConfig.of(3, 1));
        cluster.getOperator().requestRangeSplit(SELLER + "/orders").awaitValue();
        cluster.awaitHealthy();
        SimulatedClient client = cluster.createClient();
        client.setTimeout(timeoutNanos);
        cluster.getNetwork().setConditions(new NetworkConditions(100 * MILLISECOND, 0, 0, 0, 0));

        List<Reply<Long>> replies = new ArrayList<>();
        for (int id = 0; id < BATCHES_PER_SECOND * DURATION_SECONDS; id++) {
            replies.add(client.write(createBatch(id)));
            cluster.runFor(SECOND / BATCHES_PER_SECOND);
        }
        List<ErrorCode> codes = replies.stream()
                .map(reply -> reply.awaitCompletion().findErrorCode())
                .toList();

        assertThat(codes).containsOnly(null, ErrorCode.OVERLOADED);
        assertThat(Collections.frequency(codes.subList(codes.size() / 2, codes.size()), null))
                .as("commits in the second half")
                .isGreaterThan(Collections.frequency(codes.subList(0, codes.size() / 2), null) / 2);
        cluster.getNetwork().setConditions(NetworkConditions.HEALTHY);
        for (int id = 0; id < codes.size(); id++) {
            assertThat(client.awaitJson(SELLER + "/orders/" + id)).isEqualTo(codes.get(id) == null ? "1" : null);
        }
    }

    /** A transaction ends at its first false condition, so most batches are proposed several times before their refusal. */
    @Test
    void excessIsRefusedAlthoughConditionsFail() {
        SimulatedCluster cluster = SimulatedCluster.start(Environment.create(1, null), ClusterConfig.of(3, 1));
        cluster.getOperator().requestRangeSplit(SELLER + "/orders").awaitValue();
        cluster.awaitHealthy();
        SimulatedClient client = cluster.createClient();
        client.setTimeout(10 * SECOND);
        cluster.getNetwork().setConditions(new NetworkConditions(40 * MILLISECOND, 0, 0, 0, 0));

        List<Reply<Long>> replies = new ArrayList<>();
        for (int id = 0; id < 1500; id++) {
            Mutation put = Mutation.put(SELLER + "/orders/" + id, "1");
            replies.add(
                    client.write(List.of(Mutation.delete(SELLER + "/cart"), id % 5 == 0 ? put.withIfVersion(5) : put)));
            cluster.runFor(10 * MILLISECOND);
        }
        List<ErrorCode> codes = replies.stream()
                .map(reply -> reply.awaitCompletion().findErrorCode())
                .toList();

        assertThat(Collections.frequency(codes, ErrorCode.OUTCOME_UNKNOWN)).isZero();
        assertThat(codes).contains(null, ErrorCode.CONDITION_FAILED, ErrorCode.OVERLOADED);
        cluster.getNetwork().setConditions(NetworkConditions.HEALTHY);
        for (int id = 0; id < codes.size(); id++) {
            assertThat(client.awaitJson(SELLER + "/orders/" + id)).isEqualTo(codes.get(id) == null ? "1" : null);
        }
    }

    /** The put uses the key after its partition has let the batch pass, so only the transaction can refuse the batch. */
    @Test
    void reusedKeysOfAParticipantOverloadNoOtherBatch() {
        assertRefusalsOverloadNoOtherBatch(ErrorCode.INVALID_REQUEST, (client, id) -> {
            CompletableFuture<ErrorCode> batch = startWrite(client, createKeyedPut(id, "1"), CART_DELETION);
            var _ = startWrite(client, createKeyedPut(id, "2"));
            return batch;
        });
    }

    /** See journal/refused-batches-overload-a-root.md. */
    @Test
    @ExpectedFailure("error codes of the valid batches.*OVERLOADED")
    void failedConditionsOverloadNoOtherBatch() {
        assertRefusalsOverloadNoOtherBatch(
                ErrorCode.CONDITION_FAILED,
                (client, id) -> startWrite(client, createKeyedPut(id, "1").ifVersion(5), CART_DELETION));
    }

    /** {@code batchSender} sends every fifth of 100 batches per second, which may fail with {@code expectedCode}. */
    private static void assertRefusalsOverloadNoOtherBatch(
            ErrorCode expectedCode, BiFunction<SimulatedClient, Integer, CompletableFuture<ErrorCode>> batchSender) {
        SimulatedCluster cluster = SimulatedCluster.start(Environment.create(1, null), ClusterConfig.of(3, 1));
        cluster.getOperator().requestRangeSplit(SELLER + "/orders").awaitValue();
        cluster.awaitHealthy();
        SimulatedClient client = cluster.createClient();
        cluster.getNetwork().setConditions(new NetworkConditions(40 * MILLISECOND, 0, 0, 0, 0));

        List<CompletableFuture<ErrorCode>> batches = new ArrayList<>();
        for (int id = 0; id < 1500; id++) {
            batches.add(
                    id % 5 == 0
                            ? batchSender.apply(client, id)
                            : startWrite(client, createKeyedPut(id, "1"), CART_DELETION));
            cluster.runFor(10 * MILLISECOND);
        }
        cluster.waitUntil("all batches have ended", () -> batches.stream().allMatch(CompletableFuture::isDone));
        List<ErrorCode> codes = batches.stream().map(CompletableFuture::join).toList();

        assertThat(IntStream.range(0, codes.size())
                        .filter(id -> id % 5 != 0)
                        .mapToObj(codes::get)
                        .distinct())
                .as("error codes of the valid batches")
                .containsOnlyNulls();
        assertThat(codes).containsOnly(null, expectedCode);
        cluster.getNetwork().setConditions(NetworkConditions.HEALTHY);
        for (int id = 0; id < codes.size(); id++) {
            assertThat("1".equals(client.awaitJson(SELLER + "/orders/" + id)))
                    .as("whether batch %d has taken effect", id)
                    .isEqualTo(codes.get(id) == null);
        }
    }

    /** Yields the error code, or null after a success. Bypasses the history, which cannot express a reused key. */
    private static CompletableFuture<ErrorCode> startWrite(SimulatedClient client, Operation... operations) {
        CompletableFuture<ErrorCode> code = new CompletableFuture<>();
        client.getProcess()
                .getRouter()
                .write(
                        List.of(operations),
                        10 * SECOND,
                        _ -> code.complete(null),
                        failure -> code.complete(failure.getCode()));
        return code;
    }

    private static Operation createKeyedPut(int id, String json) {
        return Operation.put(SELLER + "/orders/" + id, json.getBytes(StandardCharsets.UTF_8))
                .withIdempotencyKey("key-" + id);
    }

    private static List<Mutation> createBatch(int id) {
        List<Mutation> mutations =
                new ArrayList<>(Collections.nCopies(MUTATION_COUNT - 1, Mutation.delete(SELLER + "/cart")));
        mutations.add(Mutation.put(SELLER + "/orders/" + id, "1").withIfAbsent());
        return mutations;
    }
}
