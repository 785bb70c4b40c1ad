package io.arcstore.bench.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.bench.workload.Keys;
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
import io.netty.util.concurrent.FutureListener;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Reads pages through a gateway, with one request at a time on each connection. Further requests wait. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class HttpPageReader implements AutoCloseable {
    private static final JsonFactory JSON = new JsonFactory();
    private static final int MAX_RESPONSE_BYTES = 1 << 20;

    private final EventLoopGroup eventLoops;
    private final String host;
    private final String authorization;
    private final List<ChannelPool> pools;

    /** Each of {@code threadCount} threads has an equal share of the connections. */
    public HttpPageReader(URI gateway, String token, int connectionCount, int threadCount) {
        this.host = gateway.getAuthority();
        this.authorization = "Bearer " + token;
        int poolCount = Math.min(threadCount, connectionCount);
        this.eventLoops = new MultiThreadIoEventLoopGroup(poolCount, NioIoHandler.newFactory());
        this.pools = IntStream.range(0, poolCount)
                .mapToObj(index -> createPool(gateway, eventLoops.next(), (connectionCount + index) / poolCount))
                .toList();
    }

    private static ChannelPool createPool(URI gateway, EventLoopGroup eventLoop, int connectionCount) {
        return new FixedChannelPool(
                new Bootstrap()
                        .group(eventLoop)
                        .channel(NioSocketChannel.class)
                        .remoteAddress(gateway.getHost(), gateway.getPort()),
                new AbstractChannelPoolHandler() {
                    @Override
                    public void channelCreated(Channel channel) {
                        channel.pipeline()
                                .addLast(
                                        new HttpClientCodec(),
                                        new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                                        new ResponseHandler());
                    }
                },
                connectionCount);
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
        FullHttpRequest request = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                HttpMethod.POST,
                "/v1/read",
                Unpooled.wrappedBuffer(formatRead(coordinate, subrings)));
        request.headers()
                .add("Host", host)
                .add("User-Agent", "arcstore-bench")
                .add("Accept", "*/*")
                .add("Authorization", authorization)
                .add("Content-Type", "application/json")
                .addInt("Content-Length", request.content().readableBytes());
        CompletableFuture<byte[]> body = new CompletableFuture<>();
        CompletableFuture<Page> page = body.thenApply(HttpPageReader::parsePage);
        ChannelPool connections = pools.get(ThreadLocalRandom.current().nextInt(pools.size()));
        connections.acquire().addListener((FutureListener<Channel>) acquisition -> {
            if (acquisition.isSuccess()) {
                Channel channel = acquisition.getNow();
                body.whenComplete((_, _) -> connections.release(channel));
                channel.pipeline().get(ResponseHandler.class).body = body;
                channel.writeAndFlush(request).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
            } else {
                body.completeExceptionally(acquisition.cause());
            }
        });
        return page;
    }

    @Override
    public void close() {
        pools.forEach(ChannelPool::close);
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

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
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
            body.completeExceptionally(new IOException("the gateway closed the connection"));
        }
    }
}
