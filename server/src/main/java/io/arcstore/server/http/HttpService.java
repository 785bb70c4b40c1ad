package io.arcstore.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.timeout.IdleStateHandler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** What the HTTP connections of one process share. */
public final class HttpService<B> {
    private static final int MAX_HEAD_BYTES = 16 << 10;
    private static final int MAX_CHUNK_BYTES = 64 << 10;

    /** Above the number of requests that fit in one socket read of 64 KiB, after which a busy connection stops reading. */
    private static final int MAX_PIPELINE_DEPTH = 8192;

    final HttpApplication<B> application;
    final Duration stallTimeout;
    final long maxBufferedBytes;
    final Executor workers;
    final LargeReplyBudget largeReplyBudget;
    final AtomicInteger activeRequestCount = new AtomicInteger();

    /** The size of all request bodies in progress and all small responses not yet sent. */
    final AtomicLong bufferedBytes = new AtomicLong();

    /**
     * Creates a service without connections.
     *
     * @param stallTimeout how long an incomplete request may send nothing before it is refused
     * @param maxBufferedBytes bounds the buffered bodies, and separately the unsent large responses
     * @param workers parses and renders large bodies, which would delay the other connections of an event loop
     */
    public HttpService(HttpApplication<B> application, Duration stallTimeout, long maxBufferedBytes, Executor workers) {
        this.application = application;
        this.stallTimeout = stallTimeout;
        this.maxBufferedBytes = maxBufferedBytes;
        this.workers = workers;
        this.largeReplyBudget = new LargeReplyBudget(maxBufferedBytes, stallTimeout);
    }

    /** Returns the handlers that serve HTTP on {@code channel}, in the order in which they follow any TLS handler. */
    public List<ChannelHandler> createHandlers(Channel channel) {
        return List.of(
                new IdleStateHandler(true, 0, 0, stallTimeout.toMillis(), TimeUnit.MILLISECONDS),
                new HttpServerCodec(
                        new HttpDecoderConfig()
                                .setMaxInitialLineLength(MAX_HEAD_BYTES)
                                .setMaxHeaderSize(MAX_HEAD_BYTES)
                                .setMaxChunkSize(MAX_CHUNK_BYTES),
                        MAX_PIPELINE_DEPTH),
                new HttpConnection<>(this, channel));
    }

    /** Returns the number of complete requests whose response has not been sent. */
    public int getActiveRequestCount() {
        return activeRequestCount.get();
    }
}
