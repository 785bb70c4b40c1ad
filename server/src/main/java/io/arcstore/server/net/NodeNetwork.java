package io.arcstore.server.net;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.node.NodeEndpoint;
import io.arcstore.node.port.MemoryBudget;
import io.arcstore.node.port.RequestHandler;
import io.arcstore.node.port.Transport;
import io.arcstore.protocol.NodeTelemetry;
import io.arcstore.protocol.wire.Frames;
import io.arcstore.protocol.wire.Hello;
import io.arcstore.protocol.wire.HelloReply;
import io.arcstore.protocol.wire.MalformedMessageException;
import io.arcstore.server.audit.AuditEvent;
import io.arcstore.server.audit.AuditLog;
import io.arcstore.server.http.DescriptorLimit;
import io.arcstore.server.monitoring.Metric;
import io.arcstore.server.monitoring.ProcessMetrics;
import io.arcstore.server.monitoring.RequestMonitor;
import io.arcstore.server.security.ClientAuthorizer;
import io.arcstore.server.security.NodeCredentials;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The sockets of a node: one port for clients and peers, and the connections that the node opens. Clients may move to an {@link IoThreadPool} after their hello. */
public final class NodeNetwork {

    private final NodeLoop loop;
    private final Member self;
    private final NodeCredentials credentials;
    private final NodeHttp http;
    private final ConnectionSet connections;
    private final ConnectionLimit connectionLimit;
    private final IoThreadPool ioThreads;
    private final PeerTransport transport;
    private final ClientSession.Shared clients;
    private volatile @Nullable NodeEndpoint node;
    private Consumer<String> announcementListener = _ -> {};

    public NodeNetwork(NodeConfiguration configuration, NodeLoop loop, RequestHandler requestHandler) {
        MemoryBudget memory = MemoryBudget.ofHeap(configuration.heapBytes());
        this.loop = loop;
        self = configuration.member();
        credentials = configuration.credentials();
        connections = new ConnectionSet(loop);
        transport = new PeerTransport(self, connections, credentials, memory, this::getNode);
        ProcessMetrics metrics = new ProcessMetrics(credentials.findTls());
        connectionLimit =
                new ConnectionLimit(DescriptorLimit.limitConnectionCount(memory.getConnectionCount()), metrics);
        ioThreads = new IoThreadPool(connections, configuration.heapBytes());
        metrics.registerGauge(Metric.IO_THREADS, ioThreads::getThreadCount);
        clients = new ClientSession.Shared(
                loop,
                this::getNode,
                new RequestBudget(memory.getRequestBytes()),
                new RequestScheduler(loop),
                new ByteBudget(memory),
                new BulkWriteClock(),
                new RequestMonitor(metrics, loop, this::getNode),
                new AuditLog(configuration.dataDirectory().resolve("audit")),
                requestHandler);
        http = new NodeHttp(configuration, clients, ioThreads);
    }

    /** Ends the threads that have served HTTP requests. The sockets close with the loop. */
    public void closeHttp() {
        http.close();
    }

    /** Writes the queued audit records. It is called after the loop has ended. */
    public void closeAuditLog() {
        clients.auditLog().close();
    }

    /** Only the event loop calls it. */
    public NodeTelemetry collectTelemetry() {
        return clients.monitor().collectTelemetry();
    }

    /** Assumes that the previous process of this node has relayed a bulk write just before its end. */
    public void assumeRecentRelay() {
        clients.bulkWriteClock().recordRelay();
    }

    public Transport getTransport() {
        return transport;
    }

    /** Returns the addresses of the peers that have connected. Any thread may call it. */
    public List<String> getAnnouncedAddresses() {
        return transport.getAnnouncedAddresses();
    }

    /** Returns the address of a member, or of a peer that has connected. */
    public @Nullable String findPeerAddress(String peerId) {
        return transport.findAddress(peerId);
    }

    /** {@code listener} gets the address of each node of this cluster that sends a {@link Hello.Announcement}. */
    public void setAnnouncementListener(Consumer<String> listener) {
        announcementListener = listener;
    }

    /** Tells whatever listens on {@code address} where this node is. The node must belong to a cluster. */
    public void sendAnnouncement(String address) {
        String clusterId = Objects.requireNonNull(getNode().getTopology()).getClusterId();
        transport.sendHello(
                address, new Hello.Announcement(self.address(), credentials.signAddress(clusterId, self.address())));
    }

    /** Directs all input to {@code endpoint}. It is called on the loop, before the node sends anything. */
    public void attachNode(NodeEndpoint endpoint) {
        node = endpoint;
        transport.closeIdleLinks();
        connections.startTicking();
        ioThreads.startSampling();
        runTick();
    }

    /** Binds {@code address} without listening, so that connections are refused and no other process can take it. */
    public static Closeable reserveAddress(InetSocketAddress address) throws IOException {
        SocketChannel channel = SocketChannel.open();
        try {
            // With the option, connections in TIME_WAIT are no conflict. Without it, the binding is exclusive.
            return channel.setOption(StandardSocketOptions.SO_REUSEADDR, true)
                    .bind(address)
                    .setOption(StandardSocketOptions.SO_REUSEADDR, false);
        } catch (IOException failure) {
            channel.close();
            throw createListenFailure(address, failure);
        }
    }

    /** Starts accepting connections, and returns the bound address. It blocks, so it is not called on the loop. */
    public InetSocketAddress listen(InetSocketAddress address) throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(loop.getEventLoop())
                .channel(EpollServerSocketChannel.class)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {

                        HelloSession hello = new HelloSession(channel);
                        channel.pipeline()
                                .addLast(
                                        new ProtocolDetector(credentials.findTls(), hello::createHttpHandlers),
                                        hello.connection);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw createListenFailure(address, bound.cause());
        }
        loop.setListener(bound.channel());
        return (InetSocketAddress) bound.channel().localAddress();
    }

    private static IOException createListenFailure(InetSocketAddress address, Throwable cause) {
        return new IOException(
                "cannot listen on " + NetUtil.toSocketAddressString(address) + ": " + cause.getMessage(), cause);
    }

    private NodeEndpoint getNode() {
        return Objects.requireNonNull(node);
    }

    private void runTick() {

        transport.closeLinksAfterRevocation();
        clients.requestBudget().onTick();
        loop.schedule(ConnectionSet.TICK_NANOS, this::runTick);
    }

    /** Waits for the {@link Hello} of an accepted connection. */
    private final class HelloSession implements Session {
        private final Channel channel;
        private final ConnectionLimit.Slot slot;
        private final Connection connection = new Connection(connections, clients.outputBudget(), this);

        HelloSession(Channel channel) {
            this.channel = channel;
            this.slot = connectionLimit.admitChannel(channel, connection);
        }

        List<ChannelHandler> createHttpHandlers() {
            return http.service.createHandlers(channel, new HttpSession(http, channel, connection, slot));
        }

        @Override
        public int getMaxFrameBytes() {
            return Frames.MAX_HELLO_BYTES;
        }

        @Override
        public void onFrame(ByteBuf body) {
            try {
                Frames.VersionedHello offer = Frames.readHello(body);
                requireSameCluster(offer.hello());
                ConnectionVersion version = ConnectionVersion.negotiate(offer, getNode());
                acceptOrAuditHello(offer.hello(), version);
                sendReply(version.createReply(self.id()));
            } catch (MalformedMessageException failure) {
                refuseHello(ErrorCode.INVALID_REQUEST, String.valueOf(failure.getMessage()));
            } catch (ArcstoreException refusal) {
                refuseHello(refusal.getCode(), String.valueOf(refusal.getMessage()));
            }
        }

        /** Precedes the check of the token, because a client takes UNAUTHENTICATED for the final answer of its own cluster. */
        private void requireSameCluster(Hello hello) {
            Topology topology = getNode().getTopology();
            boolean isOtherCluster = switch (hello) {
                case Hello.Client client
                when client.clusterId() != null ->
                    topology == null
                            ? !credentials.isRootToken(client.token())
                            : !topology.getClusterId().equals(client.clusterId());
                case Hello.Peer peer
                when peer.clusterId() != null ->
                    topology != null && !topology.getClusterId().equals(peer.clusterId());
                default -> false;
            };
            if (isOtherCluster) {
                throw new ArcstoreException(
                        ErrorCode.UNAVAILABLE,
                        topology == null
                                ? "the node belongs to no cluster yet"
                                : "the node belongs to another cluster");
            }
        }

        private void acceptOrAuditHello(Hello hello, ConnectionVersion version) {
            try {
                acceptHello(hello, version);
            } catch (ArcstoreException refusal) {
                if (AuditLog.isAuthorizationRefusal(refusal.getCode())) {
                    String token = hello instanceof Hello.Client client ? client.token() : null;
                    clients.auditLog()
                            .addRecord(
                                    AuditEvent.ofRefusal(token != null ? "connect" : "connect_peer", _ -> {}),
                                    credentials.findTokenName(token, getNode().getTopology()),
                                    channel.remoteAddress(),
                                    refusal.getCode().name());
                }
                throw refusal;
            }
        }

        private void acceptHello(Hello hello, ConnectionVersion version) {
            if (credentials.findTls() != null && channel.pipeline().get(SslHandler.class) == null) {
                throw new ArcstoreException(
                        ErrorCode.UNAUTHENTICATED,
                        "this node requires TLS; pass --ca-file to a client, or --tls-directory to a node");
            }
            switch (hello) {
                case Hello.Client client -> {
                    ClientAuthorizer authorizer =
                            new ClientAuthorizer(client.token(), credentials, getNode()::getTopology);
                    ioThreads.establishClient(
                            channel,
                            connection,
                            new ClientSession(connection, slot, clients, client, authorizer, version),
                            clients.outputBudget());
                }
                case Hello.Announcement(String address, String signature) -> {
                    Topology topology = getNode().getTopology();
                    if (topology == null || !credentials.isSignedAddress(topology.getClusterId(), address, signature)) {
                        throw new ArcstoreException(
                                ErrorCode.UNAUTHENTICATED, "another cluster had a member at this address");
                    }
                    announcementListener.accept(address);
                }
                case Hello.Peer peer -> {
                    credentials.authenticatePeer(peer.token(), channel);
                    if (!peer.targetNodeId().equals(self.id())) {
                        throw new ArcstoreException(
                                ErrorCode.INVALID_REQUEST,
                                "the node at " + self.address() + " is " + self.id() + ", not " + peer.targetNodeId());
                    }
                    slot.release();
                    transport.acceptInbound(peer, connection, channel);
                }
            }
        }

        private void refuseHello(ErrorCode code, String message) {
            clients.monitor().countError(code);
            sendReply(new HelloReply.Refused(code, message));
            connection.logWarning("refused: " + message);
            connection.finishOutput();
        }

        private void sendReply(HelloReply reply) {
            connection.send(output -> Frames.writeFrame(Frames.HELLO_REPLY, reply, output));
        }
    }
}
