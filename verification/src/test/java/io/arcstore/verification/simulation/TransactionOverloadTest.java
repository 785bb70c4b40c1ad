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
import io.arcstore.verification.simulation.environment.NetworkConditions;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A split root that gets more writes across partitions than it can commit keeps its throughput, and refuses the excess. */
class TransactionOverloadTest {
    private static final String SELLER = "sellers/7";
    private static final Operation CART_DELETION = Operation.delete(SELLER + "/cart");
    private static final int BATCHES_PER_SECOND = 10;
    private static final int DURATION_SECONDS = 40;

    /** Two such batches fill a group. */
    private static final int MUTATION_COUNT = 700;

    @Test
    @LegacyWritePath
    void excessIsRefusedAndHasNoEffect() {
        assertExcessIsRefused(sendBatches(1, 10 * SECOND, TransactionOverloadTest::createBatch));
    }

    /** The legacy path refuses most of this load, and leaves the outcome of some batches unknown. */
    @Test
    void allBatchesCommitAlthoughEachTakesAThirdOfTheTimeout() {
        assertThat(sendBatches(1, 4 * SECOND, TransactionOverloadTest::createBatch))
                .containsOnlyNulls();
    }

    @Test
    void excessOfConflictingBatchesIsRefusedAndHasNoEffect() {
        assertExcessIsRefused(sendBatches(1, 10 * SECOND, TransactionOverloadTest::createConflictingBatch));
    }

    /** A commit takes a quarter of this timeout, so an attempt that the client sends late can end after it. */
    @Test
    void conflictingBatchesWithAShortTimeoutRarelyHaveAnUnknownOutcome() {
        List<ErrorCode> codes = sendBatches(1, 4 * SECOND, TransactionOverloadTest::createConflictingBatch);

        assertThat(codes).contains(null, ErrorCode.OVERLOADED);
        assertThat(Collections.frequency(codes, ErrorCode.OUTCOME_UNKNOWN)).isLessThan(codes.size() / 40);
    }

    /** About one seed in five has unknown outcomes. See journal/enabling-change-sets.md. */
    @Test
    @ExpectedFailure("batches with an unknown outcome")
    void conflictingBatchesWithAShortTimeoutHaveKnownOutcomes() {
        for (long seed = 1; seed <= 32; seed++) {
            List<ErrorCode> codes = sendBatches(seed, 4 * SECOND, TransactionOverloadTest::createConflictingBatch);

            assertThat(Collections.frequency(codes, ErrorCode.OUTCOME_UNKNOWN))
                    .as("batches with an unknown outcome in seed %d", seed)
                    .isZero();
        }
    }

    /** It writes the same document in each partition, so one of the two is locked for three commits. */
    private static List<Mutation> createConflictingBatch(int id) {
        return List.of(
                Mutation.delete(SELLER + "/cart"),
                Mutation.delete(SELLER + "/summary"),
                Mutation.put(SELLER + "/orders/" + id, "1"));
    }

    private static void assertExcessIsRefused(List<ErrorCode> codes) {
        assertThat(codes).contains(null, ErrorCode.OVERLOADED);
        // The decider cannot tell a vote that still waits for a lock from one that is lost.
        assertThat(codes).isSubsetOf(null, ErrorCode.OVERLOADED, WritePath.isLegacy() ? null : ErrorCode.UNAVAILABLE);
        assertThat(Collections.frequency(codes.subList(codes.size() / 2, codes.size()), null))
                .as("commits in the second half")
                .isGreaterThan(Collections.frequency(codes.subList(0, codes.size() / 2), null) / 2);
    }

    /** Returns the error code of each batch, having checked that the successes have taken effect and the refusals have not. */
    private static List<ErrorCode> sendBatches(long seed, long timeoutNanos, IntFunction<List<Mutation>> batchFactory) {
        SimulatedCluster cluster = WritePath.startCluster(seed, ClusterConfig.of(3, 1));
        cluster.getOperator().requestRangeSplit(SELLER + "/orders").awaitValue();
        cluster.awaitHealthy();
        SimulatedClient client = cluster.createClient();
        client.setTimeout(timeoutNanos);
        cluster.getNetwork().setConditions(new NetworkConditions(100 * MILLISECOND, 0, 0, 0, 0));

        List<Reply<Long>> replies = new ArrayList<>();
        for (int id = 0; id < BATCHES_PER_SECOND * DURATION_SECONDS; id++) {
            replies.add(client.write(batchFactory.apply(id)));
            cluster.runFor(SECOND / BATCHES_PER_SECOND);
        }
        List<ErrorCode> codes = replies.stream()
                .map(reply -> reply.awaitCompletion().findErrorCode())
                .toList();
        cluster.getNetwork().setConditions(NetworkConditions.HEALTHY);
        for (int id = 0; id < codes.size(); id++) {
            if (codes.get(id) != ErrorCode.OUTCOME_UNKNOWN) {
                assertThat(client.awaitJson(SELLER + "/orders/" + id))
                        .as("batch %d with the error %s", id, codes.get(id))
                        .isEqualTo(codes.get(id) == null ? "1" : null);
            }
        }
        return codes;
    }

    /** A transaction ends at its first false condition, so most batches are proposed several times before their refusal. */
    @OnBothWritePaths
    void excessIsRefusedAlthoughConditionsFail() {
        assertExcessWithFalseConditionsIsRefused(1);
    }

    /** With most seeds, the coordinator arc gets another leader while a transaction is open. */
    @ParameterizedTest
    @ValueSource(longs = {2, 3, 4})
    @LegacyWritePath
    void excessIsRefusedAlthoughTheLeaderChanges(long seed) {
        assertExcessWithFalseConditionsIsRefused(seed);
    }

    @ParameterizedTest
    @ValueSource(longs = {2, 3, 4})
    void batchesWithFalseConditionsHaveKnownOutcomes(long seed) {
        assertExcessWithFalseConditionsIsRefused(seed);
    }

    private static void assertExcessWithFalseConditionsIsRefused(long seed) {
        SimulatedCluster cluster = WritePath.startCluster(seed, ClusterConfig.of(3, 1));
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
        if (WritePath.isLegacy()) {
            assertThat(codes).contains(null, ErrorCode.CONDITION_FAILED, ErrorCode.OVERLOADED);
        } else {
            assertThat(codes).containsOnly(null, ErrorCode.CONDITION_FAILED);
        }
        cluster.getNetwork().setConditions(NetworkConditions.HEALTHY);
        for (int id = 0; id < codes.size(); id++) {
            assertThat(client.awaitJson(SELLER + "/orders/" + id)).isEqualTo(codes.get(id) == null ? "1" : null);
        }
    }

    /** The put uses the key after its partition has let the batch pass, so only the transaction can refuse the batch. */
    @OnBothWritePaths
    void reusedKeysOfAParticipantOverloadNoOtherBatch() {
        assertRefusalsOverloadNoOtherBatch(ErrorCode.INVALID_REQUEST, (client, id) -> {
            CompletableFuture<ErrorCode> batch = startWrite(client, createKeyedPut(id, "1"), CART_DELETION);
            var _ = startWrite(client, createKeyedPut(id, "2"));
            return batch;
        });
    }

    @Test
    void failedConditionsOverloadNoOtherBatch() {
        assertRefusalsOverloadNoOtherBatch(
                ErrorCode.CONDITION_FAILED,
                (client, id) -> startWrite(client, createKeyedPut(id, "1").ifVersion(5), CART_DELETION));
    }

    /** {@code batchSender} sends every fifth of 100 batches per second, which may fail with {@code expectedCode}. */
    private static void assertRefusalsOverloadNoOtherBatch(
            ErrorCode expectedCode, BiFunction<SimulatedClient, Integer, CompletableFuture<ErrorCode>> batchSender) {
        SimulatedCluster cluster = WritePath.startCluster(1, ClusterConfig.of(3, 1));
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
