package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.node.replica.ArcReplica;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Node n2 follows arc 1 and leads arc 2, so both share its document store. */
class ApplyBacklogTest extends Scenario {
    private static final int BACKLOG_WRITE_COUNT = 100;
    private static final int DOCUMENT_BYTES = 400_000;

    ApplyBacklogTest() {
        super(ClusterConfig.of(6, 2));
    }

    @Test
    void backlogOfOneReplicaDoesNotBlockTheWritesOfAnother() {
        String busyCoordinate = addRootInArc(1) + "/profile";
        String quietCoordinate = addRootInArc(2) + "/profile";
        // Otherwise n2 hands over arc 2, and the write no longer needs its store.
        enableUntilHealed(cluster.getNetwork()::setDelayReportsHidden);
        getDisk("n2").setStoreHung(true);
        client.setPadding(() -> DOCUMENT_BYTES);
        for (int number = 0; number < BACKLOG_WRITE_COUNT; number++) {
            client.put(busyCoordinate, createValue(number)).awaitValue();
        }
        client.setPadding(() -> 0);
        enableUntilHealed(isSlow -> getDisk("n2").setMaxLatency(isSlow ? 200 * MILLISECOND : 0));
        getDisk("n2").setStoreHung(false);

        client.put(quietCoordinate, NEW_VALUE).awaitValue();

        ArcReplica busyReplica = Objects.requireNonNull(inspector.findReplica("n2", 1));
        assertThat(inspector.findLeader(2)).isEqualTo("n2");
        assertThat(busyReplica.isApplied())
                .as("the backlog ended before the write")
                .isFalse();
    }
}
