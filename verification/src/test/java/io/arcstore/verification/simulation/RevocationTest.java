package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.AccessToken;
import io.arcstore.model.Arc;
import io.arcstore.model.Role;
import io.arcstore.model.TokenText;
import io.arcstore.model.testing.ExpectedFailure;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.Request;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.Environment;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A revocation on nodes that hold no replica of the controller. */
class RevocationTest {
    private static final String DIGEST = TokenText.computeDigest("a".repeat(64));

    private final SimulatedCluster cluster =
            SimulatedCluster.start(Environment.create(1, null), ClusterConfig.of(4, 1));

    @Test
    void nodeConfirmsARevocationOnlyOnceItSurvivesACrash() {
        cluster.getOperator()
                .requestMove(Arc.CONTROLLER_ID, List.of("n1", "n2", "n3"))
                .awaitValue();
        cluster.awaitHealthy();
        commitChange(
                new ControllerRequest.CreateToken(new AccessToken("leaked", DIGEST, Role.WRITE, List.of(), false)));
        cluster.runFor(60 * SECOND);
        SimulatedNode node = cluster.getNode("n4");
        node.getProcess().getDisk().dropAllUnsyncedWritesOnCrash();
        node.getProcess().getDisk().setStoreHung(true);

        long epoch = commitChange(new ControllerRequest.RevokeToken(DIGEST));
        cluster.waitUntil(
                "n4 has the revocation", () -> node.getProcess().getStatus().epoch() >= epoch);
        boolean wasUnconfirmed = node.getProcess().getStatus().hasUnflushedTokens();
        node.getProcess().getDisk().setStoreHung(false);
        cluster.waitUntil(
                "n4 confirms the revocation",
                () -> !node.getProcess().getStatus().hasUnflushedTokens());
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        node.start();
        cluster.runFor(SECOND);

        assertThat(node.getProcess().getStatus().epoch()).isGreaterThanOrEqualTo(epoch);
        assertThat(wasUnconfirmed).isTrue();
    }

    /** No disk records the revocation, so only revoking every token at each override could keep it. */
    @Test
    @ExpectedFailure("the tokens in force after the override")
    void revocationThatNoSurvivingDiskHoldsSurvivesAnOverride() {
        commitChange(
                new ControllerRequest.CreateToken(new AccessToken("leaked", DIGEST, Role.WRITE, List.of(), false)));
        cluster.runFor(60 * SECOND);
        List<Runnable> restorations = cluster.getNodes().stream()
                .map(SimulatedNode::killAndSnapshotMachine)
                .toList();
        cluster.getNodes().forEach(SimulatedNode::start);
        cluster.awaitHealthy();
        commitChange(new ControllerRequest.RevokeToken(DIGEST));

        restorations.forEach(Runnable::run);
        cluster.getNodes().forEach(SimulatedNode::start);
        cluster.runFor(5 * SECOND);
        cluster.getNodeIds()
                .forEach(nodeId -> cluster.getOperator().callNode(nodeId, new Request.DeclareNodesLost(List.of())));
        cluster.waitUntil(
                "the override is recorded",
                () -> cluster.getTopology().getCluster().findLastOverride() != null);

        assertThat(cluster.getTopology().getCluster().tokens())
                .as("the tokens in force after the override")
                .allMatch(AccessToken::isRevoked);
    }

    private long commitChange(ControllerRequest request) {
        return cluster.getOperator()
                .callController(request)
                .awaitValue()
                .requireType(ControllerResponse.Committed.class)
                .epoch();
    }
}
