package io.arcstore.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.model.Usage;
import io.arcstore.model.planner.InitialPlacement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Three nodes own every arc. The repair of the damaged replicas has not started. */
class StopSafetyTest {
    private static final List<String> NODE_IDS = List.of("n1", "n2", "n3");
    private static final String LEADER_ID = "n3";

    private final Topology topology = Topology.create(InitialPlacement.create(
            "test",
            ClusterSettings.DEFAULT.withReplicationFactor(3),
            NODE_IDS.stream()
                    .map(nodeId -> new Member(nodeId, nodeId + ":1", nodeId, nodeId, 1, false))
                    .toList()));

    @Test
    void onlyIntactOwnerCannotStopButTheDamagedOnesCan() {
        assertThat(listStoppableNodeIds(List.of("n1", "n2"), List.of())).containsExactly("n1", "n2");
    }

    @Test
    void anyOwnerCanStopWhileTwoAreIntact() {
        assertThat(listStoppableNodeIds(List.of("n1"), List.of())).isEqualTo(NODE_IDS);
    }

    @Test
    void damagedOwnerCanStopDuringItsRebuild() {
        assertThat(listStoppableNodeIds(List.of("n1"), List.of("n1"))).containsExactly("n1");
    }

    @Test
    void arcWithoutAnIntactOwnerDoesNotBlockARollingRestart() {
        assertThat(listStoppableNodeIds(NODE_IDS, List.of())).isEqualTo(NODE_IDS);
    }

    private List<String> listStoppableNodeIds(List<String> damagedNodeIds, List<String> laggingNodeIds) {
        List<Response.NodeStatus> statuses = NODE_IDS.stream()
                .map(nodeId -> createStatus(nodeId, damagedNodeIds.contains(nodeId), laggingNodeIds.contains(nodeId)))
                .toList();
        return NODE_IDS.stream()
                .filter(nodeId ->
                        StopSafety.check(topology, statuses, List.of(nodeId)).isSafe())
                .toList();
    }

    private Response.NodeStatus createStatus(String nodeId, boolean isDamaged, boolean isCatchingUp) {
        List<ReplicaStatus> replicas = topology.getPlacements().stream()
                .map(row -> createReplica(row.arc(), nodeId, isDamaged, isCatchingUp))
                .toList();
        return new Response.NodeStatus(nodeId, "test", 1, 0, List.of(), replicas, null, 0, null, null);
    }

    private static ReplicaStatus createReplica(Arc arc, String nodeId, boolean isDamaged, boolean isCatchingUp) {
        List<String> liveVoters = nodeId.equals(LEADER_ID) ? NODE_IDS : List.of();
        return new ReplicaStatus(
                arc,
                List.of(),
                LEADER_ID,
                true,
                new Usage(0, 0),
                true,
                liveVoters,
                List.of(),
                0,
                0,
                isDamaged,
                false,
                false,
                false,
                isCatchingUp,
                List.of(),
                List.of());
    }
}
