package io.arcstore.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ClusterSettings;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.model.planner.InitialPlacement;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeReadinessTest {
    @Test
    void ownedArcsWithoutAReplicaAreLeaderless() {
        Topology topology = Topology.create(InitialPlacement.create(
                "test",
                ClusterSettings.DEFAULT.withReplicationFactor(1),
                List.of(new Member("n1", "n1:1", "z1", "n1", 1, false))));
        Response.NodeStatus status =
                new Response.NodeStatus("n1", "test", 1, 0, List.of(), List.of(), null, 0, null, null);

        assertThat(NodeReadiness.compute(status, topology).leaderlessReplicaCount())
                .isEqualTo(topology.getPlacements().size());
    }
}
