package io.arcstore.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelPromise;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Sends a large response in slices, one per iteration of the event loop. A channel copies and encrypts all that it is given at
 * once, which for 12 MiB would delay every other connection of that loop by more than a page's budget.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class SlicedResponseWriter {
    private static final int SLICE_BYTES = 256 << 10;

    private final Channel channel;
    private final ByteBuf content;
    private final ChannelPromise promise;
    private boolean hasProgressed = true;

    private SlicedResponseWriter(Channel channel, ByteBuf content) {
        this.channel = channel;
        this.content = content;
        this.promise = channel.newPromise();
    }

    /** Calls {@code onStalled} after each {@code progressTimeout} in which the client has taken no data. */
    static ChannelFuture writeResponse(
            Channel channel, FullHttpResponse response, Duration progressTimeout, Runnable onStalled) {
        SlicedResponseWriter writer = new SlicedResponseWriter(channel, response.content());
        long periodNanos = progressTimeout.toNanos();
        Future<?> progressCheck = channel.eventLoop()
                .scheduleWithFixedDelay(
                        () -> writer.checkProgress(progressTimeout, onStalled), 0, periodNanos, TimeUnit.NANOSECONDS);
        writer.promise.addListener(_ -> {
            progressCheck.cancel(false);
            response.release();
        });
        channel.write(new DefaultHttpResponse(response.protocolVersion(), response.status(), response.headers()))
                .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        writer.writeSlice();
        return writer.promise;
    }

    /** A full socket takes no slice until megabytes have left it, so only the kernel sees the progress of a slow client. */
    private void checkProgress(Duration progressTimeout, Runnable onStalled) {
        if (!hasProgressed
                && channel.isOpen()
                && ((EpollSocketChannel) channel).tcpInfo().lastDataSent() >= progressTimeout.toMillis()) {
            onStalled.run();
        }
        hasProgressed = false;
    }

    private void writeSlice() {
        ByteBuf slice = content.readRetainedSlice(Math.min(SLICE_BYTES, content.readableBytes()));
        if (!content.isReadable()) {
            channel.writeAndFlush(new DefaultLastHttpContent(slice), promise);
            return;
        }
        channel.writeAndFlush(new DefaultHttpContent(slice)).addListener(write -> {
            if (write.isSuccess()) {
                hasProgressed = true;
                // Unlike an executed task, a scheduled one lets the loop poll its sockets first.
                channel.eventLoop().schedule(this::writeSlice, 0, TimeUnit.NANOSECONDS);
            } else {
                promise.setFailure(write.cause());
            }
        });
    }
}
