package io.arcstore.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only node of the third zone returns after its replicas were rebuilt in the other two. */
class ReturningZoneTest {
    private final FakeCluster cluster = new FakeCluster(4, 3);

    @BeforeEach
    void rebuildThirdZone() {
        cluster.call(new ControllerRequest.ChangeSettings(null, null, 5000L));
        cluster.downNodes.add("n3");
        cluster.runForSeconds(120);
        assertThat(cluster.getStoredBytes("n3")).isZero();
        assertThat(cluster.getBacklogRecords()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backlogIsPositiveUntilTheZoneHasItsReplicas(boolean hasFailover) {
        if (hasFailover) {
            cluster.failOver();
        }
        cluster.downNodes.clear();

        cluster.runUntilBacklogIsZero();

        assertZoneHasItsReplicas();
    }

    @Test
    void resumeIsRefusedUntilTheZoneHasItsReplicas() {
        cluster.call(new ControllerRequest.Drain(getEpoch(), List.of("n2")));
        cluster.runForSeconds(5);
        cluster.downNodes.clear();

        cluster.call(new ControllerRequest.Resume(getEpoch()));
        assertThat(cluster.getTopology().getCluster().isDraining())
                .as("before the first report of the node")
                .isTrue();
        assertThat(cluster.call(new ControllerRequest.Resume(getEpoch())))
                .isInstanceOf(ControllerResponse.ResumeRefused.class);
        cluster.runUntilBacklogIsZero();

        assertZoneHasItsReplicas();
        assertThat(cluster.call(new ControllerRequest.Resume(getEpoch())))
                .isInstanceOf(ControllerResponse.FenceProgress.class);
    }

    @Test
    void returnDuringAMaintenanceCountsFromItsEnd() {
        cluster.call(new ControllerRequest.StartMaintenance(getEpoch(), List.of("n3"), 3_600_000));
        cluster.downNodes.clear();
        cluster.runForSeconds(30);
        assertThat(cluster.getBacklogRecords()).isZero();

        cluster.call(new ControllerRequest.EndMaintenance(getEpoch(), List.of("n3")));
        cluster.runUntilBacklogIsZero();

        assertZoneHasItsReplicas();
    }

    @Test
    void backlogEndsIfTheNodeStopsAgain() {
        cluster.downNodes.clear();
        cluster.runUntil(() -> cluster.getTopology().getCluster().isRebalancing());

        cluster.downNodes.add("n3");

        cluster.runUntilBacklogIsZero();
    }

    private void assertZoneHasItsReplicas() {
        assertThat(cluster.getTopology().getPlacements())
                .allMatch(row -> row.arc().owners().contains("n3"));
    }

    private long getEpoch() {
        return cluster.getTopology().getEpoch();
    }
}
