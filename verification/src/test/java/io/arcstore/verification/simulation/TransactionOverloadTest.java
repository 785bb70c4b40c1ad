package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.Environment;
import io.arcstore.verification.simulation.environment.NetworkConditions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A split root that gets more writes across partitions than it can commit keeps its throughput, and refuses the excess. */
class TransactionOverloadTest {
    private static final String SELLER = "sellers/7";
    private static final int BATCHES_PER_SECOND = 10;
    private static final int DURATION_SECONDS = 40;

    /** Two such batches fill a group. */
    private static final int MUTATION_COUNT = 700;

    @Test
    void excessIsRefusedAndHasNoEffect() {
        SimulatedCluster cluster = SimulatedCluster.start(Environment.create(1, null), ClusterConfig.of(3, 1));
        cluster.getOperator().requestRangeSplit(SELLER + "/orders").awaitValue();
        cluster.awaitHealthy();
        SimulatedClient client = cluster.createClient();
        client.setTimeout(10 * SECOND);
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

    private static List<Mutation> createBatch(int id) {
        List<Mutation> mutations =
                new ArrayList<>(Collections.nCopies(MUTATION_COUNT - 1, Mutation.delete(SELLER + "/cart")));
        mutations.add(Mutation.put(SELLER + "/orders/" + id, "1").withIfAbsent());
        return mutations;
    }
}
