package io.arcstore.client;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Release;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.SignedHistory;
import io.arcstore.protocol.wire.FormatVersions;
import io.arcstore.protocol.wire.Frames;
import io.arcstore.protocol.wire.Hello;
import io.arcstore.protocol.wire.HelloReply;
import io.arcstore.protocol.wire.MalformedMessageException;
import io.arcstore.protocol.wire.RequestFrame;
import io.arcstore.protocol.wire.ResponseFrame;
import io.arcstore.routing.Router;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The pipelined connection of one event loop to one node.
 *
 * <p>A request waits in a queue, not yet encoded, until the node has accepted the connection and the socket has room.
 * When the connection ends, the queued requests are therefore known to be unsent, and only the others are in doubt.
 * Timeouts count ticks, so a pause of this process closes nothing.
 *
 * <p>Before the first request that depends on the cluster, the connection asks the node to which one it belongs. Nodes of every release
 * answer that, and a node never leaves its cluster without closing its connections.
 */
@SuppressWarnings("FutureReturnValueIgnored")
@ChannelHandler.Sharable // It moves to a new channel if the previous one has failed to connect.
final class NodeConnection extends SimpleChannelInboundHandler<ByteBuf> {
    private static final int HANDSHAKE_TIMEOUT_TICKS = 4;
    /** Replaces a socket whose peer has vanished, or whose retransmission timer has grown during a partition. */
    private static final int RESPONSE_TIMEOUT_TICKS = 10;

    /** Shorter than the idle timeouts of firewalls, which drop a connection without notifying either end. */
    private static final int HEARTBEAT_INTERVAL_TICKS = 20;

    private static final int OUTPUT_BUFFER_BYTES = 16 << 10;

    /** A channel counts a buffer as pending until all of it is sent, so only slices show the progress of a large request. */
    private static final int OUTPUT_SLICE_BYTES = 64 << 10;

    /** The call ids of a router are not negative. */
    private static final RequestFrame CLUSTER_QUERY = new RequestFrame(-1, new Request.GetTopology(Long.MAX_VALUE));

    private static final long DICTIONARY_CALL_ID = -2;

    private final String address;
    private final Hello hello;
    private final Router router;
    private final Executor eventLoop;
    private final Runnable onClosed;
    private final Runnable flushTask = this::flushRequests;
    private final NodeClock nodeClock = new NodeClock();
    private final Queue<RequestFrame> queuedRequests = new ArrayDeque<>();
    private final DropDetector dropDetector;
    private final ReplyDecompression decompression;
    private @Nullable Channel channel;
    private String nodeId = "";
    private @Nullable String clusterId;
    private @Nullable SignedHistory history;
    private boolean isClusterQueryPending;
    private int version;
    private int silentTicks;
    private int idleTicks;
    private long lastBacklogBytes;
    private boolean isAwaitingInput;
    private boolean acceptsDictionaries = true;
    private boolean isAccepted;
    private boolean hasReadCompletedFrame;
    private boolean isFlushScheduled;
    private boolean isClosed;
    private boolean hasOnlyTopologyRequests = true;

    /** Null unless the name of the node has further addresses. */
    private @Nullable Runnable unusableListener;

    /** {@code onClosed} runs before the router learns of the end, so that a retry gets a new connection. */
    NodeConnection(
            String address,
            Hello hello,
            Router router,
            Executor eventLoop,
            DropDetector dropDetector,
            Runnable onClosed) {
        super(ByteBuf.class);
        this.dropDetector = dropDetector;
        this.address = address;
        this.hello = hello;
        this.router = router;
        this.eventLoop = eventLoop;
        this.onClosed = onClosed;
        this.decompression = new ReplyDecompression(
                DictionaryCache.SHARED,
                address,
                request -> sendDirectly(new RequestFrame(DICTIONARY_CALL_ID, request)));
    }

    /** Keeps the replies plain. A node has no memory for the dictionaries of all others. */
    void declineDictionaries() {
        acceptsDictionaries = false;
    }

    /** {@code listener} runs if the connection ends without a handshake, or has reached a node that belongs to no cluster. */
    void setUnusableListener(Runnable listener) {
        unusableListener = listener;
    }

    boolean isClosed() {
        return isClosed;
    }

    boolean isAccepted() {
        return isAccepted;
    }

    int getQueuedRequestCount() {
        return queuedRequests.size();
    }

    /** Sends {@code frame} after the tasks that are ready now, in one system call with their requests. */
    void queueRequest(RequestFrame frame) {
        hasOnlyTopologyRequests &= frame.request() instanceof Request.GetTopology;
        queuedRequests.add(frame);
        scheduleFlush();
    }

    /** Counts one tick, which is one second, and releases the requests of ended calls. */
    void checkTimeout() {
        queuedRequests.removeIf(frame -> !router.isRequestNeeded(frame.callId()));
        // The node cannot answer a request before it has all of it.
        long backlogBytes = channel == null ? 0 : channel.bytesBeforeWritable();
        if (isAccepted && backlogBytes < lastBacklogBytes) {
            silentTicks = 0;
            dropDetector.recordSocketProgress();
        }
        lastBacklogBytes = backlogBytes;
        if (!isAccepted && ++silentTicks > HANDSHAKE_TIMEOUT_TICKS) {
            close("no handshake within " + HANDSHAKE_TIMEOUT_TICKS + " s");
        } else if ((isAwaitingInput || isSocketFull()) && ++silentTicks > RESPONSE_TIMEOUT_TICKS) {
            close("no response within " + RESPONSE_TIMEOUT_TICKS + " s");
        } else if (dropDetector.checkDrop()) {
            close("no response to a heartbeat");
        } else if (dropDetector.startProbeIfDue(silentTicks)
                || (isAccepted && !isAwaitingInput && ++idleTicks >= HEARTBEAT_INTERVAL_TICKS)) {
            sendDirectly(CLUSTER_QUERY);
        }
        decompression.runNextStep();
    }

    /** Sends a small request of the connection itself, ahead of the queue. */
    private void sendDirectly(RequestFrame frame) {
        Channel socket = Objects.requireNonNull(channel);
        ByteBuf output = socket.alloc().ioBuffer();
        encodeRequest(frame, output);
        socket.writeAndFlush(output, socket.voidPromise());
    }

    private void encodeRequest(RequestFrame frame, ByteBuf output) {
        Frames.writeFrame(Frames.REQUEST, frame, output);
        dropDetector.recordRequest(frame.request());
        isAwaitingInput = true;
    }

    private boolean isSocketFull() {
        return isAccepted && channel != null && !channel.isWritable();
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
        hasReadCompletedFrame = true;
        if (isAccepted) {
            int frameBytes = body.readableBytes();
            dropDetector.recordResponse(frameBytes);
            onResponseFrame(Frames.RESPONSE.readWhole(body), frameBytes);
        } else {
            onHelloReply(Frames.HELLO_REPLY.readWhole(body));
        }
    }

    private void onResponseFrame(ResponseFrame frame, int frameBytes) {
        if (frame.clockMillis() != 0) {
            nodeClock.recordSample(frame.clockMillis(), System.nanoTime());
        }
        if (frame.history() != null) {
            history = frame.history();
        }
        if (frame.dictionaryHashes() != null && acceptsDictionaries) {
            decompression.onOffer(frame.dictionaryHashes());
        }
        if (frame.callId() == DICTIONARY_CALL_ID) {
            decompression.onResponse(frame.response());
            return;
        }
        if (frame.response() instanceof Response.TopologyResult result) {
            clusterId = result.delta().clusterId();
        }
        if (unusableListener != null
                && hasOnlyTopologyRequests
                && frame.response() instanceof Response.ErrorResponse error
                && error.code() == ErrorCode.NOT_OWNER) {
            unusableListener.run();
            router.onResponse(frame.callId(), error, history);
            close(error.message());
            return;
        }
        if (frame.callId() != CLUSTER_QUERY.callId()) {
            router.onResponse(frame.callId(), decompression.decompressResponse(frame.response(), frameBytes), history);
            return;
        }
        isClusterQueryPending = false;
        scheduleFlush();
        // If the node has refused the query, that is the answer to the requests that waited for it.
        List<RequestFrame> refused =
                queuedRequests.stream().filter(this::awaitsClusterId).toList();
        queuedRequests.removeIf(this::awaitsClusterId);
        refused.forEach(request -> router.onResponse(request.callId(), frame.response()));
    }

    private boolean awaitsClusterId(RequestFrame frame) {
        return clusterId == null && router.needsClusterId(frame.request());
    }

    private void refuseRequests(ErrorCode code, String message) {
        closeSocket();
        Response errorResponse = Response.ErrorResponse.of(code, message);
        queuedRequests.forEach(frame -> router.onResponse(frame.callId(), errorResponse));
    }

    private void onHelloReply(HelloReply reply) {
        if (reply instanceof HelloReply.Refused refused) {
            refuseRequests(refused.code(), refused.message());
            return;
        }
        HelloReply.Accepted accepted = (HelloReply.Accepted) reply;
        if (accepted.version() < Release.MINIMUM.formatVersion()) {
            refuseRequests(
                    ErrorCode.INVALID_REQUEST,
                    "node " + accepted.nodeId() + " runs a release before " + Release.MINIMUM.version()
                            + ", which a client of release " + Release.CURRENT.version()
                            + " cannot use; upgrade the nodes first");
        } else {
            nodeId = accepted.nodeId();
            version = accepted.version();
            isAccepted = true;
            scheduleFlush();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (isAccepted) {
            silentTicks = 0;
            idleTicks = 0;
            isAwaitingInput = false;
            dropDetector.recordInput(/* isPartial= */ !hasReadCompletedFrame);
            if (!hasReadCompletedFrame) {
                router.onPartialResponse(address);
            }
        }
        hasReadCompletedFrame = false;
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
            if (cause instanceof RuntimeException
                    && !(cause instanceof DecoderException)
                    && !(cause instanceof MalformedMessageException)) {
                LoggerFactory.getLogger(NodeConnection.class).warn("Cannot handle a response of {}", address, cause);
            }
            closeAfterFailure(cause);
        }
    }

    /** Closes the connection without a report to the router. */
    void closeSocket() {
        if (!isClosed && !isAccepted && unusableListener != null) {
            unusableListener.run();
        }
        isClosed = true;
        dropDetector.reset();
        decompression.close();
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

    private RequestFrame addDeadline(RequestFrame frame) {
        if (!(frame.request() instanceof Request.Write write)) {
            return frame;
        }
        long deadlineNanos = System.nanoTime() + router.getRemainingNanos(frame.callId());
        return new RequestFrame(frame.callId(), write.withDeadline(nodeClock.translateDeadline(deadlineNanos)));
    }

    private void flushRequests() {
        isFlushScheduled = false;
        if (isClosed || channel == null || queuedRequests.isEmpty()) {
            return;
        }
        while (channel.isWritable() && !queuedRequests.isEmpty() && !isClusterQueryPending) {
            ByteBuf output = channel.alloc().ioBuffer(OUTPUT_BUFFER_BYTES);
            // A buffer is passed on when half full, so that a small frame never makes it grow.
            while (output.writerIndex() < OUTPUT_BUFFER_BYTES / 2 && !queuedRequests.isEmpty()) {
                if (awaitsClusterId(queuedRequests.element())) {
                    encodeRequest(CLUSTER_QUERY, output);
                    isClusterQueryPending = true;
                    break;
                }
                RequestFrame frame = queuedRequests.remove();
                if (!FormatVersions.isSupported(frame.request(), Release.toFormatVersion(version))) {
                    Response errorResponse = Response.ErrorResponse.of(
                            ErrorCode.INVALID_REQUEST, FormatVersions.describeUnsupported(frame.request()));
                    eventLoop.execute(() -> router.onResponse(frame.callId(), errorResponse));
                } else if (router.confirmSending(frame.callId(), nodeId, clusterId, history)) {
                    encodeRequest(addDeadline(frame), output);
                }
            }
            if (dropDetector.recordOutput(output.readableBytes())) {
                sendDirectly(CLUSTER_QUERY);
            }
            while (output.readableBytes() > OUTPUT_SLICE_BYTES) {
                channel.write(output.readRetainedSlice(OUTPUT_SLICE_BYTES), channel.voidPromise());
            }
            channel.write(output, channel.voidPromise());
        }
        channel.flush();
    }
}
