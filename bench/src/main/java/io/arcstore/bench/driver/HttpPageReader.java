package io.arcstore.bench.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.bench.workload.Keys;
import io.arcstore.client.Addresses;
import io.arcstore.client.ClientTls;
import io.arcstore.model.Arc;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.Topology;
import io.arcstore.routing.Subring;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelPool;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.FutureListener;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Reads pages through a gateway or from nodes, with one request at a time on each connection. Further requests wait. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class HttpPageReader implements AutoCloseable {
    private static final JsonFactory JSON = new JsonFactory();
    private static final int MAX_RESPONSE_BYTES = 1 << 20;

    private final Function<String, Target> router;
    private final EventLoopGroup eventLoops;
    private final String authorization;
    private final @Nullable SslContext tls;
    private final int poolCount;
    private final int connectionCount;
    private final Map<String, List<ChannelPool>> poolsByAddress = new ConcurrentHashMap<>();

    /** Where to read a root. {@code history} is null for a gateway. */
    public record Target(String address, @Nullable HttpHistory history) {}

    /**
     * Creates a reader that connects at its first pages.
     *
     * @param router maps the coordinate of a root to its server
     * @param caFile null without TLS
     * @param connectionCount for each server
     * @param clientCount the number of independent pools that share the connections, if it exceeds {@code threadCount}
     */
    public HttpPageReader(
            Function<String, Target> router,
            String token,
            @Nullable Path caFile,
            int connectionCount,
            int clientCount,
            int threadCount)
            throws SSLException {
        this.router = router;
        this.authorization = "Bearer " + token;
        this.tls = caFile == null ? null : ClientTls.createBuilder(caFile).build();
        this.connectionCount = connectionCount;
        this.poolCount = Math.min(Math.max(threadCount, clientCount), connectionCount);
        this.eventLoops = new MultiThreadIoEventLoopGroup(Math.min(threadCount, poolCount), NioIoHandler.newFactory());
    }

    /** Returns a router to the preferred leaders in {@code topology}. */
    public static Function<String, Target> createNodeRouter(Topology topology) {
        Map<Long, Target> targetsByArcId = topology.getPlacements().stream()
                .collect(Collectors.toMap(
                        placement -> placement.arc().id(),
                        placement -> new Target(
                                topology.getMember(placement.preferredLeader()).address(), new HttpHistory())));
        return coordinate -> {
            Position root = PositionCodec.encode(
                    Coordinate.parse(coordinate), topology.getSettings().rootDepths());
            Arc arc = Objects.requireNonNull(topology.getArcIndex().findContaining(root));
            return Objects.requireNonNull(targetsByArcId.get(arc.id()));
        };
    }

    private List<ChannelPool> createPools(String address) {
        return IntStream.range(0, poolCount)
                .mapToObj(index -> createPool(Addresses.parseAddress(address), (connectionCount + index) / poolCount))
                .toList();
    }

    private ChannelPool createPool(InetSocketAddress server, int poolSize) {
        return new FixedChannelPool(
                new Bootstrap()
                        .group(eventLoops.next())
                        .channel(NioSocketChannel.class)
                        .remoteAddress(server),
                new AbstractChannelPoolHandler() {
                    @Override
                    public void channelCreated(Channel channel) {
                        if (tls != null) {
                            channel.pipeline()
                                    .addLast(tls.newHandler(channel.alloc(), server.getHostString(), server.getPort()));
                        }
                        channel.pipeline()
                                .addLast(
                                        new HttpClientCodec(),
                                        new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                                        new ResponseHandler());
                    }
                },
                poolSize);
    }

    /** Returns the body of {@code POST /v1/read}. It escapes nothing. */
    public static byte[] formatRead(String coordinate, List<Subring> subrings) {
        return subrings.stream()
                .map(subring -> "{\"path\":\"" + subring.path() + "\",\"depth\":" + subring.depth() + ",\"limit\":"
                        + subring.limit() + ",\"order\":\"" + (subring.isDescending() ? "desc" : "asc") + "\"}")
                .collect(Collectors.joining(",", "{\"coordinate\":\"" + coordinate + "\",\"subrings\":[", "]}"))
                .getBytes(UTF_8);
    }

    CompletableFuture<Page> readPage(String coordinate, List<Subring> subrings) {
        Target target = router.apply(coordinate);
        FullHttpRequest request = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                HttpMethod.POST,
                "/v1/read",
                Unpooled.wrappedBuffer(formatRead(coordinate, subrings)));
        request.headers()
                .add("Host", target.address())
                .add("User-Agent", "arcstore-bench")
                .add("Accept", "*/*")
                .add("Authorization", authorization)
                .add("Content-Type", "application/json")
                .addInt("Content-Length", request.content().readableBytes());
        if (target.history() != null) {
            request.headers().add(HttpHistory.HEADER, target.history().getHeader());
        }
        List<ChannelPool> pools = poolsByAddress.computeIfAbsent(target.address(), this::createPools);
        CompletableFuture<byte[]> body = new CompletableFuture<>();
        CompletableFuture<Page> page = body.thenApply(HttpPageReader::parsePage);
        ChannelPool connections = pools.get(ThreadLocalRandom.current().nextInt(pools.size()));
        connections.acquire().addListener((FutureListener<Channel>) acquisition -> {
            if (acquisition.isSuccess()) {
                Channel channel = acquisition.getNow();
                body.whenComplete((_, _) -> connections.release(channel));
                ResponseHandler handler = channel.pipeline().get(ResponseHandler.class);
                handler.body = body;
                handler.history = target.history();
                channel.writeAndFlush(request).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
            } else {
                body.completeExceptionally(acquisition.cause());
            }
        });
        return page;
    }

    @Override
    public void close() {
        poolsByAddress.values().forEach(pools -> pools.forEach(ChannelPool::close));
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    /** Every document of the workload is an object, and follows its coordinate. */
    private static Page parsePage(byte[] body) {
        List<Document> documents = new ArrayList<>(Keys.PAGE_DOCUMENT_COUNT);
        int nodeCount = 0;
        long key = -1;
        try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), body)) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                switch (token == JsonToken.PROPERTY_NAME ? parser.currentName() : "") {
                    case "nodes" -> {
                        parser.nextToken();
                        while (parser.nextToken() == JsonToken.VALUE_STRING) {
                            nodeCount++;
                        }
                    }
                    case "coordinate" -> {
                        String path = parser.nextStringValue();
                        key = Keys.parseKey(path.substring(path.lastIndexOf('/') + 1));
                    }
                    case "document" -> {
                        parser.nextToken();
                        int start = (int) parser.currentTokenLocation().getByteOffset();
                        int end = (int) parser.skipChildren().currentLocation().getByteOffset();
                        documents.add(new Document(key, Arrays.copyOfRange(body, start, end)));
                    }
                    default -> {}
                }
            }
        }
        return new Page(documents, nodeCount);
    }

    private static final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
        private CompletableFuture<byte[]> body = new CompletableFuture<>();
        private @Nullable HttpHistory history;

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
            if (history != null) {
                history.recordResponse(response.headers().get(HttpHistory.HEADER));
            }
            if (response.status().equals(HttpResponseStatus.OK)) {
                body.complete(ByteBufUtil.getBytes(response.content()));
            } else {
                body.completeExceptionally(new IOException(response.content().toString(UTF_8)));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            context.close();
            body.completeExceptionally(failure);
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            body.completeExceptionally(new IOException("the server closed the connection"));
        }
    }
}
