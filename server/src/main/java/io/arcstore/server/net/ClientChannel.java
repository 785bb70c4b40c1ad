package io.arcstore.server.net;

import io.arcstore.model.RootDepths;
import io.arcstore.model.Topology;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.write.WriteService;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.wire.Hello;
import io.arcstore.protocol.write.Statement;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The path between a {@link ClientSession}, on whichever loop owns its socket, and the loop of the node. Both directions are bounded: the
 * socket is not read while many requests are in transit, and no request starts while many bytes of results are.
 */
final class ClientChannel implements ReplyChannel {
    private static final long PAUSE_UNSENT_BYTES = 256 << 10;
    /** Whatever the other clients hold, one with less blocked output than this is read, and one without any gets results of this size. */
    static final long GUARANTEED_UNSENT_BYTES = 64 << 10;

    /** Exceeds what one iteration can start, so that an overload queues in the node, where it can be refused. */
    static final int MAX_REQUESTS_PER_ITERATION = 4 * RequestScheduler.MAX_READS_PER_DISPATCH;

    private static final long MAX_TRANSIT_BYTES = 1 << 20;

    private final Connection connection;
    private final NodeLoop nodeLoop;
    private final ByteBudget outputBudget;
    private final RequestClass requestClass;
    private final ReplyCompression compression;
    private final long readTimeoutNanos;
    private final @Nullable BulkWriteClock bulkWriteClock;
    private final long startNanos = System.nanoTime();
    /** It belongs to the loop of the node. */
    private final RequestScheduler.ConnectionQueue queue;

    private final AtomicInteger transitRequestCount = new AtomicInteger();
    private final AtomicLong transitResultBytes = new AtomicLong();

    /** It belongs to the loop of the node. */
    private @Nullable Validation startingValidation;

    // Written by the loop of the socket.
    private volatile boolean isOutputBlocked;
    private volatile boolean hasUnsentHeapFrame;

    // Written by the loop of the node.
    private volatile boolean isQueueAccepting = true;

    /** The proof that a write with {@code statements} is valid. */
    record Validation(List<Statement> statements, RootDepths rootDepths) {}

    ClientChannel(
            Connection connection,
            ClientSession.Shared shared,
            Hello.Client hello,
            ReplyCompression compression,
            @Nullable BulkWriteClock bulkWriteClock) {
        this.compression = compression;
        this.bulkWriteClock = bulkWriteClock;
        this.connection = connection;
        this.nodeLoop = shared.nodeLoop();
        this.outputBudget = shared.outputBudget();
        this.requestClass = Objects.requireNonNullElse(hello.requestClass(), RequestClass.MIXED);
        this.readTimeoutNanos = hello.readTimeoutMillis() > 0
                ? TimeUnit.MILLISECONDS.toNanos(hello.readTimeoutMillis())
                : DEFAULT_READ_TIMEOUT_NANOS;
        this.queue = shared.requestScheduler().createQueue(this::setQueueAccepting);
    }

    @Override
    public boolean hasCapacity() {
        return !outputBudget.blocksLargeResults()
                && !hasUnsentHeapFrame
                && !isOutputBlocked
                && transitResultBytes.get() <= PAUSE_UNSENT_BYTES;
    }

    @Override
    public RequestClass getRequestClass() {
        return requestClass;
    }

    @Override
    public boolean acceptsCompression() {
        return compression.isRequested();
    }

    @Override
    public long getReadTimeoutNanos() {
        return readTimeoutNanos;
    }

    @Override
    public long getClockMillis() {
        return 1
                + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)
                + (bulkWriteClock == null ? 0 : bulkWriteClock.getOffsetMillis());
    }

    @Override
    public void onDeadlineTranslated() {
        if (bulkWriteClock != null) {
            bulkWriteClock.recordRelay();
        }
    }

    @Override
    public boolean isClosed() {
        return connection.isClosed();
    }

    /** Returns whether the client reads too slowly to be given more. Output of this iteration alone does not count. */
    boolean isOutputBlocked() {
        return isOutputBlocked;
    }

    /** On the loop of the socket, adds {@code request} to the queue of this connection in the node. With {@code hasPriority} it can overtake those in transit. */
    void submitRequest(RequestScheduler.WaitingRequest request, boolean hasPriority) {
        forwardRequest(() -> queue.submitRequest(request), hasPriority);
        if (request.isRead() && !connection.isOwnedBy(nodeLoop)) {
            nodeLoop.getEventLoop().interruptDelay();
        }
    }

    /** On the loop of the socket, runs {@code handler} on the loop of the node, after those of the earlier requests. */
    void forwardRequest(Runnable handler) {
        forwardRequest(handler, /* hasPriority= */ false);
    }

    private void forwardRequest(Runnable handler, boolean hasPriority) {
        if (connection.isOwnedBy(nodeLoop) && transitRequestCount.get() == 0) {
            handler.run();
            return;
        }
        if (transitRequestCount.incrementAndGet() == MAX_REQUESTS_PER_ITERATION) {
            updateReading();
        }
        Runnable input = () -> {
            if (transitRequestCount.getAndDecrement() == MAX_REQUESTS_PER_ITERATION) {
                runOnSocketLoop(this::updateReading);
            }
            handler.run();
        };
        if (hasPriority) {
            nodeLoop.getEventLoop().postPriorityInput(input);
        } else {
            nodeLoop.postInput(input);
        }
    }

    /** On an I/O thread, spares the loop of the node the validation of a small transaction. Returns null if it has not. */
    @Nullable
    Validation validateWrite(Request.Write write, @Nullable Topology topology) {
        if (topology == null || write.statements().isEmpty() || connection.isOwnedBy(nodeLoop)) {
            return null;
        }
        RootDepths rootDepths = topology.getSettings().rootDepths();
        return WriteService.isSmallAndValid(write, rootDepths) ? new Validation(write.statements(), rootDepths) : null;
    }

    /** On the loop of the node, runs {@code starter}, which passes the request of {@code validation} to the node. */
    void startRequest(@Nullable Validation validation, Runnable starter) {
        startingValidation = validation;
        starter.run();
        startingValidation = null;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean hasValidated(List<Statement> statements, RootDepths rootDepths) {
        return startingValidation != null
                && startingValidation.statements() == statements
                && startingValidation.rootDepths().equals(rootDepths);
    }

    /** On the loop of the node, returns whether there is no memory for a further result on its way to the socket. */
    boolean isTransitFull() {
        return outputBudget.isExhaustedByTransitBytes() && transitResultBytes.get() > 0;
    }

    /** On the loop of the node, runs {@code sender} on the loop of the socket. Until then {@code resultBytes} count as output. */
    void returnResponse(long resultBytes, Runnable sender) {
        if (resultBytes == 0 || connection.isOwnedBy(nodeLoop)) {
            runOnSocketLoop(sender);
            return;
        }
        outputBudget.addTransitBytes(resultBytes);
        if (transitResultBytes.addAndGet(resultBytes) > MAX_TRANSIT_BYTES) {
            updateQueue();
        }
        connection.postTask(() -> {
            sender.run();
            outputBudget.addTransitBytes(-resultBytes);
            long remainingBytes = transitResultBytes.addAndGet(-resultBytes);
            if (remainingBytes <= MAX_TRANSIT_BYTES && remainingBytes + resultBytes > MAX_TRANSIT_BYTES) {
                runOnNodeLoop(this::updateQueue);
            }
        });
    }

    /** On the loop of the node, makes the loop of the socket send the returned responses without a delay. */
    void expediteResponses() {
        if (!connection.isOwnedBy(nodeLoop)) {
            connection.getOwner().getLoop().getEventLoop().interruptDelay();
        }
    }

    /** On the loop of the socket, reports that its unsent output has changed, or that it has closed. */
    void onOutputChanged() {
        if (hasUnsentHeapFrame != connection.hasUnsentHeapFrame()) {
            hasUnsentHeapFrame = connection.hasUnsentHeapFrame();
        }
        long blockedBytes = connection.getBlockedBytes();
        boolean isBlocked = connection.isClosed()
                || blockedBytes > PAUSE_UNSENT_BYTES
                || (blockedBytes > GUARANTEED_UNSENT_BYTES && outputBudget.isExhausted());
        if (isOutputBlocked != isBlocked) {
            isOutputBlocked = isBlocked;
            updateReading();
            runOnNodeLoop(this::updateQueue);
        }
    }

    private void setQueueAccepting(boolean isAccepting) {
        if (isQueueAccepting != isAccepting) {
            isQueueAccepting = isAccepting;
            runOnSocketLoop(this::updateReading);
        }
    }

    private void updateQueue() {
        queue.setBlocked(isOutputBlocked || transitResultBytes.get() > MAX_TRANSIT_BYTES);
    }

    private void updateReading() {
        connection.setReading(
                isQueueAccepting && !isOutputBlocked && transitRequestCount.get() < MAX_REQUESTS_PER_ITERATION);
    }

    /** It is called on the loop of the node. */
    private void runOnSocketLoop(Runnable task) {
        if (connection.isOwnedBy(nodeLoop)) {
            task.run();
        } else {
            connection.postTask(task);
        }
    }

    /** It is called on the loop of the socket. */
    private void runOnNodeLoop(Runnable task) {
        if (connection.isOwnedBy(nodeLoop)) {
            task.run();
        } else {
            nodeLoop.postInput(task);
        }
    }
}
