package io.arcstore.client;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.wire.FormatVersions;
import io.arcstore.protocol.wire.Frames;
import io.arcstore.protocol.wire.Hello;
import io.arcstore.protocol.wire.HelloReply;
import io.arcstore.protocol.wire.RequestFrame;
import io.arcstore.protocol.wire.ResponseFrame;
import io.arcstore.routing.Router;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The pipelined connection of one event loop to one node.
 *
 * <p>A request waits in a queue, not yet encoded, until the node has accepted the connection and the socket has room.
 * When the connection ends, the queued requests are therefore known to be unsent, and only the others are in doubt.
 * Timeouts count ticks, so a pause of this process closes nothing.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class NodeConnection extends SimpleChannelInboundHandler<ByteBuf> {
    private static final int HANDSHAKE_TIMEOUT_TICKS = 4;
    /** Replaces a socket whose peer has vanished, or whose retransmission timer has grown during a partition. */
    private static final int RESPONSE_TIMEOUT_TICKS = 10;

    private static final int OUTPUT_BUFFER_BYTES = 16 << 10;

    private final String address;
    private final Hello hello;
    private final Router router;
    private final Executor eventLoop;
    private final Runnable onClosed;
    private final Runnable flushTask = this::flushRequests;
    private final Queue<RequestFrame> queuedRequests = new ArrayDeque<>();
    private @Nullable Channel channel;
    private int version;
    private int silentTicks;
    private boolean isAwaitingInput;
    private boolean isAccepted;
    private boolean isFlushScheduled;
    private boolean isClosed;

    /** {@code onClosed} runs before the router learns of the end, so that a retry gets a new connection. */
    NodeConnection(String address, Hello hello, Router router, Executor eventLoop, Runnable onClosed) {
        super(ByteBuf.class);
        this.address = address;
        this.hello = hello;
        this.router = router;
        this.eventLoop = eventLoop;
        this.onClosed = onClosed;
    }

    int getQueuedRequestCount() {
        return queuedRequests.size();
    }

    /** Sends {@code frame} after the tasks that are ready now, in one system call with their requests. */
    void queueRequest(RequestFrame frame) {
        queuedRequests.add(frame);
        scheduleFlush();
    }

    /** Counts one tick, which is one second. */
    void checkTimeout() {
        if (!isAccepted && ++silentTicks > HANDSHAKE_TIMEOUT_TICKS) {
            close("no handshake within " + HANDSHAKE_TIMEOUT_TICKS + " s");
        } else if (isAwaitingInput && ++silentTicks > RESPONSE_TIMEOUT_TICKS) {
            close("no response within " + RESPONSE_TIMEOUT_TICKS + " s");
        }
    }

    void closeAfterFailure(Throwable failure) {
        if (failure.getCause() != null) {
            closeAfterFailure(failure.getCause());
        } else {
            close(Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
        }
    }

    void close(String reason) {
        if (isClosed) {
            return;
        }
        closeSocket();
        router.onDisconnected(
                address,
                reason,
                queuedRequests.stream().map(RequestFrame::callId).toList());
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel = context.channel();
        if (isClosed) {
            context.close();
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        ByteBuf output = context.alloc().ioBuffer();
        Frames.writeHello(hello, output);
        context.writeAndFlush(output, context.voidPromise());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf body) {
        if (isClosed) {
            return;
        }
        if (isAccepted) {
            ResponseFrame frame = Frames.RESPONSE.readWhole(body);
            router.onResponse(frame.callId(), frame.response());
        } else {
            onHelloReply(Frames.HELLO_REPLY.readWhole(body));
        }
    }

    private void onHelloReply(HelloReply reply) {
        if (reply instanceof HelloReply.Refused refused) {
            closeSocket();
            Response errorResponse = Response.ErrorResponse.of(refused.code(), refused.message());
            queuedRequests.forEach(frame -> router.onResponse(frame.callId(), errorResponse));
        } else {
            version = ((HelloReply.Accepted) reply).version();
            isAccepted = true;
            scheduleFlush();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (isAccepted) {
            silentTicks = 0;
            isAwaitingInput = false;
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        scheduleFlush();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        close(isAccepted ? "the node closed the connection" : "the node closed the connection during the handshake");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!isAccepted && cause instanceof TooLongFrameException) {
            close("the reply is not in the native protocol; expected the address of a node, not of a gateway");
        } else {
            closeAfterFailure(cause);
        }
    }

    private void closeSocket() {
        isClosed = true;
        onClosed.run();
        if (channel != null) {
            channel.close();
        }
    }

    private void scheduleFlush() {
        if (isAccepted && !isFlushScheduled) {
            isFlushScheduled = true;
            eventLoop.execute(flushTask);
        }
    }

    private void flushRequests() {
        isFlushScheduled = false;
        if (isClosed || channel == null || queuedRequests.isEmpty()) {
            return;
        }
        while (channel.isWritable() && !queuedRequests.isEmpty()) {
            ByteBuf output = channel.alloc().ioBuffer(OUTPUT_BUFFER_BYTES);
            // A buffer is passed on when half full, so that a small frame never makes it grow.
            while (output.writerIndex() < OUTPUT_BUFFER_BYTES / 2 && !queuedRequests.isEmpty()) {
                RequestFrame frame = queuedRequests.remove();
                if (!FormatVersions.isSupported(frame.request(), version)) {
                    Response errorResponse = Response.ErrorResponse.of(
                            ErrorCode.INVALID_REQUEST, FormatVersions.describeUnsupported(frame.request()));
                    eventLoop.execute(() -> router.onResponse(frame.callId(), errorResponse));
                } else if (router.confirmSending(frame.callId())) {
                    Frames.writeFrame(Frames.REQUEST, frame, output);
                    isAwaitingInput = true;
                }
            }
            channel.write(output, channel.voidPromise());
        }
        channel.flush();
    }
}
