package io.arcstore.server;

import static io.arcstore.server.TestNode.TIMEOUT;
import static io.arcstore.server.TestNode.TOKEN;
import static io.arcstore.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import io.arcstore.model.AccessToken;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Role;
import io.arcstore.model.TokenText;
import io.arcstore.model.testing.ExpectedFailure;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The address of a lost member is given to a node of another cluster. */
@Timeout(value = 120, unit = TimeUnit.SECONDS, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReusedAddressTest {
    private static final String OTHER_TOKEN = "the-root-token-of-the-other-cluster";
    private static final int ROOT_COUNT = 40;
    private static final byte[] JSON = {'1'};

    @TempDir
    Path directory;

    private TestNodes nodes;

    @BeforeEach
    void createFixture() {
        nodes = new TestNodes(directory);
    }

    @AfterEach
    void stopNodes() throws Exception {
        nodes.stopAll();
    }

    @ParameterizedTest
    @ValueSource(strings = {TOKEN, OTHER_TOKEN})
    void clientsUseOnlyTheirOwnCluster(String otherToken) throws Exception {
        List<Member> members = TestNodes.createMembers(3);
        // A running member would take the empty node for its emptied peer.
        nodes.createCluster("other", List.of(members.getLast()), otherToken);
        nodes.stopNode(members.getLast());
        nodes.createCluster("own", members, TOKEN);
        ArcstoreClient client = nodes.connectClient(members, TOKEN);
        for (int index = 0; index < ROOT_COUNT; index++) {
            client.put("users/" + index + "/profile", JSON);
        }
        awaitVoters(client);
        nodes.stopNode(members.getLast());
        nodes.startNode("other", members.getLast(), List.of(), otherToken).sendRequest(new Request.DescribeNode());

        for (int index = 0; index < ROOT_COUNT; index++) {
            assertThat(client.get("users/" + index + "/profile")).isPresent();
            client.put("users/" + index + "/cart", JSON);
        }

        assertThat(countDocuments(client)).isEqualTo(2 * ROOT_COUNT);
        assertThat(countDocuments(nodes.getNode(members.getLast()).getClient())).isZero();
        assertThat(client.callNode("n3", new Request.DeclareNodesLost(List.of()), TIMEOUT))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
        for (int count = 0; count < 20; count++) {
            try (ArcstoreClient newClient = nodes.connectClient(members, TOKEN)) {
                assertThat(newClient.findTopology().getClusterId()).isEqualTo(nodes.getClusterId("own"));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {TOKEN, OTHER_TOKEN})
    void membersRestartAlthoughASeedBelongsToAnotherCluster(String otherToken) throws Exception {
        List<Member> members = TestNodes.createMembers(3);
        nodes.createCluster("own", members, TOKEN);
        awaitVoters(nodes.connectClient(members, TOKEN));
        for (Member member : members) {
            nodes.stopNode(member);
        }
        nodes.createCluster("other", members.subList(0, 1), otherToken);

        TestNode withAllSeeds = nodes.startNode("own", members.get(1), members, TOKEN);
        TestNode withOneSeed = nodes.startNode("own", members.get(2), members.subList(0, 1), TOKEN);
        waitUntil(() -> Thread.getAllStackTraces().keySet().stream()
                .noneMatch(thread -> thread.getName().equals("arcstore-join")));

        assertThat(List.of(withAllSeeds, withOneSeed))
                .allMatch(node -> node.sendRequest(new Request.GetNodeStatus()) instanceof Response.NodeStatus);
    }

    @Test
    void clientThatOutlivesItsClusterNamesTheNewOneAndWritesNothing() throws Exception {
        List<Member> members = TestNodes.createMembers(1);
        nodes.createCluster("first", members, TOKEN);
        try (ArcstoreClient client = ArcstoreClient.connect(ClientOptions.of(TestNodes.listAddresses(members), TOKEN)
                .withReadTimeout(TIMEOUT)
                .withWriteTimeout(Duration.ofSeconds(3)))) {
            nodes.stopNode(members.getFirst());
            nodes.createCluster("second", members, TOKEN);

            assertThatThrownBy(() -> client.put("users/1", JSON))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
                    .hasMessageContaining("belongs to another cluster");
        }
        assertThat(countDocuments(nodes.connectClient(members, TOKEN))).isZero();
    }

    @Test
    void clientsDoNotChooseTheLastNodeOfAReplacedCluster() throws Exception {
        List<Member> seeds = replaceClusterExceptFirstNode().subList(0, 3);

        for (int count = 0; count < 20; count++) {
            assertThatThrownBy(() -> nodes.connectClient(seeds, TOKEN))
                    .hasMessageContainingAll("cluster first", "cluster second");
        }
    }

    @Test
    @ExpectedFailure("Expecting code to raise a throwable")
    void clientDoesNotChooseTheLastNodeOfAReplacedClusterWhileTheOtherSeedsAreDown() throws Exception {
        List<Member> seeds = replaceClusterExceptFirstNode().subList(0, 3);
        nodes.stopNode(seeds.get(1));
        nodes.stopNode(seeds.get(2));

        assertThatThrownBy(() -> nodes.connectClient(seeds, TOKEN))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clientThatNamesItsClusterIgnoresTheLastNodeOfAReplacedOne(boolean usesIssuedToken) throws Exception {
        List<Member> seeds = replaceClusterExceptFirstNode().subList(0, 3);
        String clusterId = nodes.getClusterId("second");
        ClientOptions options = usesIssuedToken
                ? ClientOptions.of(TestNodes.listAddresses(seeds), createToken(seeds.get(1), clusterId))
                : ClientOptions.of(TestNodes.listAddresses(seeds), TOKEN).withClusterId(clusterId);
        nodes.stopNode(seeds.get(1));
        nodes.stopNode(seeds.get(2));

        assertThatThrownBy(() -> ArcstoreClient.connect(options))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);

        nodes.startNode("second", seeds.get(1), List.of(), TOKEN);
        try (ArcstoreClient client = ArcstoreClient.connect(options.withReadTimeout(TIMEOUT))) {
            assertThat(client.fetchTopology().getClusterId()).isEqualTo(clusterId);
        }
    }

    @Test
    void lastNodeOfAReplacedClusterIsRefusedAtItsStart() throws Exception {
        List<Member> seeds = replaceClusterExceptFirstNode().subList(0, 3);
        nodes.stopNode(seeds.getFirst());
        NodeRunner runner = TestNode.createRunner(
                seeds.getFirst(), directory.resolve("first/n1"), TestNodes.listAddresses(seeds), TOKEN);
        CompletableFuture.delayedExecutor(TIMEOUT.toSeconds(), TimeUnit.SECONDS).execute(runner::requestStop);

        assertThatThrownBy(runner::runNode)
                .hasMessageContainingAll("belongs to cluster first", "not to cluster second");
    }

    @Test
    void seedsOfUnrelatedClustersAreRefused() throws Exception {
        List<Member> members = TestNodes.createMembers(2);
        nodes.createCluster("first", members.subList(0, 1), TOKEN);
        nodes.createCluster("second", members.subList(1, 2), TOKEN);

        assertThatThrownBy(() -> nodes.connectClient(members, TOKEN))
                .hasMessageContainingAll("cluster first", "cluster second");
    }

    @Test
    void largeCallsUseTheTopologyOfConnectAfterTheSeedHasStopped() throws Exception {
        List<Member> members = TestNodes.createMembers(3);
        nodes.createCluster("own", members, TOKEN);
        awaitVoters(nodes.connectClient(members, TOKEN));
        ArcstoreClient client = nodes.connectClient(List.of(members.getLast()), TOKEN);
        nodes.stopNode(members.getLast());

        assertThat(countDocuments(client)).isZero();
    }

    private List<Member> replaceClusterExceptFirstNode() throws Exception {
        List<Member> members = TestNodes.createMembers(4);
        nodes.createCluster("first", members, TOKEN);
        // A running member would take the new nodes for its emptied peers.
        for (Member member : members) {
            nodes.stopNode(member);
        }
        nodes.createCluster("second", members.subList(1, 4), TOKEN);
        nodes.startNode("first", members.getFirst(), List.of(), TOKEN).sendRequest(new Request.DescribeNode());
        return members;
    }

    /** The token names epoch 1, which the replaced cluster has reached too. */
    private String createToken(Member member, String clusterId) {
        String secret = TokenText.bindToCluster("a".repeat(64), clusterId);
        AccessToken token = new AccessToken("reader", TokenText.computeDigest(secret), Role.READ, List.of(), false);
        nodes.getNode(member)
                .getClient()
                .callController(new ControllerRequest.CreateToken(token), TIMEOUT)
                .requireType(ControllerResponse.Committed.class);
        return TokenText.formatToken(1, secret);
    }

    private static void awaitVoters(ArcstoreClient client) {
        waitUntil(() -> client.getStatus().nodes().stream()
                .allMatch(node -> node.getReplicas().stream().allMatch(ReplicaStatus::isVoter)));
    }

    private static int countDocuments(ArcstoreClient client) {
        AtomicInteger count = new AtomicInteger();
        client.export(null, _ -> count.incrementAndGet());
        return count.get();
    }
}
