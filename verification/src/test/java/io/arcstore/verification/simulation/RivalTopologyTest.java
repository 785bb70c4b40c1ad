package io.arcstore.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.ClusterState;
import io.arcstore.model.Fence;
import io.arcstore.model.History;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.node.Node;
import io.arcstore.protocol.PeerFrame;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.Environment;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** n1 receives constructed topologies of a history whose override supersedes its own. */
class RivalTopologyTest {
    private static final List<String> FIRST_OWNERS = List.of("n2", "n3", "n4");
    private static final List<String> LATER_OWNERS = List.of("n4", "n5", "n6");

    private final SimulatedCluster cluster =
            SimulatedCluster.start(Environment.create(1, null), ClusterConfig.of(6, 1));
    private final Node node = cluster.getNode("n1").getProcess().getEndpoint();
    private final Topology own = cluster.getInspector().findTopology("n1");
    private final ClusterState rivalState =
            own.getCluster().withRecovery(new History.Recovery(own.getEpoch(), 7, 1, 0, true));
    private final long overrideEpoch = rivalState.updatedEpoch();

    /** The server asks the owners of the controller in each topology that the listener gets. */
    @Test
    void rivalIsReportedAgainOnlyAfterItsControllerHasMoved() {
        List<Long> reportedEpochs = new ArrayList<>();
        node.getHistoryGuard().setRivalListener(rival -> reportedEpochs.add(rival.getEpoch()));

        node.adoptTopology(createRival(overrideEpoch, FIRST_OWNERS, overrideEpoch));
        node.adoptTopology(createRival(overrideEpoch + 1, FIRST_OWNERS, overrideEpoch));
        node.adoptTopology(createRival(overrideEpoch + 2, LATER_OWNERS, overrideEpoch + 2));
        node.adoptTopology(createRival(overrideEpoch + 1, FIRST_OWNERS, overrideEpoch));
        node.adoptTopology(createRival(overrideEpoch + 3, LATER_OWNERS, overrideEpoch + 2));

        assertThat(reportedEpochs).containsExactly(overrideEpoch, overrideEpoch + 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportStopsOnlyANodeOfItsCluster(boolean isSameCluster) {
        History history = new History(overrideEpoch, rivalState.recoveries());

        node.onRequest(new Request.ReportHistory(isSameCluster ? own.getClusterId() : "other", history), _ -> {});

        assertThat(node.getHistoryGuard().isSuperseded()).isEqualTo(isSameCluster);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void peerFrameIsProcessedOnlyByANodeOfItsCluster(boolean isSameCluster) {
        PeerMessage update = new PeerMessage.TopologyUpdate(createRival(overrideEpoch, FIRST_OWNERS, overrideEpoch));
        String clusterId = isSameCluster ? own.getClusterId() : "other";

        node.onPeerFrame("n2", new PeerFrame(clusterId, 1, overrideEpoch, List.of(update), 7, PeerFrame.NO_TIME));

        assertThat(node.getHistoryGuard().isSuperseded()).isEqualTo(isSameCluster);
    }

    private TopologyDelta createRival(long epoch, List<String> ownerIds, long moveEpoch) {
        Arc controller = own.getPlacement(Arc.CONTROLLER_ID).arc().withOwners(ownerIds, moveEpoch);
        List<Placement> placements = own.getPlacements().stream()
                .map(placement -> placement.arc().id() == Arc.CONTROLLER_ID
                        ? new Placement(moveEpoch, controller, ownerIds.getFirst(), Fence.NONE, null, null)
                        : placement)
                .toList();
        return new TopologyDelta(own.getClusterId(), 0, epoch, rivalState, placements);
    }
}
