package io.arcstore.server.net;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.node.NodeEndpoint;
import io.arcstore.node.port.MemoryBudget;
import io.arcstore.node.port.RequestHandler;
import io.arcstore.node.port.Transport;
import io.arcstore.protocol.wire.Frames;
import io.arcstore.protocol.wire.Hello;
import io.arcstore.protocol.wire.HelloReply;
import io.arcstore.protocol.wire.MalformedMessageException;
import io.arcstore.server.http.HttpService;
import io.arcstore.server.monitoring.NodeHttpApplication;
import io.arcstore.server.monitoring.ProcessMetrics;
import io.arcstore.server.security.ClientAuthorizer;
import io.arcstore.server.security.NodeCredentials;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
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
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The sockets of a node: one port for clients and peers, and the connections that the node opens. */
public final class NodeNetwork {
    private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Without it, the kernel takes megabytes for a client that has stopped reading. Bytes in flight do not count. */
    private static final long MAX_CLIENT_SOCKET_UNSENT_BYTES = 512 << 10;

    private final NodeLoop loop;
    private final Member self;
    private final NodeCredentials credentials;
    private final HttpService<NodeEndpoint> http;
    private final ConnectionSet connections;
    private final PeerTransport transport;
    private final ClientSession.Shared clients;
    private @Nullable NodeEndpoint node;
    private Consumer<String> announcementListener = _ -> {};

    public NodeNetwork(NodeConfiguration configuration, NodeLoop loop, RequestHandler requestHandler) {
        MemoryBudget memory = MemoryBudget.ofHeap(configuration.heapBytes());
        this.loop = loop;
        self = configuration.member();
        credentials = configuration.credentials();
        connections = new ConnectionSet(loop, memory.getConnectionCount());
        transport = new PeerTransport(self, connections, credentials, memory, this::getNode);
        ProcessMetrics metrics = new ProcessMetrics(credentials.findTls());
        http = new NodeHttpApplication(
                        this::getNode, requestHandler, loop, credentials, metrics, configuration.dataDirectory())
                .createService();
        clients = new ClientSession.Shared(
                loop,
                request -> getNode().onRequestRefused(request),
                new RequestBudget(memory.getRequestBytes()),
                new RequestScheduler(loop),
                new ByteBudget(memory),
                metrics,
                requestHandler);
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
                        if (connections.isFull()) {
                            connections.logWarning("too many connections; refused " + channel.remoteAddress());
                            var _ = channel.close();
                        } else {
                            channel.pipeline()
                                    .addLast(
                                            new ProtocolDetector(credentials.findTls(), http),
                                            new HelloSession(channel).connection);
                        }
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw createListenFailure(address, bound.cause());
        }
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
        connections.onTick();
        transport.closeLinksAfterRevocation();
        clients.requestBudget().onTick();
        loop.schedule(TICK_NANOS, this::runTick);
    }

    /** Waits for the {@link Hello} of an accepted connection. */
    private final class HelloSession implements Session {
        private final Channel channel;
        private final Connection connection = new Connection(connections, clients.outputBudget(), this);

        HelloSession(Channel channel) {
            this.channel = channel;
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
                acceptHello(offer.hello(), version);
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
                    channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_CLIENT_SOCKET_UNSENT_BYTES);
                    connection.establish(
                            new ClientSession(connection, clients, client, authorizer, version),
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
                    transport.acceptInbound(peer, connection, channel);
                }
            }
        }

        private void refuseHello(ErrorCode code, String message) {
            clients.metrics().countError(code.name());
            sendReply(new HelloReply.Refused(code, message));
            connection.logWarning("refused: " + message);
            connection.finishOutput();
        }

        private void sendReply(HelloReply reply) {
            connection.send(output -> Frames.writeFrame(Frames.HELLO_REPLY, reply, output));
        }
    }
}
