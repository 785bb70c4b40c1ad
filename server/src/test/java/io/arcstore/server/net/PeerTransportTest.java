package io.arcstore.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Member;
import io.arcstore.node.NodeEndpoint;
import io.arcstore.protocol.PeerFrame;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.ScanResult;
import io.arcstore.server.TestNode;
import io.arcstore.server.security.NodeCredentials;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The timeout is below the interval of the periodic idle check, so only the checks of the test can close a connection. */
@Timeout(25)
class PeerTransportTest {
    private static final String FRAME_EVENT = "onPeerFrame";
    private static final String PROGRESS_EVENT = "onPeerFrameProgress";
    private static final String DISCONNECTION_EVENT = "onPeerDisconnected";

    @Test
    void connectionStaysOpenWithFramesInOneDirectionAndClosesWithoutAny() throws Exception {
        try (Endpoint sender = new Endpoint("n1");
                Endpoint receiver = new Endpoint("n2")) {
            for (int round = 0; round < 4; round++) {
                sender.sendFrame(receiver);
                assertThat(receiver.events.take()).isEqualTo(FRAME_EVENT);
                sender.closeIdleLinks();
                receiver.closeIdleLinks();
            }
            assertThat(sender.events).isEmpty();

            receiver.closeIdleLinks();

            assertThat(receiver.events.take()).isEqualTo(DISCONNECTION_EVENT);
            assertThat(sender.events.take()).isEqualTo(DISCONNECTION_EVENT);
            sender.sendFrame(receiver);
            assertThat(receiver.events.take()).isEqualTo(FRAME_EVENT);
        }
    }

    @Test
    void largeFrameReportsProgressBeforeItIsComplete() throws Exception {
        try (Endpoint sender = new Endpoint("n1");
                Endpoint receiver = new Endpoint("n2")) {
            ScanResult content = new ScanResult(List.of(), false);
            sender.sendFrame(
                    receiver,
                    new PeerMessage.SnapshotChunk(
                            1, 1, 1, null, new byte[4 << 20], content, false, false, 0, null, null));

            List<String> events = new ArrayList<>();
            while (!events.contains(FRAME_EVENT)) {
                events.add(receiver.events.take());
            }

            assertThat(events).startsWith(PROGRESS_EVENT, PROGRESS_EVENT).containsOnly(PROGRESS_EVENT, FRAME_EVENT);
        }
    }

    /** The sockets of a node, around a {@link NodeEndpoint} that records the names of its called methods. */
    @Test
    void loopStopsListeningBeforeItShutsDown() throws Exception {
        try (Endpoint endpoint = new Endpoint("n1")) {
            CompletableFuture<Void> release = new CompletableFuture<>();
            CompletableFuture<Void> blocked = new CompletableFuture<>();
            endpoint.loop.execute(() -> {
                blocked.complete(null);
                release.join();
            });
            blocked.join();

            Thread closer = Thread.ofPlatform().start(endpoint::close);
            while (closer.getState() != Thread.State.WAITING) {
                Thread.sleep(1);
            }

            boolean isShuttingDown = endpoint.loop.getEventLoop().isShuttingDown();
            release.complete(null);
            closer.join();
            assertThat(isShuttingDown).as("shutting down with an open listener").isFalse();
        }
    }

    private static final class Endpoint implements AutoCloseable {
        final BlockingQueue<String> events = new LinkedBlockingQueue<>();
        final NodeLoop loop = new NodeLoop(failure -> events.add(failure.toString()));
        final String nodeId;
        final PeerTransport transport;
        final int port;

        Endpoint(String nodeId) throws IOException {
            this.nodeId = nodeId;
            InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
            NodeConfiguration configuration = new NodeConfiguration(
                    new Member(nodeId, TestNode.findFreeAddress(), "z1", "m1", 1, false),
                    address,
                    Path.of("unused"),
                    List.of(),
                    new NodeCredentials(List.of(TestNode.TOKEN), null),
                    256 << 20);
            NodeNetwork network = new NodeNetwork(configuration, loop, (_, _, _) -> {});
            NodeEndpoint node = (NodeEndpoint) Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {NodeEndpoint.class},
                    (_, method, _) -> method.getName().equals("getTopology") ? null : events.add(method.getName()));
            loop.execute(() -> network.attachNode(node));
            transport = (PeerTransport) network.getTransport();
            port = network.listen(address).getPort();
        }

        void sendFrame(Endpoint receiver, PeerMessage... messages) {
            loop.execute(() -> {
                transport.setAddress(receiver.nodeId, "127.0.0.1:" + receiver.port);
                transport.send(receiver.nodeId, new PeerFrame("test", 1, 1, List.of(messages), 0, PeerFrame.NO_TIME));
            });
        }

        void closeIdleLinks() {
            CompletableFuture.runAsync(transport::closeIdleLinks, loop).join();
        }

        @Override
        public void close() {
            loop.close();
        }
    }
}
