package io.arcstore.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.timeout.IdleStateHandler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** What the HTTP connections of one process share. */
public final class HttpService {
    final Duration stallTimeout;
    final long maxBufferedBytes;
    final Executor workers;
    final LargeReplyBudget largeReplyBudget;
    final AtomicInteger activeRequestCount = new AtomicInteger();

    /** The number of open connections. */
    final EvictingBudget connectionBudget;

    /** The bytes of large heads, of input that is not handled yet, and of small responses for which a socket had no room. */
    final EvictingBudget socketBufferBudget;

    /** The size of all request bodies in progress. */
    final AtomicLong bufferedBytes = new AtomicLong();

    /** The number of requests that were refused because {@link #bufferedBytes} exceeded its limit. */
    final AtomicLong bodyRefusalCount = new AtomicLong();

    /**
     * Creates a service without connections.
     *
     * @param stallTimeout how long an incomplete request may send nothing before it is refused
     * @param maxBufferedBytes bounds the buffered bodies, and separately the unsent large responses and the other buffers of sockets
     * @param maxConnectionCount above it, the connection that has made no progress for the longest time is closed
     * @param workers parses and renders large bodies, which would delay the other connections of an event loop
     */
    public HttpService(Duration stallTimeout, long maxBufferedBytes, int maxConnectionCount, Executor workers) {
        this.stallTimeout = stallTimeout;
        this.maxBufferedBytes = maxBufferedBytes;
        this.workers = workers;
        this.connectionBudget = new EvictingBudget(maxConnectionCount);
        this.socketBufferBudget = new EvictingBudget(maxBufferedBytes);
        this.largeReplyBudget = new LargeReplyBudget(maxBufferedBytes, stallTimeout);
    }

    /** Returns the handlers that serve HTTP on {@code channel}, in the order in which they follow any {@link TlsRecordGate} and TLS handler. */
    public <B> List<ChannelHandler> createHandlers(Channel channel, HttpApplication<B> application) {
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        HttpConnection<B> connection = new HttpConnection<>(this, application, channel);
        return List.of(createIdleHandler(), connection.getDecoder(), new HttpResponseEncoder(), connection);
    }

    private IdleStateHandler createIdleHandler() {
        return new IdleStateHandler(true, 0, 0, stallTimeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Stops the input and the timer of {@code channel}, so that it can move to another event loop. Returns false if it is closing. */
    public boolean suspendChannel(Channel channel) {
        if (channel.pipeline().get(LingeringClose.class) != null) {
            return false;
        }
        channel.config().setAutoRead(false);
        channel.pipeline().remove(IdleStateHandler.class);
        return true;
    }

    /** Reverses {@link #suspendChannel}. */
    public void resumeChannel(Channel channel) {
        ChannelHandlerContext decoder = channel.pipeline().context(BoundedRequestDecoder.class);
        if (decoder != null) {
            channel.pipeline().addBefore(decoder.name(), null, createIdleHandler());
            channel.config().setAutoRead(true);
        }
    }

    public EvictingBudget getConnectionBudget() {
        return connectionBudget;
    }

    /** Returns the number of requests whose head has arrived, and whose response has not been sent. */
    public int getActiveRequestCount() {
        return activeRequestCount.get();
    }
}
