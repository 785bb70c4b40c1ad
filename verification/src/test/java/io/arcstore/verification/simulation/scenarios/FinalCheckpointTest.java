package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.controller.MemberTree;
import io.arcstore.node.port.NodeOptions;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** n1 and n2 stop cleanly while n3 is down and lacks the put and the delete of a document. */
class FinalCheckpointTest extends Scenario {
    private static final String DELETED_TEXT = "4111-1111-1111-1111";
    private static final List<String> LIVE_OWNERS = List.of("n1", "n2");

    FinalCheckpointTest() {
        super(ClusterConfig.of(6, 1)
                .withOptions(new NodeOptions(
                        1 << 20, 1 << 20, 1 << 20, 1 << 16, 64, 600 * SECOND, MemberTree.DEFAULT_FAN_OUT)));
    }

    @BeforeEach
    void deleteDocumentWithoutThirdOwner() {
        cluster.getNode("n3").kill();
        client.put(BILLING, "{\"value\":\"" + DELETED_TEXT + "\"}").awaitValue();
        client.delete(BILLING).awaitValue();
        cluster.runFor(SECOND);
    }

    @Test
    void purgedTextDoesNotReturnToTheLog() {
        cluster.runFor(35 * SECOND);
        assertLogsLackDeletedText();

        stopLiveOwners();

        assertLogsLackDeletedText();
    }

    @Test
    void restartsDoNotKeepTextInTheLog() {
        stopLiveOwners();
        LIVE_OWNERS.forEach(nodeId -> cluster.getNode(nodeId).start());
        cluster.runFor(5 * SECOND);

        stopLiveOwners();

        assertLogsLackDeletedText();
    }

    @Test
    void ownerThatStoppedAMomentEarlierNeedsNoSnapshot() {
        stopLiveOwners();

        healCluster();
        cluster.runFor(3 * SECOND);
        checker.awaitConvergence();

        assertThat(getCounter("n3", "snapshots_installed")).isZero();
    }

    private void stopLiveOwners() {
        for (String nodeId : LIVE_OWNERS) {
            SimulatedNode node = cluster.getNode(nodeId);
            AtomicBoolean isStopped = new AtomicBoolean();
            getLoop(nodeId).execute(() -> node.getProcess().getEndpoint().prepareToStop(() -> isStopped.set(true)));
            cluster.waitUntil(nodeId + " has completed its final checkpoint", isStopped::get);
            node.kill();
        }
    }

    private void assertLogsLackDeletedText() {
        assertThat(LIVE_OWNERS)
                .as("the nodes whose log has the deleted text")
                .noneMatch(
                        nodeId -> cluster.getNode(nodeId).copyDisk().formatLog().contains(DELETED_TEXT));
    }
}
