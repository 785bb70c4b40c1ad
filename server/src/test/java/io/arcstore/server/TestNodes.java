package io.arcstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.Member;
import io.arcstore.model.planner.InitialPlacement;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;

/** The {@link TestNode}s and clients of one test, in any number of clusters. */
final class TestNodes {
    private final Path directory;
    private final UUID clusterIdSuffix = UUID.randomUUID();
    private final Map<String, TestNode> nodesByAddress = new HashMap<>();
    private final List<ArcstoreClient> clients = new ArrayList<>();

    TestNodes(Path directory) {
        this.directory = directory;
    }

    static List<Member> createMembers(int count) throws IOException {
        List<Member> members = new ArrayList<>();
        while (members.size() < count) {
            String address = TestNode.findFreeAddress();
            if (!listAddresses(members).contains(address)) {
                members.add(createMember("n" + (members.size() + 1), address));
            }
        }
        return members;
    }

    static Member createMember(String nodeId, String address) {
        return new Member(nodeId, address, "z1", nodeId, 1, false);
    }

    static List<String> listAddresses(List<Member> members) {
        return members.stream().map(Member::address).toList();
    }

    /** The data directory of the node is below {@code directoryName}. */
    TestNode startNode(String directoryName, Member member, List<Member> seeds, String rootToken) {
        TestNode node = new TestNode(
                member, directory.resolve(directoryName).resolve(member.id()), listAddresses(seeds), rootToken);
        nodesByAddress.put(member.address(), node);
        return node;
    }

    /** The suffix keeps the watermarks of concurrent tests apart. */
    void copyDirectory(String sourceName, String targetName) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("cp", "-a", sourceName, targetName)
                        .directory(directory.toFile())
                        .start()
                        .waitFor())
                .isZero();
    }

    String getClusterId(String clusterName) {
        return clusterName + "-" + clusterIdSuffix;
    }

    /** The data directories are below {@code clusterName}. */
    void createCluster(String clusterName, List<Member> members, String rootToken) {
        ClusterSettings settings = ClusterSettings.DEFAULT.withReplicationFactor(members.size() < 3 ? 1 : 3);
        Request request = new Request.Initialize(InitialPlacement.create(getClusterId(clusterName), settings, members));
        members.forEach(
                member -> startNode(clusterName, member, List.of(), rootToken).sendRequest(new Request.DescribeNode()));
        members.forEach(member -> getNode(member).sendRequest(request).requireType(Response.Done.class));
    }

    TestNode getNode(Member member) {
        return nodesByAddress.get(member.address());
    }

    ArcstoreClient connectClient(List<Member> seeds, String token) {
        clients.add(ArcstoreClient.connect(ClientOptions.of(listAddresses(seeds), token)
                .withReadTimeout(TestNode.TIMEOUT)
                .withWriteTimeout(TestNode.TIMEOUT)));
        return clients.getLast();
    }

    void stopNode(Member member) throws InterruptedException, ExecutionException {
        nodesByAddress.remove(member.address()).stopNode();
    }

    void stopAll() throws InterruptedException, ExecutionException {
        clients.forEach(ArcstoreClient::close);
        for (TestNode node : nodesByAddress.values()) {
            node.stopNode();
        }
    }
}
