package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.controller.MemberTree;
import io.arcstore.node.port.NodeOptions;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import org.junit.jupiter.api.Test;

class ResultBudgetTest extends Scenario {
    private static final int ARC_COUNT = 6;

    ResultBudgetTest() {
        super(ClusterConfig.of(3, ARC_COUNT)
                .withOptions(new NodeOptions(
                        1 << 20,
                        2048,
                        1 << 16,
                        1 << 16,
                        MAX_DEDUPLICATION_ENTRIES,
                        DEMOTION_NANOS,
                        MemberTree.DEFAULT_FAN_OUT)));
    }

    @Test
    void resultsOfAllArcsAreTrimmedToTheBudgetOfTheNodeBeforeTheyExpire() {
        for (int index = 0; index < ARC_COUNT * MAX_DEDUPLICATION_ENTRIES; index++) {
            roots.add("shops/" + index);
            client.put(roots.getLast(), OLD_VALUE).awaitValue();
        }
        cluster.runFor(10 * SECOND);

        assertThat(OWNERS.stream().map(this::countResults))
                .allMatch(count -> count > 0 && count <= 2 * MAX_DEDUPLICATION_ENTRIES);
    }

    private int countResults(String nodeId) {
        return cluster.getTopology().getPlacements().stream()
                .mapToInt(placement -> inspector
                        .findReplica(nodeId, placement.arc().id())
                        .findMachine()
                        .getResults()
                        .getRequestCount())
                .sum();
    }
}
