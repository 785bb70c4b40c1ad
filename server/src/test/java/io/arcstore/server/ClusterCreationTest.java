package io.arcstore.server;

import static io.arcstore.server.TestNode.TOKEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.Member;
import io.arcstore.model.TopologyDelta;
import io.arcstore.model.planner.InitialPlacement;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two nodes with one replica per arc, so that no peer can supply an arc that a node does not create. */
@Timeout(value = 120, unit = TimeUnit.SECONDS, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClusterCreationTest {
    private TestNodes nodes;
    private List<Member> members;
    private TopologyDelta topology;

    @BeforeEach
    void prepareSecondNode(@TempDir Path directory) throws Exception {
        nodes = new TestNodes(directory);
        members = TestNodes.createMembers(2);
        topology = createTopology("created");
        members.forEach(member -> nodes.startNode("data", member, List.of(), TOKEN));
        sendRequest(1, new Request.PrepareCreation(topology));
    }

    @AfterEach
    void stopNodes() throws Exception {
        nodes.stopAll();
    }

    @Test
    void preparedNodeThatMissesTheCreationCreatesItsArcsWhenItJoins() throws Exception {
        sendRequest(1, new Request.PrepareCreation(createTopology("concurrent")));
        nodes.stopNode(members.get(1));
        sendRequest(0, new Request.Initialize(topology));

        TestNode node = nodes.startNode("data", members.get(1), members, TOKEN);

        for (int index = 0; index < 20; index++) {
            node.getClient().put("users/" + index, new byte[] {'1'});
        }
        assertThat(fetchStatus(node).replicas())
                .anyMatch(replica -> replica.arc().id() != Arc.CONTROLLER_ID);
    }

    @Test
    void nodeThatHasLostItsDiskCreatesNothing() throws Exception {
        Request completion = new Request.CompleteCreation(topology.clusterId());
        sendRequest(0, new Request.Initialize(topology));
        sendRequest(1, completion);
        assertThat(fetchStatus(nodes.getNode(members.get(1))).replicas()).isNotEmpty();
        nodes.stopNode(members.get(0));
        nodes.stopNode(members.get(1));

        TestNode node = nodes.startNode("empty", members.get(1), List.of(), TOKEN);
        sendRequest(1, completion);

        assertThat(fetchStatus(node).replicas()).isEmpty();
    }

    private TopologyDelta createTopology(String clusterName) {
        return InitialPlacement.create(
                nodes.getClusterId(clusterName), ClusterSettings.DEFAULT.withReplicationFactor(1), members);
    }

    private void sendRequest(int memberIndex, Request request) {
        nodes.getNode(members.get(memberIndex)).sendRequest(request).requireType(Response.Done.class);
    }

    private static Response.NodeStatus fetchStatus(TestNode node) {
        return node.sendRequest(new Request.GetNodeStatus()).requireType(Response.NodeStatus.class);
    }
}
