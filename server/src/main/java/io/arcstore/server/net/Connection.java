package io.arcstore.server.net;

import io.arcstore.protocol.wire.Frames;
import io.arcstore.protocol.wire.GatheringBuffer;
import io.arcstore.protocol.wire.MalformedMessageException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.net.SocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One socket: it splits the input into frames for its {@link Session}, and batches the output of a loop iteration. Output
 * may be added before the socket is connected. Timeouts count ticks, so a pause of this process closes nothing.
 *
 * <p>It belongs to one loop at a time, and can move to another. Other threads reach it through {@link #postTask}.
 */
final class Connection extends ByteToMessageDecoder {
    static final int LARGE_FRAME_BYTES = 64 << 10;
    static final int FRAME_PREFIX_BYTES = 16;
    static final int HANDSHAKE_TIMEOUT_TICKS = 5;
    /** How long a frame may take to arrive, and how long one output buffer may take to leave. */
    static final int TRANSFER_TIMEOUT_TICKS = 30;
    /** While its output delays that of others, a connection that reads more slowly than this may be closed. */
    private static final int MIN_OUTPUT_BYTES_PER_TICK = 4 << 20;
    /** The first buffer of an iteration: it holds a page, and is the largest size class of the allocator. */
    private static final int FIRST_BUFFER_BYTES = 16 << 10;

    private static final int MAX_BATCH_BUFFER_BYTES = 128 << 10;
    private static final int EARLY_FLUSH_BYTES = 96 << 10;

    /**
     * The allocator pools no larger buffer, and the page faults of a new one cost several times its copy. A frame that
     * exceeds this stays on the heap, and one iteration sends this much of it.
     */
    private static final int MAX_DIRECT_BUFFER_BYTES = 1 << 20;

    private static final int MIN_SHARED_BYTES = 512;

    private final AtomicInteger recentFrameCount = new AtomicInteger();
    private final Queue<Output> fullBuffers = new ArrayDeque<>();
    private volatile ConnectionSet connections;
    /** Set by the previous loop, and cleared by the next one after it has set {@link #connections}. */
    private volatile boolean isMoving;

    private Session session;
    private ByteBudget outputBudget;
    private @Nullable SocketChannel channel;
    private @Nullable ByteBuf openBuffer;
    private @Nullable ByteBuf largeInputFrame;
    private long unsentBytes;
    private long unsentHeapBytes;
    private long blockedBytes;
    private int bytesToSkip;
    private int iterationFrameCount;
    private int handshakeTicks;
    private int inputTicks;
    private int outputTicks;
    private boolean isReadingAllowed = true;
    private boolean isEstablished;
    private boolean isWritingSlice;
    private boolean isFlushRequested;
    private boolean isInputDiscarded;
    private volatile boolean isClosed;

    /** {@code heldBytes} become free when {@code buffer} has left. The last slice of a frame holds all of it. */
    private record Output(ByteBuf buffer, boolean isSlice, int heldBytes) {}

    Connection(ConnectionSet connections, ByteBudget outputBudget, Session session) {
        this.connections = connections;

        this.outputBudget = outputBudget;
        this.session = session;
        connections.add(this);
    }

    /** Ends the handshake. Unsent output moves to {@code newBudget}. */
    void establish(Session newSession, ByteBudget newBudget) {
        outputBudget.addDirectBytes(-getUnsentDirectBytes());
        outputBudget.addHeapBytes(-unsentHeapBytes);
        newBudget.addDirectBytes(getUnsentDirectBytes());
        newBudget.addHeapBytes(unsentHeapBytes);
        outputBudget = newBudget;
        session = newSession;
        isEstablished = true;
    }

    ConnectionSet getOwner() {
        return connections;
    }

    /** If the caller runs on {@code loop}, a true result stays valid until its task ends. */
    boolean isOwnedBy(NodeLoop loop) {
        return !isMoving && connections.getLoop().equals(loop);
    }

    /** Runs {@code task} on the loop that owns the connection by then. Any thread may call it. */
    void postTask(Runnable task) {
        NodeLoop loop = connections.getLoop();
        loop.postInput(() -> {
            if (isOwnedBy(loop)) {
                task.run();
            } else {
                postTask(task);
            }
        });
    }

    /** Moves the connection to the loop of {@code target}, unless its socket has output pending. Any thread may call it. */
    void requestMove(ConnectionSet target) {
        postTask(() -> moveTo(target));
    }

    /** Returns the number of frames received since the last call. Any thread may call it. */
    int takeFrameCount() {
        return recentFrameCount.getAndSet(0);
    }

    /** Like {@link #requestMove}, at once. The caller runs on {@code loop}. */
    void moveIfOwnedBy(NodeLoop loop, ConnectionSet target) {
        if (isOwnedBy(loop)) {
            moveTo(target);
        }
    }

    private void moveTo(ConnectionSet target) {
        flush();
        SocketChannel socket = channel;
        if (socket == null
                || !socket.isActive()
                || isClosed
                || unsentBytes > 0
                || isWritingSlice
                || target.equals(connections)
                || !session.prepareMove(target)) {
            return;
        }
        isMoving = true;
        connections.remove(this);
        // This listener precedes the first event on the next loop.
        ChannelPromise registration = socket.newPromise().addListener(result -> finishMove(target, result.cause()));
        var _ = socket.deregister().addListener(_ -> {
            var _ = target.getLoop().getEventLoop().register(registration);
        });
    }

    private void finishMove(ConnectionSet target, @Nullable Throwable failure) {
        connections = target;
        isMoving = false;
        if (failure != null) {
            closeAfterFailure(failure);
        } else if (!isClosed) {
            target.add(this);
            session.onMoved();
            flush();
        }
    }

    boolean isEstablished() {
        return isEstablished;
    }

    boolean isPeer() {
        return session.isPeer();
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Returns the memory held by output that the kernel has not taken. */
    long getUnsentBytes() {
        return unsentBytes;
    }

    /** Returns the part of the unsent output that is in direct buffers. */
    long getUnsentDirectBytes() {
        return unsentBytes - unsentHeapBytes;
    }

    /** Returns whether a frame that exceeds a direct buffer is unsent. */
    boolean hasUnsentHeapFrame() {
        return unsentHeapBytes > 0;
    }

    /** Returns the part of the unsent output for which the socket had no room. */
    long getBlockedBytes() {
        return blockedBytes;
    }

    /** Lets {@code frameWriter} append one frame, which is sent at the end of this iteration. It may be called twice. */
    void send(Consumer<ByteBuf> frameWriter) {
        if (isClosed) {
            return;
        }
        ByteBuf buffer = openBuffer;
        if (buffer == null) {
            buffer = ByteBufAllocator.DEFAULT.directBuffer(
                    fullBuffers.isEmpty() ? FIRST_BUFFER_BYTES : MAX_BATCH_BUFFER_BYTES / 2, MAX_DIRECT_BUFFER_BYTES);
            openBuffer = buffer;
        }
        int frameStart = buffer.writerIndex();
        try {
            frameWriter.accept(buffer);
        } catch (IndexOutOfBoundsException overflow) {
            buffer.writerIndex(frameStart);
            queueOpenBuffer();
            GatheringBuffer frame = new GatheringBuffer(MIN_SHARED_BYTES);
            frameWriter.accept(frame);
            ByteBuf content = frame.getContent();
            int frameBytes = content.readableBytes();
            while (content.isReadable()) {
                ByteBuf slice = content.readRetainedSlice(Math.min(content.readableBytes(), MAX_DIRECT_BUFFER_BYTES));
                queueOutput(new Output(slice, true, content.isReadable() ? 0 : frameBytes));
            }
            content.release();
        }
        if (buffer.writableBytes() < Math.min(buffer.capacity() / 2, FIRST_BUFFER_BYTES)
                || buffer.capacity() > MAX_BATCH_BUFFER_BYTES) {
            queueOpenBuffer();
        }
        if (!isFlushRequested) {
            isFlushRequested = true;
            connections.getLoop().requestFlush(this);
        }
    }

    void flushIfOwnedBy(NodeLoop loop) {
        if (isOwnedBy(loop)) {
            flush();
        }
    }

    private void flush() {
        isFlushRequested = false;
        if (isClosed || isMoving || channel == null) {
            return;
        }
        queueOpenBuffer();
        writeFullBuffers(channel);
    }

    /** Sends a large output before the iteration ends, while the kernel can still copy it from the processor's cache. */
    void flushIfLarge() {
        if (unsentBytes >= EARLY_FLUSH_BYTES && blockedBytes == 0 && !isClosed && !isMoving && channel != null) {
            writeFullBuffers(channel);
        }
    }

    private void writeFullBuffers(SocketChannel socket) {
        while (!fullBuffers.isEmpty() && !isWritingSlice) {
            Output output = fullBuffers.remove();
            isWritingSlice = output.isSlice();
            var _ = socket.write(output.buffer()).addListener(write -> {
                outputTicks = 0;
                blockedBytes = Math.max(0, blockedBytes - output.heldBytes());
                addUnsentBytes(output, -output.heldBytes());
                if (!write.isSuccess()) {
                    // Frames have no checksum, so the receiver would take later output for the missing bytes.
                    closeAfterFailure(write.cause());
                } else if (output.isSlice()) {
                    connections.getLoop().schedule(0, this::writeNextSlice);
                }
            });
        }
        socket.flush();
        blockedBytes = unsentBytes;
        session.onUnsentBytesChanged();
    }

    private void writeNextSlice() {
        isWritingSlice = false;
        flush();
    }

    void setReading(boolean isAllowed) {
        isReadingAllowed = isAllowed;
        updateAutoRead();
    }

    private void updateAutoRead() {
        boolean isReading = isReadingAllowed && iterationFrameCount < session.getMaxFramesPerIteration();
        if (channel != null && channel.config().isAutoRead() != isReading) {
            channel.config().setAutoRead(isReading);
        }
    }

    /** Sends the output and the end of the stream. Closing with unread input would reset it and lose that output. */
    void finishOutput() {
        isInputDiscarded = true;
        flush();
        if (channel != null) {
            var _ = channel.shutdownOutput();
        }
    }

    /** Closes the socket below any TLS handler, which would keep it for seconds. Any thread may call it. */
    void abortSocket(Channel socket) {
        postTask(() -> {
            // A refusal that explains the closing may be waiting for the end of the iteration.
            flush();
            ChannelHandlerContext first = socket.pipeline().firstContext();
            var _ = first == null ? socket.close() : first.close();
        });
    }

    void closeWithWarning(String reason) {
        if (!isClosed) {
            logWarning(reason);
            close();
        }
    }

    @Nullable
    SocketAddress getRemoteAddress() {
        return channel == null ? null : channel.remoteAddress();
    }

    void logWarning(String reason) {
        connections.logWarning("connection with " + getRemoteAddress() + ": " + reason);
    }

    void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        connections.remove(this);
        queueOpenBuffer();
        while (!fullBuffers.isEmpty()) {
            Output output = fullBuffers.remove();
            addUnsentBytes(output, -output.heldBytes());
            output.buffer().release();
        }
        if (channel != null) {
            var _ = channel.close();
        }
        session.onClosed();
    }

    void checkTimeouts() {
        session.onTick();
        boolean delaysOthers =
                outputBudget.isExhausted() || (outputBudget.blocksLargeResults() && blockedBytes > LARGE_FRAME_BYTES);
        long outputTimeoutTicks = delaysOthers ? 1 + blockedBytes / MIN_OUTPUT_BYTES_PER_TICK : TRANSFER_TIMEOUT_TICKS;
        if (!isEstablished && ++handshakeTicks > HANDSHAKE_TIMEOUT_TICKS) {
            closeWithWarning("no handshake within " + HANDSHAKE_TIMEOUT_TICKS + " s");
        } else if (isAwaitingRestOfFrame() && ++inputTicks > TRANSFER_TIMEOUT_TICKS) {
            closeWithWarning("a frame was incomplete for " + TRANSFER_TIMEOUT_TICKS + " s");
        } else if (unsentBytes > 0 && ++outputTicks > outputTimeoutTicks) {
            closeWithWarning(unsentBytes + " bytes of output were not read for " + outputTimeoutTicks + " s");
        }
    }

    /** The rest of a frame may wait in a socket that is not read. That excuses no frame which holds a share of a budget. */
    private boolean isAwaitingRestOfFrame() {
        return largeInputFrame != null || (isReadingAllowed && (bytesToSkip > 0 || actualReadableBytes() > 0));
    }

    private void queueOpenBuffer() {
        ByteBuf buffer = openBuffer;
        if (buffer != null) {
            openBuffer = null;
            queueOutput(new Output(buffer, false, buffer.capacity()));
        }
    }

    private void queueOutput(Output output) {
        fullBuffers.add(output);
        addUnsentBytes(output, output.heldBytes());
    }

    private void addUnsentBytes(Output output, long delta) {
        unsentBytes += delta;
        if (output.isSlice()) {
            unsentHeapBytes += delta;
            outputBudget.addHeapBytes(delta);
        } else {
            outputBudget.addDirectBytes(delta);
        }
        session.onUnsentBytesChanged();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        channel = (SocketChannel) context.channel();
        if (isClosed) {
            var _ = channel.close();
        }
        flush();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        close();
    }

    /** Unlike the inherited method, this one does not read on while reading is switched off. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        discardSomeReadBytes();
        iterationFrameCount = 0;
        updateAutoRead();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        closeAfterFailure(cause);
    }

    private void closeAfterFailure(Throwable cause) {
        if (cause.getCause() instanceof SSLException failure) {
            closeWithWarning("TLS failed: " + failure.getMessage()
                    + "; check the authority, the host and the expiry of both certificates");
        } else if (cause instanceof IOException) {
            close();
        } else {
            closeWithWarning(cause.toString());
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
        if (isClosed || isInputDiscarded) {
            input.skipBytes(input.readableBytes());
        } else if (bytesToSkip > 0) {
            int count = Math.min(bytesToSkip, input.readableBytes());
            input.skipBytes(count);
            bytesToSkip -= count;
            inputTicks = 0;
            session.onLargeFrameProgress();
        } else {
            try {
                if (largeInputFrame != null) {
                    continueLargeFrame(largeInputFrame, input);
                } else if (input.readableBytes() >= Frames.LENGTH_BYTES) {
                    readFrame(input);
                }
            } catch (MalformedMessageException e) {
                closeWithWarning("malformed frame: " + e.getMessage());
            }
        }
    }

    private void readFrame(ByteBuf input) {
        long length = input.getUnsignedInt(input.readerIndex());
        if (length > session.getMaxFrameBytes()) {
            throw new MalformedMessageException("length is " + length + "; the limit is " + session.getMaxFrameBytes());
        }
        int bodyLength = (int) length;
        int availableBytes = input.readableBytes() - Frames.LENGTH_BYTES;
        if (bodyLength <= LARGE_FRAME_BYTES) {
            if (availableBytes >= bodyLength) {
                deliverFrame(input.skipBytes(Frames.LENGTH_BYTES).readSlice(bodyLength));
            }
        } else if (availableBytes >= FRAME_PREFIX_BYTES) {
            input.skipBytes(Frames.LENGTH_BYTES);
            if (session.admitLargeFrame(bodyLength, input.slice(input.readerIndex(), FRAME_PREFIX_BYTES))) {
                largeInputFrame = Unpooled.wrappedBuffer(new byte[bodyLength]).clear();
                inputTicks = 0;
            } else {
                bytesToSkip = bodyLength;
            }
        }
    }

    private void continueLargeFrame(ByteBuf body, ByteBuf input) {
        body.writeBytes(input, Math.min(input.readableBytes(), body.writableBytes()));
        session.onLargeFrameProgress();
        if (!body.isWritable()) {
            largeInputFrame = null;
            deliverFrame(body);
        }
    }

    /** Adds a frame or an HTTP request to the load of this connection and of its loop. */
    void countFrame() {
        recentFrameCount.incrementAndGet();
        connections.getLoop().getEventLoop().countFrame();
    }

    private void deliverFrame(ByteBuf body) {
        inputTicks = 0;
        countFrame();
        if (++iterationFrameCount == session.getMaxFramesPerIteration()) {
            updateAutoRead();
        }
        session.onFrame(body);
    }
}
