package example;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.options.ClusterFile;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.Version;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;

/** Serves a document from the application's own Netty, and fetches it once. The argument is the directory of a local cluster. */
public final class DocumentServer {
    private static final String COORDINATE = "pages/home";

    private DocumentServer() {}

    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments.length > 0 ? arguments[0] : ".arcstore");
        ClusterFile cluster = ClusterFile.load(directory);
        EventLoopGroup eventLoops = new NioEventLoopGroup(1);
        try (ArcstoreClient client = ArcstoreClient.connect(cluster.toClientOptions(directory, cluster.token()))) {
            client.put(COORDINATE, "{\"title\":\"Welcome\"}".getBytes(UTF_8));
            int port = startServer(eventLoops, client);
            try (InputStream body = URI.create("http://127.0.0.1:" + port).toURL().openStream()) {
                String nettyVersion = Version.identify().get("netty-common").artifactVersion();
                System.out.println("Netty " + nettyVersion + " served " + new String(body.readAllBytes(), UTF_8));
            }
        } finally {
            eventLoops.shutdownGracefully();
        }
    }

    private static int startServer(EventLoopGroup eventLoops, ArcstoreClient client) throws InterruptedException {
        Channel listener = new ServerBootstrap()
                .group(eventLoops)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new HttpServerCodec(), new DocumentHandler(client));
                    }
                })
                .bind("127.0.0.1", 0)
                .sync()
                .channel();
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    private static final class DocumentHandler extends SimpleChannelInboundHandler<HttpRequest> {
        private final ArcstoreClient client;

        DocumentHandler(ArcstoreClient client) {
            this.client = client;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
            client.getAsync(COORDINATE)
                    .thenApply(found -> new DefaultFullHttpResponse(
                            HttpVersion.HTTP_1_1,
                            HttpResponseStatus.OK,
                            Unpooled.wrappedBuffer(found.orElseThrow().getJson())))
                    .exceptionally(failure ->
                            new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.SERVICE_UNAVAILABLE))
                    .thenAccept(response -> context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE));
        }
    }
}
