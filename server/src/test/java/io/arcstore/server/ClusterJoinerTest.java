package io.arcstore.server;

import static io.arcstore.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.Member;
import io.arcstore.model.planner.InitialPlacement;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 90, unit = TimeUnit.SECONDS, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClusterJoinerTest {
    private final List<TestNode> nodes = new ArrayList<>();

    @TempDir
    Path directory;

    @AfterEach
    void stopNodes() throws Exception {
        for (TestNode node : nodes) {
            node.stopNode();
        }
    }

    @Test
    void anEmptyMemberRejoinsThroughItsPeersWhenEverySeedHasLeft() throws Exception {
        List<Member> members = new ArrayList<>();
        for (String nodeId : List.of("n1", "n2", "n3")) {
            members.add(new Member(nodeId, TestNode.findFreeAddress(), "z1", nodeId, 1, false));
            nodes.add(new TestNode(members.getLast(), directory.resolve(nodeId), List.of()));
        }
        Request initialization = new Request.Initialize(
                InitialPlacement.create(UUID.randomUUID().toString(), ClusterSettings.DEFAULT, members));
        nodes.forEach(node -> node.sendRequest(initialization).requireType(Response.Done.class));
        ArcstoreClient client = nodes.getFirst().getClient();
        client.put("users/1", new byte[] {'1'});
        awaitCompleteReplicas(client);
        List<String> departedSeeds = List.of(TestNode.findFreeAddress());

        nodes.removeLast().stopNode();
        nodes.add(new TestNode(members.getLast(), directory.resolve("empty"), departedSeeds));

        awaitCompleteReplicas(client);
        assertThat(nodes.getLast().getClient().get("users/1")).isPresent();
    }

    @ParameterizedTest
    @CsvSource({"z2, m1, --zone z1", "z1, m2, --machine m1"})
    void aRestartInAnotherFailureDomainIsRefused(String zone, String machine, String remedy) throws Exception {
        Member member = new Member("n1", TestNode.findFreeAddress(), "z1", "m1", 1, false);
        nodes.add(new TestNode(member, directory, List.of()));
        nodes.getFirst()
                .sendRequest(new Request.Initialize(InitialPlacement.create(
                        UUID.randomUUID().toString(),
                        ClusterSettings.DEFAULT.withReplicationFactor(1),
                        List.of(member))))
                .requireType(Response.Done.class);
        nodes.getFirst().getClient().put("users/1", new byte[] {'1'});
        nodes.removeFirst().stopNode();
        Member moved = new Member("n1", member.address(), zone, machine, 1, false);

        assertThatThrownBy(TestNode.createRunner(moved, directory, List.of(), TestNode.TOKEN)::runNode)
                .hasMessageContaining(remedy);

        nodes.add(new TestNode(member, directory, List.of()));
        assertThat(nodes.getFirst().getClient().get("users/1")).isPresent();
    }

    private static void awaitCompleteReplicas(ArcstoreClient client) {
        waitUntil(() -> client.getStatus().nodes().stream()
                .allMatch(node -> node.getUsage().documentCount() == 1
                        && node.getReplicas().stream().allMatch(ReplicaStatus::isVoter)));
    }
}
