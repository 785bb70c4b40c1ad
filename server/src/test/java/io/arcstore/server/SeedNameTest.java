package io.arcstore.server;

import static io.arcstore.server.TestNode.TOKEN;
import static io.arcstore.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.client.Addresses;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.storage.log.SharedMemoryFile;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A seed is not the address of one node, but a name with several addresses, or a load balancer. */
@Timeout(value = 90, unit = TimeUnit.SECONDS, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SeedNameTest {
    private static final byte[] JSON = {'1'};

    @TempDir
    Path directory;

    private TestNodes nodes;
    private Member member;
    private Member namedSeed;
    private String firstAddress;

    @BeforeEach
    void createCluster() throws IOException {
        nodes = new TestNodes(directory);
        member = TestNodes.createMembers(1).getFirst();
        int port = Addresses.parseAddress(member.address()).getPort();
        namedSeed = TestNodes.createMember("seed", TestResolverProvider.HOST + ":" + port);
        firstAddress = TestResolverProvider.FIRST_ADDRESS + ":" + port;
        nodes.createCluster("own", List.of(member), TOKEN);
        nodes.getNode(member).getClient().put("users/1", JSON);
    }

    @AfterEach
    void stopNodes() throws Exception {
        nodes.stopAll();
    }

    @Test
    void clientSkipsAnAddressThatRefusesConnections() {
        assertClientReadsThroughName();
    }

    @Test
    void clientSkipsAnAddressThatNeverAnswers() throws IOException {
        try (ServerSocket silent = new ServerSocket()) {
            silent.bind(Addresses.resolveAddress(firstAddress));

            assertClientReadsThroughName();
        }
    }

    @Test
    void clientSkipsANodeWithoutACluster() {
        nodes.startNode("own", TestNodes.createMember("n2", firstAddress), List.of(), TOKEN);

        assertClientReadsThroughName();
    }

    @Test
    void nodeJoinsThroughANameWhoseFirstAddressIsItsOwn() {
        TestNode joining =
                nodes.startNode("own", TestNodes.createMember("n2", firstAddress), List.of(namedSeed), TOKEN);

        waitUntil(() -> joining.sendRequest(new Request.GetTopology(0)) instanceof Response.TopologyResult);

        assertThat(joining.getClient().fetchTopology().findMember("n2")).isNotNull();
    }

    @Test
    void clusterRecoversWhileItsLoadBalancerWaitsForReadyNodes() throws Exception {
        Member balancer = TestNodes.createMember("balancer", TestNode.findFreeAddress());
        try (var _ = new TestProxy(balancer.address(), member.address(), _ -> false)) {
            restartWithSeed(balancer);
            waitUntil(() -> listSilentSeeds().isEmpty());
        }

        rebootWithSeed(balancer);

        assertThat(nodes.getNode(member).getClient().get("users/1")).isPresent();
    }

    @Test
    void seedThatHasNeverAnsweredRemainsEvidence() throws Exception {
        Member unknown = TestNodes.createMember("unknown", TestNode.findFreeAddress());
        restartWithSeed(unknown);

        rebootWithSeed(unknown);

        try (ArcstoreClient client = ArcstoreClient.open(
                ClientOptions.of(List.of(member.address()), TOKEN).withReadTimeout(Duration.ofSeconds(10)))) {
            assertThatThrownBy(() -> client.get("users/1")).hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
        }
        assertThat(listSilentSeeds()).containsExactly(unknown.address());
    }

    private void restartWithSeed(Member seed) throws Exception {
        nodes.stopNode(member);
        nodes.startNode("own", member, List.of(seed), TOKEN);
    }

    private void rebootWithSeed(Member seed) throws Exception {
        nodes.stopNode(member);
        Files.delete(new SharedMemoryFile(Path.of("/dev/shm"), member.id()).getFile(nodes.getClusterId("own")));
        nodes.startNode("own", member, List.of(seed), TOKEN);
    }

    private List<String> listSilentSeeds() {
        Response.NodeStatus status =
                nodes.getNode(member).sendRequest(new Request.GetNodeStatus()).requireType(Response.NodeStatus.class);
        return status.stalenessEvidence().silentSeeds();
    }

    private void assertClientReadsThroughName() {
        assertThat(nodes.connectClient(List.of(namedSeed), TOKEN).get("users/1"))
                .isPresent();
    }
}
