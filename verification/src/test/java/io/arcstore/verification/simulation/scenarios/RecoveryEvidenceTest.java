package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.node.Node;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Response;
import io.arcstore.verification.simulation.environment.MessageHold;
import io.arcstore.verification.simulation.environment.Network;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The evidence of old disks that the controller looks for after a power cut. */
class RecoveryEvidenceTest extends PowerCutScenario {
    private static final String SPARE_ID = "n10";

    /** n4 has no replica, and so exchanges no heartbeats with the controller's owners. */
    @Test
    void controllerWaitsForALateWitnessWithoutHeartbeats() {
        copyDisks();
        restartWithWitness("n4");

        assertControllerWaitsForLateAnswers("n4", 3 * SECOND);
    }

    @Test
    void controllerWaitsForAnyDelayOfAWitnessWithHeartbeats() {
        copyDisks();
        moveArc(ARC_ID, List.of("n1", "n2", "n7", "n8", "n9"));
        restartWithWitness("n1");

        assertControllerWaitsForLateAnswers("n1", 12 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void silentSeedThatHasJoinedIsNoEvidence(boolean hasOneNodeMissedTheJoin) {
        copyDisks();
        if (hasOneNodeMissedTheJoin) {
            cluster.getNode("n5").cutPower();
        }
        cluster.startSpareNode();
        operator.addNode(SPARE_ID).awaitValue();
        cluster.runFor(SECOND);

        cutPower();
        startAllExcept(List.of(SPARE_ID));
        String seed = Network.getAddress(SPARE_ID);
        for (String nodeId : cluster.getNodeIds().subList(0, 9)) {
            Node node = cluster.getNode(nodeId).getProcess().getEndpoint();
            if (!Objects.requireNonNull(node.getTopology()).getCluster().listsAddress(seed)) {
                node.getHistoryGuard().setSilentSeeds(List.of(seed));
            }
        }

        awaitLeaderOfController();
        assertServed(OLD_VALUE);
    }

    private void awaitLeaderOfController() {
        cluster.waitUntil(
                "the controller has a leader",
                () -> inspector.findLeader(Arc.CONTROLLER_ID) != null && inspector.findLeader(ARC_ID) != null);
    }

    /** Only {@code witnessId} has evidence. */
    private void restartWithWitness(String witnessId) {
        cutPower();
        startAllExcept(List.of());
        cluster.getNode(witnessId).getProcess().getEndpoint().getHistoryGuard().setSilentSeeds(List.of("absent:1"));
    }

    private void assertControllerWaitsForLateAnswers(String witnessId, long delayNanos) {
        for (int count = 0; count < 5; count++) {
            MessageHold answers = holdMessages(envelope -> envelope.senderId().equals(witnessId)
                    && envelope.message() instanceof PeerMessage.CallReply(long _, Response.NodeStatus _));
            cluster.runFor(delayNanos);
            answers.release();
        }

        assertThat(inspector.findLeader(Arc.CONTROLLER_ID)).isNull();
        cluster.getNode(witnessId).getProcess().getEndpoint().getHistoryGuard().setSilentSeeds(List.of());
        assertServed(OLD_VALUE);
    }
}
