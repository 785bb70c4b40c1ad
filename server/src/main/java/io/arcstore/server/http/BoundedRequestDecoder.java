package io.arcstore.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes requests within a known amount of memory. The objects of an empty field, a short request or a small chunk take about 30
 * times its bytes, so the fields are counted, and input stays undecoded while the connection cannot handle it.
 */
final class BoundedRequestDecoder extends HttpRequestDecoder {
    private static final int MAX_HEAD_BYTES = 16 << 10;
    private static final int MAX_FIELD_COUNT = 128;
    private static final int MAX_CHUNK_BYTES = 64 << 10;
    private static final int FIELD_OVERHEAD_BYTES = 128;

    /** The limit on connections allows for heads that take this much heap. */
    private static final int UNCOUNTED_HEAD_BYTES = 4 << 10;

    /** The current head, its trailers or the next head, and the line buffer, which never shrinks. */
    private static final int RETAINED_HEAD_COUNT = 3;

    private final Runnable onInputDecoded;
    private @Nullable ChannelHandlerContext handlerContext;
    private boolean isPaused;
    private boolean isDecoding;
    private boolean isShutdownPending;
    private int fieldCount;
    private int inputCapacity;
    private long headBytes;
    private long maxHeadBytes;

    BoundedRequestDecoder(Runnable onInputDecoded) {
        super(new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_HEAD_BYTES)
                .setMaxHeaderSize(MAX_HEAD_BYTES)
                .setMaxChunkSize(MAX_CHUNK_BYTES));
        this.onInputDecoded = onInputDecoded;
    }

    /** Returns an upper bound of the memory that the input takes beyond that of an ordinary connection. A buffer counts once it has outlived its read. */
    long getHeldBytes() {
        return RETAINED_HEAD_COUNT * Math.max(0, maxHeadBytes - UNCOUNTED_HEAD_BYTES)
                + (isDecoding ? 0 : Math.max(internalBuffer().capacity(), isPaused ? inputCapacity : 0));
    }

    /** Stops or continues both reading and decoding. Continuing may deliver messages before it returns. */
    void setPaused(boolean shouldPause) {
        ChannelHandlerContext context = handlerContext;
        if (context == null || context.isRemoved() || isPaused == shouldPause) {
            return;
        }
        isPaused = shouldPause;
        if (!isPaused && !isDecoding) {
            try {
                channelRead(context, Unpooled.EMPTY_BUFFER);
                if (isShutdownPending) {
                    isShutdownPending = false;
                    userEventTriggered(context, ChannelInputShutdownEvent.INSTANCE);
                }
            } catch (Exception failure) {
                context.fireExceptionCaught(failure);
            }
        }
        context.channel().config().setAutoRead(!isPaused);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        handlerContext = context;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        isDecoding = true;
        try {
            super.channelRead(context, message);
        } finally {
            isDecoding = false;
            onInputDecoded.run();
        }
    }

    /** Unlike the inherited method, this one does not read on while the decoder is paused. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        discardSomeReadBytes();
    }

    /** The end of the input would make the inherited method decode all of it. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
        if (isPaused && event instanceof ChannelInputShutdownEvent) {
            isShutdownPending = true;
        } else {
            super.userEventTriggered(context, event);
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws Exception {
        if (isPaused) {
            return;
        }
        int startIndex = input.readerIndex();
        super.decode(context, input, output);
        int bodyBytes = !output.isEmpty() && output.getLast() instanceof HttpContent part
                ? part.content().readableBytes()
                : 0;
        // A part of a body is a slice, which retains the whole buffer.
        inputCapacity = bodyBytes > 0 ? input.capacity() : 0;
        // The input after a malformed request is skipped, not held.
        headBytes = Math.min(2L * MAX_HEAD_BYTES, headBytes + input.readerIndex() - startIndex - bodyBytes);
        maxHeadBytes = Math.max(maxHeadBytes, headBytes + (long) fieldCount * FIELD_OVERHEAD_BYTES);
        if (!output.isEmpty()) {
            headBytes = 0;
            fieldCount = 0;
        }
    }

    @Override
    protected AsciiString splitHeaderName(byte[] line, int start, int length) {
        if (++fieldCount > MAX_FIELD_COUNT) {
            throw new TooLongHttpHeaderException("the request has more than " + MAX_FIELD_COUNT + " header fields");
        }
        return super.splitHeaderName(line, start, length);
    }
}
