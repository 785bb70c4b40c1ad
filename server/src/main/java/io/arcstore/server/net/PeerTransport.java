package io.arcstore.server.net;

import io.arcstore.client.Addresses;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.node.NodeEndpoint;
import io.arcstore.node.port.MemoryBudget;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.port.Transport;
import io.arcstore.protocol.PeerFrame;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.wire.Frames;
import io.arcstore.protocol.wire.Hello;
import io.arcstore.protocol.wire.ReplyBytes;
import io.arcstore.server.security.NodeCredentials;
import io.arcstore.server.security.ServerTls;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link Transport} over TCP. Snapshot chunks and large results have a connection of their own, so probes never queue behind them. */
final class PeerTransport implements Transport {
    /** Shorter than the first retransmission of a SYN, so that a new attempt follows the end of a partition soon. */
    private static final int CONNECT_TIMEOUT_MILLIS = 900;
    /** The kernel resets a connection whose data stays unacknowledged this long, instead of backing off for minutes. */
    private static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 1500;

    /** A connection without frames is closed after one to two of these intervals. Heartbeats keep those of shared arcs open. */
    private static final long IDLE_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final long HELLO_CONNECTION_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final int MIN_BULK_RESULT_BYTES = 512 << 10;

    private final String nodeId;
    private final NodeLoop loop;
    private final ConnectionSet connections;
    private final String ownAddress;
    private final NodeCredentials credentials;
    private final ByteBudget outputBudget;
    private final ByteBudget inputBudget;
    private final Supplier<NodeEndpoint> node;
    private final Map<String, String> memberAddresses = new HashMap<>();
    private final Map<String, String> announcedAddresses = new ConcurrentHashMap<>();
    private final Map<String, PeerLink> links = new HashMap<>();
    private final Map<String, PeerLink> bulkLinks = new HashMap<>();
    private long handledRevocationCount;

    private static final class IgnoredReplySession implements Session {
        @Override
        public int getMaxFrameBytes() {
            return Frames.MAX_HELLO_BYTES;
        }

        @Override
        public void onFrame(ByteBuf body) {}
    }

    PeerTransport(
            Member self,
            ConnectionSet connections,
            NodeCredentials credentials,
            MemoryBudget memory,
            Supplier<NodeEndpoint> node) {
        this.nodeId = self.id();
        this.ownAddress = self.address();
        this.loop = connections.getLoop();
        this.connections = connections;
        this.credentials = credentials;
        this.outputBudget = new ByteBudget(memory);
        this.inputBudget = new ByteBudget(memory);
        this.node = node;
    }

    @Override
    public void setAddress(String peerId, String address) {
        String previous = memberAddresses.put(peerId, address);
        if (previous != null && !previous.equals(address)) {
            loop.defer(() -> {
                getLink(peerId, false).closeOutbound();
                getLink(peerId, true).closeOutbound();
            });
        }
    }

    @Override
    public void send(String peerId, PeerFrame frame) {
        if (!hasBulkMessage(frame)) {
            getLink(peerId, false).send(frame);
            return;
        }
        List<PeerMessage> bulkMessages = new ArrayList<>();
        List<PeerMessage> others = new ArrayList<>();
        for (PeerMessage message : frame.messages()) {
            (isBulk(message) ? bulkMessages : others).add(message);
        }
        if (!others.isEmpty()) {
            getLink(peerId, false).send(frame.withMessages(others));
        }
        getLink(peerId, true).send(frame.withBulkMessages(bulkMessages));
    }

    @Override
    public ReplyChannel getReplyChannel(String peerId) {
        return getLink(peerId, true);
    }

    void acceptInbound(Hello.Peer hello, Connection connection, Channel channel) {
        channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLIS);
        announcedAddresses.put(hello.nodeId(), hello.address());
        getLink(hello.nodeId(), hello.isBulk()).acceptInbound(connection);
    }

    /** Returns a connection that takes output at once, or null if the peer has no address. It never closes reentrantly. */
    @Nullable
    Connection dial(String peerId, boolean isBulk, Session session) {
        String address = findAddress(peerId);
        if (address == null) {
            return null;
        }
        int requiredVersion = ConnectionVersion.getClusterVersion(node.get()).getRequiredProtocolVersion();
        Topology topology = node.get().getTopology();
        String clusterId = topology == null ? null : topology.getClusterId();
        return openConnection(
                address,
                new Hello.Peer(
                        credentials.getPresentedToken(),
                        nodeId,
                        ownAddress,
                        peerId,
                        isBulk,
                        requiredVersion,
                        clusterId),
                session,
                reason -> connections.logWarning("cannot dial peer " + peerId + ": " + reason));
    }

    /** Sends {@code hello} on a connection of its own, and ignores the reply. The address may no longer exist. */
    void sendHello(String address, Hello hello) {
        Connection connection = openConnection(address, hello, new IgnoredReplySession(), _ -> {});
        loop.schedule(HELLO_CONNECTION_NANOS, connection::close);
    }

    @Nullable
    String findAddress(String peerId) {
        return memberAddresses.getOrDefault(peerId, announcedAddresses.get(peerId));
    }

    private Connection openConnection(String address, Hello hello, Session session, Consumer<Throwable> onUnresolved) {
        Connection connection = new Connection(connections, outputBudget, session);
        connection.send(output -> Frames.writeHello(hello, output));
        // Resolving a host name blocks.
        var _ = CompletableFuture.supplyAsync(() -> Addresses.resolveAddress(address), Thread::startVirtualThread)
                .whenCompleteAsync(
                        (socketAddress, failure) -> {
                            if (failure == null) {
                                connect(connection, socketAddress);
                            } else {
                                onUnresolved.accept(Objects.requireNonNullElse(failure.getCause(), failure));
                                connection.close();
                            }
                        },
                        loop);
        return connection;
    }

    /** Closes the idle connections, now and periodically. */
    void closeIdleLinks() {
        listLinks().forEach(PeerLink::closeIfIdle);
        loop.schedule(IDLE_CHECK_INTERVAL_NANOS, this::closeIdleLinks);
    }

    /** Makes every peer authenticate again if a root token or an authority has been retired since the last call. */
    void closeLinksAfterRevocation() {
        long revocationCount = credentials.getRevocationCount();
        if (revocationCount != handledRevocationCount) {
            handledRevocationCount = revocationCount;
            listLinks().forEach(PeerLink::closeConnections);
        }
    }

    List<String> getAnnouncedAddresses() {
        return List.copyOf(announcedAddresses.values());
    }

    ByteBudget getOutputBudget() {
        return outputBudget;
    }

    ByteBudget getInputBudget() {
        return inputBudget;
    }

    void deliverFrame(String peerId, PeerFrame frame) {
        loop.runGuarded(() -> node.get().onPeerFrame(peerId, frame));
    }

    void reportFrameProgress(String peerId, boolean isBulk, long transitNanos) {
        loop.runGuarded(() -> node.get().onPeerFrameProgress(peerId, isBulk, transitNanos));
    }

    void reportDisconnection(String peerId) {
        loop.runGuarded(() -> node.get().onPeerDisconnected(peerId));
    }

    private void connect(Connection connection, InetSocketAddress address) {
        ServerTls tls = credentials.findTls();
        if (tls == null && !address.getAddress().isLoopbackAddress()) {
            connection.closeWithWarning("peer " + address + " is off loopback; restart this node with --tls-directory");
            return;
        }
        var _ = new Bootstrap()
                .group(loop.getEventLoop())
                .channel(EpollSocketChannel.class)
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .option(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLIS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            channel.pipeline()
                                    .addLast(tls.getIdentity()
                                            .dialer()
                                            .newHandler(
                                                    channel.alloc(),
                                                    address.getHostString(),
                                                    address.getPort(),
                                                    ServerTls.HANDSHAKE_EXECUTOR));
                        }
                        channel.pipeline().addLast(connection);
                    }
                })
                .connect(address)
                .addListener(result -> {
                    if (!result.isSuccess()) {
                        connection.close();
                    }
                });
    }

    private List<PeerLink> listLinks() {
        return Stream.concat(links.values().stream(), bulkLinks.values().stream())
                .toList();
    }

    private PeerLink getLink(String peerId, boolean isBulk) {
        Map<String, PeerLink> table = isBulk ? bulkLinks : links;
        PeerLink link = table.get(peerId);
        if (link == null) {
            link = new PeerLink(this, peerId, isBulk, nodeId.compareTo(peerId) < 0);
            table.put(peerId, link);
        }
        return link;
    }

    private static boolean isBulk(PeerMessage message) {
        return message instanceof PeerMessage.SnapshotChunk
                || (message instanceof PeerMessage.CallReply reply
                        && reply.response() instanceof Response.PartitionResult result
                        && ReplyBytes.sumResults(result.results()) >= MIN_BULK_RESULT_BYTES);
    }

    private static boolean hasBulkMessage(PeerFrame frame) {
        for (PeerMessage message : frame.messages()) {
            if (isBulk(message)) {
                return true;
            }
        }
        return false;
    }
}
