package io.arcstore.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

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

    /** Closes {@code channel} if it has taken no slice during one {@code progressTimeout}, and then {@code isDelayingOthers}. */
    static ChannelFuture writeResponse(
            Channel channel, FullHttpResponse response, Duration progressTimeout, BooleanSupplier isDelayingOthers) {
        SlicedResponseWriter writer = new SlicedResponseWriter(channel, response.content());
        long periodNanos = progressTimeout.toNanos();
        Future<?> progressCheck = channel.eventLoop()
                .scheduleWithFixedDelay(
                        () -> writer.checkProgress(isDelayingOthers), 0, periodNanos, TimeUnit.NANOSECONDS);
        writer.promise.addListener(_ -> {
            progressCheck.cancel(false);
            response.release();
        });
        channel.write(new DefaultHttpResponse(response.protocolVersion(), response.status(), response.headers()));
        writer.writeSlice();
        return writer.promise;
    }

    private void checkProgress(BooleanSupplier isDelayingOthers) {
        if (!hasProgressed && isDelayingOthers.getAsBoolean()) {
            channel.close();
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
