package io.arcstore.server;

import static io.arcstore.server.TestNode.TIMEOUT;
import static io.arcstore.server.TestNode.TOKEN;
import static io.arcstore.server.TestNode.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.client.Addresses;
import io.arcstore.model.Arc;
import io.arcstore.model.History;
import io.arcstore.model.Member;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.server.net.NodeConfiguration;
import io.arcstore.server.security.NodeCredentials;
import io.arcstore.storage.log.SharedMemoryFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node runs a fork on a copy of its disk. A proxy in front of each valid node drops reports of that fork. */
@Timeout(value = 180, unit = TimeUnit.SECONDS, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LostForkReportTest {
    /** Each of the two confirmations of the rival causes a report. */
    private static final int DROPPED_REPORT_COUNT = 2;

    /** Tests the bytes of one read, in ISO 8859-1. The proxy closes the connection at a match. */
    private volatile Predicate<String> dropFilter = _ -> false;

    @TempDir
    Path directory;

    @Test
    void clientOfTheForkDoesNotStopTheValidNode() throws Exception {
        List<Member> members = TestNodes.createMembers(3);
        Member removed = members.get(0);
        Member proxied = members.get(1);
        String listenAddress = members.get(2).address();
        TestNodes nodes = new TestNodes(directory);
        String clusterId = nodes.getClusterId("current");
        createClusterWithDiskCopy(nodes, removed);

        try (var _ = startProxy(proxied, listenAddress)) {
            TestNode valid = startNode(proxied, listenAddress, removed);
            try {
                removeNode(valid, proxied, removed);
                nodes.stopNode(removed);
                deleteSharedMemory(removed, clusterId);
                dropFilter = _ -> true;
                TestNode fork = new TestNode(removed, directory.resolve("copy/n1"), List.of());
                fork.getClient().put("users/1", new byte[] {'2'});
                History history = fork.getClient().fetchTopology().getHistory();
                String report = encodeReport(clusterId, history);
                AtomicInteger reportCount = new AtomicInteger();

                dropFilter = bytes -> bytes.contains(report) && reportCount.incrementAndGet() <= DROPPED_REPORT_COUNT;
                assertThatThrownBy(fork::awaitExit).hasMessageContaining("was removed from the cluster");
                assertThat(directory.resolve("copy/n1")).isDirectoryContaining("glob:**/quarantine-*");
                valid.sendRequest(new Request.ReportHistory(clusterId, history)).requireType(Response.Done.class);

                Response.NodeStatus status =
                        valid.sendRequest(new Request.GetNodeStatus()).requireType(Response.NodeStatus.class);
                assertThat(status.stalenessEvidence().describeAgainst(status.epoch()))
                        .as("staleness evidence of the valid node")
                        .isEmpty();
                assertThat(valid.getClient().get("users/1").orElseThrow().getJson())
                        .containsExactly('1');
                assertThat(reportCount).hasValueGreaterThan(DROPPED_REPORT_COUNT);
            } finally {
                valid.stopNode();
                nodes.stopAll();
            }
        }
    }

    /** After the reboot, the valid controller waits for the vote of the fork's node, so only its two other owners confirm it. */
    @Test
    void forkQuarantinesItsStoresAlthoughNoReportIsDelivered() throws Exception {
        List<Member> members = TestNodes.createMembers(5);
        Member restored = members.getFirst();
        List<String> listenAddresses = TestNodes.listAddresses(members.subList(3, 5));
        TestNodes nodes = new TestNodes(directory);
        String clusterId = nodes.getClusterId("current");
        createClusterWithDiskCopy(nodes, restored);
        List<TestNode> runningNodes = new ArrayList<>();
        Runnable startValidNodes = () -> {
            runningNodes.add(startNode(members.get(1), listenAddresses.get(0), restored));
            runningNodes.add(startNode(members.get(2), listenAddresses.get(1), restored));
        };

        try (var _ = startProxy(members.get(1), listenAddresses.get(0));
                var _ = startProxy(members.get(2), listenAddresses.get(1))) {
            try {
                startValidNodes.run();
                runningNodes.forEach(node -> waitUntil(() -> hasThreeControllerOwners(node)));
                while (!runningNodes.isEmpty()) {
                    runningNodes.removeLast().stopNode();
                }
                nodes.stopNode(restored);
                for (Member member : members) {
                    deleteSharedMemory(member, clusterId);
                }
                TestNode fork = nodes.startNode("copy", restored, List.of(), TOKEN);
                fork.getClient().put("users/1", new byte[] {'2'});
                String report =
                        encodeReport(clusterId, fork.getClient().fetchTopology().getHistory());
                fork.getClient().close();
                AtomicInteger reportCount = new AtomicInteger();
                dropFilter = bytes -> bytes.contains(report) && reportCount.incrementAndGet() > 0;

                startValidNodes.run();
                long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
                waitUntil(() -> hasQuarantine(restored) || System.nanoTime() - deadlineNanos > 0);

                assertThat(reportCount).hasPositiveValue();
                assertThat(directory.resolve("copy/n1")).isDirectoryContaining("glob:**/quarantine-*");
            } finally {
                for (TestNode node : runningNodes) {
                    node.stopNode();
                }
                nodes.stopAll();
            }
        }
    }

    private void createClusterWithDiskCopy(TestNodes nodes, Member member) throws Exception {
        nodes.createCluster("current", List.of(member), TOKEN);
        nodes.getNode(member).getClient().put("users/1", new byte[] {'1'});
        nodes.stopNode(member);
        nodes.copyDirectory("current", "copy");
        nodes.startNode("current", member, List.of(), TOKEN);
    }

    private static void deleteSharedMemory(Member member, String clusterId) throws IOException {
        Files.deleteIfExists(new SharedMemoryFile(Path.of("/dev/shm"), member.id()).getFile(clusterId));
    }

    private static String encodeReport(String clusterId, History history) {
        Request report = new Request.ReportHistory(clusterId, history, null, /* isSuperseded= */ true);
        return new String(Codec.of(Request.class).encode(report), ISO_8859_1);
    }

    private static boolean hasThreeControllerOwners(TestNode node) {
        return node.sendRequest(new Request.GetTopology(0)) instanceof Response.TopologyResult
                && node.getClient()
                                .fetchTopology()
                                .getPlacement(Arc.CONTROLLER_ID)
                                .arc()
                                .owners()
                                .size()
                        == 3;
    }

    private boolean hasQuarantine(Member member) {
        try (Stream<Path> files = Files.list(directory.resolve("copy").resolve(member.id()))) {
            return files.anyMatch(file -> file.getFileName().toString().startsWith("quarantine-"));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private TestProxy startProxy(Member member, String listenAddress) throws IOException {
        return new TestProxy(member.address(), listenAddress, bytes -> dropFilter.test(bytes));
    }

    private TestNode startNode(Member member, String listenAddress, Member seed) {
        NodeConfiguration configuration = new NodeConfiguration(
                member,
                Addresses.resolveAddress(listenAddress),
                directory.resolve("current").resolve(member.id()),
                List.of(seed.address()),
                new NodeCredentials(List.of(TOKEN), null),
                256 << 20);
        return new TestNode(listenAddress, new NodeRunner(configuration), TOKEN);
    }

    private static void removeNode(TestNode node, Member remaining, Member removed) {
        waitUntil(() -> node.sendRequest(new Request.GetTopology(0)) instanceof Response.TopologyResult);
        ControllerRequest removal = new ControllerRequest.ChangeMembers(
                new ControllerRequest.RemoveNodes(List.of(removed.id())), /* isDryRun= */ false);
        assertThat(node.getClient().callController(removal, TIMEOUT)).isNotInstanceOf(Response.ErrorResponse.class);
        waitUntil(() -> node.getClient().fetchTopology().findMember(removed.id()) == null);
        assertThat(node.getClient()
                        .fetchTopology()
                        .getPlacement(Arc.CONTROLLER_ID)
                        .getInvolvedNodes())
                .containsExactly(remaining.id());
    }
}
