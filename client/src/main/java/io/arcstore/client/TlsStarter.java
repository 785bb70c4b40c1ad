package io.arcstore.client;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLException;

/**
 * Starts TLS only on a connected socket, because a node that is down refuses 20 attempts per second. The keys and the certificate
 * check of the handshake are computed on {@code handshakeExecutor}. That code is too rare to be compiled, and every I/O thread needs
 * it at the same moment when a node returns; see journal/restart-latency.md.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class TlsStarter extends ChannelInboundHandlerAdapter {
    private final SslContext tlsContext;
    private final InetSocketAddress remote;
    private final Executor handshakeExecutor;

    TlsStarter(SslContext tlsContext, InetSocketAddress remote, Executor handshakeExecutor) {
        this.tlsContext = tlsContext;
        this.remote = remote;
        this.handshakeExecutor = handshakeExecutor;
    }

    /** A {@link NodeConnection} writes nothing before it receives this event. */
    @Override
    public void channelActive(ChannelHandlerContext context) {
        CompletableFuture.supplyAsync(() -> createHandler(context), handshakeExecutor)
                .whenCompleteAsync(
                        (handler, failure) -> {
                            if (failure != null) {
                                context.fireExceptionCaught(failure);
                            } else if (context.channel().isActive()) {
                                context.pipeline().replace(this, null, handler);
                                context.fireChannelActive();
                                // Netty does not start a handshake that has begun, but continues it with a flush.
                                context.channel().flush();
                            }
                        },
                        context.executor());
    }

    /** A TLS server sends nothing first, so such bytes are not from an authenticated node. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ReferenceCountUtil.release(message);
        context.fireExceptionCaught(new SSLException("the server sent data before the TLS handshake"));
    }

    private SslHandler createHandler(ChannelHandlerContext context) {
        SslHandler handler =
                tlsContext.newHandler(context.alloc(), remote.getHostString(), remote.getPort(), handshakeExecutor);
        try {
            handler.engine().beginHandshake();
        } catch (SSLException failure) {
            throw new UncheckedIOException(failure);
        }
        return handler;
    }
}
