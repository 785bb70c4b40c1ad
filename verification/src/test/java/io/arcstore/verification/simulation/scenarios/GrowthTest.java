package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.verification.history.Operation;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GrowthTest extends Scenario {
    private static final int ROOT_COUNT = 200;
    private static final long PAGE_BUDGET_NANOS = 15 * MILLISECOND;

    GrowthTest() {
        super(ClusterConfig.of(6, ClusterConfig.PLANNED_ARCS));
    }

    /** Simulated latency counts messages, disk accesses and timers, so it shows protocol stalls but no lack of CPU. */
    @Test
    void emptyNodeFillsUnderLoadWithoutStallingReadsOrFailingWrites() {
        IntStream.rangeClosed(2, ROOT_COUNT).forEach(id -> roots.add("users/" + id));
        roots.forEach(root -> client.put(root + "/profile", OLD_VALUE).awaitValue());
        String nodeId = cluster.startSpareNode().getId();
        operator.addNode(nodeId).awaitValue();

        List<Reply<?>> calls = new ArrayList<>();
        cluster.waitUntil("the rebalancing has ended", () -> {
            for (int count = 0; count < 4; count++) {
                String root = roots.get(calls.size() / 2 % ROOT_COUNT);
                calls.add(client.put(root + "/orders/" + calls.size(), NEW_VALUE));
                calls.add(client.read(List.of(SubringQuery.ofDescendants(root, 2, 10, true))));
            }
            return inspector.findProblem() == null;
        });

        assertThat(calls).allMatch(call -> awaitErrorCode(call) == null);
        assertThat(getCounter(nodeId, "migrated_bytes_in")).isPositive();
        long[] latencies = cluster.getHistory().getOperations().stream()
                .filter(Operation.Read.class::isInstance)
                .mapToLong(read -> read.completedAt() - read.invokedAt())
                .sorted()
                .toArray();
        assertThat(latencies[latencies.length * 99 / 100]).isLessThan(PAGE_BUDGET_NANOS);
    }
}
