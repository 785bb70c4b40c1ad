package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Response;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.Environment;
import io.arcstore.verification.simulation.environment.MessageHold;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import org.junit.jupiter.api.Test;

class ManyArcsRebootTest {
    private final SimulatedCluster cluster =
            SimulatedCluster.start(Environment.create(1, null), ClusterConfig.of(3, 2000));

    @Test
    void controllerRecoversAlthoughLargeStatusesAreSlow() {
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        cluster.getNodes().forEach(SimulatedNode::start);

        for (int round = 0; round < 8 && !hasController(); round++) {
            MessageHold hold = cluster.getNetwork()
                    .holdMessages(envelope -> envelope.message() instanceof PeerMessage.CallReply reply
                            && reply.response() instanceof Response.NodeStatus);
            cluster.waitUntil("a status is held", () -> !hold.getHeldMessages().isEmpty() || hasController());
            cluster.runFor(5 * SECOND / 4);
            hold.release();
        }

        assertThat(hasController()).isTrue();
    }

    private boolean hasController() {
        return cluster.getInspector().findLeader(Arc.CONTROLLER_ID) != null;
    }
}
