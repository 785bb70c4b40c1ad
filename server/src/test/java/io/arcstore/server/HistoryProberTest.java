package io.arcstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ClusterSettings;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.model.planner.InitialPlacement;
import io.arcstore.protocol.Response;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The two clusters have equal members, epochs and histories. */
class HistoryProberTest {
    private static final Topology TOPOLOGY = Topology.create(createDelta("own"));
    private static final Response OWN_RESPONSE = new Response.TopologyResult(createDelta("own"));
    private static final Response OTHER_RESPONSE = new Response.TopologyResult(createDelta("other"));

    @Test
    void seedOfAnotherClusterCountsAsSilent() {
        assertThat(HistoryProber.isAnswer(OWN_RESPONSE, TOPOLOGY)).isTrue();
        assertThat(HistoryProber.isAnswer(OTHER_RESPONSE, TOPOLOGY)).isFalse();
    }

    @Test
    void nodeOfAnotherClusterConfirmsNoRival() {
        assertThat(HistoryProber.continuesHistory(OWN_RESPONSE, TOPOLOGY)).isTrue();
        assertThat(HistoryProber.continuesHistory(OTHER_RESPONSE, TOPOLOGY)).isFalse();
    }

    private static TopologyDelta createDelta(String clusterId) {
        return InitialPlacement.create(
                clusterId,
                ClusterSettings.DEFAULT.withReplicationFactor(1),
                List.of(TestNodes.createMember("n1", "n1:7401")));
    }
}
