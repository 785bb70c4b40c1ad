package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Interval;
import io.arcstore.node.port.MemoryBudget;
import io.arcstore.node.port.NodeOptions;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.LegacyWritePath;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica that damage has suspended, on a node with the smallest memory. */
@LegacyWritePath
class SuspendedBacklogTest extends Scenario {
    private static final int DOCUMENT_BYTES = 1 << 20;
    private static final NodeOptions OPTIONS = NodeOptions.createDefault(MemoryBudget.MIN_HEAP_BYTES);

    SuspendedBacklogTest() {
        super(ClusterConfig.of(6, 1).withOptions(OPTIONS));
    }

    @Test
    void replicaRecoversAfterItsEntriesHaveFilledTheBudgetOfItsNode() {
        List<String> coordinates = List.of(BILLING, ORDERS, PROFILE);
        coordinates.forEach(coordinate -> client.put(coordinate, OLD_VALUE).awaitValue());
        cluster.runFor(2 * SECOND);
        getDisk("n3").getStore().injectDamage(0, Interval.ofDocument(inspector.getPosition(PROFILE)));
        holdMessages(envelope -> hasCall(envelope, RepairRequest.ReadIntervals.class));
        client.write(coordinates.stream()
                        .map(coordinate -> Mutation.patch(coordinate, NEW_VALUE))
                        .toList())
                .awaitValue();
        client.setPadding(() -> DOCUMENT_BYTES);
        for (int number = 0; number < OPTIONS.memory().getUnappliedLogBytes() / DOCUMENT_BYTES + 3; number++) {
            client.put(BILLING, createValue(number)).awaitValue();
        }

        healCluster();
        checker.awaitConvergence();

        assertThat(getCounter("n3", "snapshots_installed")).isOne();
    }
}
