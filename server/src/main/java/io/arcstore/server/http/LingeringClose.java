package io.arcstore.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Closes the output of a connection, then discards its input until the client closes too (RFC 9112, section 9.6).
 * Closing a socket with unread input would reset the connection, and the client would lose the last response.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class LingeringClose extends ChannelInboundHandlerAdapter {
    private LingeringClose() {}

    static void start(Channel channel, Duration timeout) {
        DuplexChannel socket = (DuplexChannel) channel;
        if (socket.isInputShutdown()) {
            socket.close();
            return;
        }
        socket.pipeline().addFirst(new LingeringClose());
        socket.shutdownOutput();
        // A task, because a dispatch loop further up the stack may still turn reading off.
        socket.eventLoop().execute(() -> socket.config().setAutoRead(true));
        Future<?> timer = socket.eventLoop().schedule(() -> socket.close(), timeout.toMillis(), TimeUnit.MILLISECONDS);
        socket.closeFuture().addListener(_ -> timer.cancel(false));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ReferenceCountUtil.release(message);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            context.close();
        }
    }
}
