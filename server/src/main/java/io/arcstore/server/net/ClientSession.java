package io.arcstore.server.net;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Limits;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.port.RequestHandler;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.SignedHistory;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.protocol.wire.Frames;
import io.arcstore.protocol.wire.Hello;
import io.arcstore.protocol.wire.ReplyBytes;
import io.arcstore.protocol.wire.RequestFrame;
import io.arcstore.protocol.wire.ResponseFrame;
import io.arcstore.server.monitoring.ProcessMetrics;
import io.arcstore.server.net.RequestBudget.Reservation;
import io.arcstore.server.security.ClientAuthorizer;
import io.netty.buffer.ByteBuf;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one authenticated client. A request beyond the {@link RequestBudget} is refused with OVERLOADED before
 * the node sees it. While the client does not read its responses, its requests are neither read nor started; after that,
 * the results of its reads are replaced by OVERLOADED; and finally the connection times out. The node builds a large result
 * only after the previous one has left.
 */
final class ClientSession implements Session, ReplyChannel {
    private static final long PAUSE_UNSENT_BYTES = 256 << 10;
    private static final long MAX_UNSENT_BYTES = 32 << 20;
    /** Whatever the other clients hold, one with less blocked output than this is read, and one without any gets results of this size. */
    private static final long GUARANTEED_UNSENT_BYTES = 64 << 10;

    private static final long CLOCK_SAMPLE_INTERVAL_MILLIS = 1000;

    private static final Codec<Long> CALL_ID = Codec.of(Long.class);
    private static final Response TOO_MANY_REQUESTS =
            Response.ErrorResponse.of(ErrorCode.OVERLOADED, "the node holds too many unanswered requests");
    private static final Response WAIT_EXPIRED =
            Response.ErrorResponse.of(ErrorCode.OVERLOADED, "the request waited too long in the queue of the node");
    private static final Response TOO_MUCH_OUTPUT = Response.ErrorResponse.of(
            ErrorCode.OVERLOADED, "the node holds too many responses that clients have not read");

    private final Connection connection;
    private final Shared shared;
    private final ClientAuthorizer authorizer;
    private final ConnectionVersion version;
    private final RequestClass requestClass;
    private final long readTimeoutNanos;
    private final RequestBudget.Account account;
    private final ClientConcurrency.Client activity;
    private final RequestScheduler.ConnectionQueue queue;
    private final long startNanos = System.nanoTime();
    private long nextClockSampleMillis;
    private @Nullable Reservation largeFrameReservation;
    private @Nullable SignedHistory sentHistory;

    /** What all client sessions of a node have in common. */
    record Shared(
            NodeLoop loop,
            Consumer<Request> refusalListener,
            RequestBudget requestBudget,
            RequestScheduler requestScheduler,
            ByteBudget outputBudget,
            ProcessMetrics metrics,
            RequestHandler requestHandler) {}

    ClientSession(
            Connection connection,
            Shared shared,
            Hello.Client hello,
            ClientAuthorizer authorizer,
            ConnectionVersion version) {
        this.requestClass = Objects.requireNonNullElse(hello.requestClass(), RequestClass.MIXED);
        this.readTimeoutNanos = hello.readTimeoutMillis() > 0
                ? TimeUnit.MILLISECONDS.toNanos(hello.readTimeoutMillis())
                : DEFAULT_READ_TIMEOUT_NANOS;
        this.version = version;
        this.authorizer = authorizer;
        this.connection = connection;
        this.shared = shared;
        this.account = shared.requestBudget().createAccount();
        this.activity = shared.loop().getEventLoop().getConcurrency().createClient();
        this.queue = shared.requestScheduler().createQueue(connection::setReading);
    }

    @Override
    public int getMaxFrameBytes() {
        return Frames.MAX_REQUEST_BYTES;
    }

    /** Exceeds what one iteration can start, so that an overload queues in the node, where it can be refused. */
    @Override
    public int getMaxFramesPerIteration() {
        return 4 * RequestScheduler.MAX_READS_PER_DISPATCH;
    }

    @Override
    public boolean admitLargeFrame(int length, ByteBuf prefix) {
        largeFrameReservation = reserveOrRefuse(length, prefix);
        return largeFrameReservation != null;
    }

    @Override
    public void onFrame(ByteBuf body) {
        activity.recordFrame();
        Reservation reservation =
                largeFrameReservation != null ? largeFrameReservation : reserveOrRefuse(body.readableBytes(), body);
        largeFrameReservation = null;
        if (reservation == null) {
            return;
        }
        RequestFrame frame;
        try {
            frame = Frames.REQUEST.readWhole(body);
        } catch (RuntimeException e) {
            reservation.release();
            throw e;
        }
        reservation.addElements(countElements(frame.request()));
        shared.loop().runGuarded(() -> handleRequest(frame.callId(), frame.request(), reservation));
    }

    private void handleRequest(long callId, Request request, Reservation reservation) {
        try {
            authorizer.checkRequest(request);
            version.checkRequest(request);
            checkElementCount(request);
        } catch (ArcstoreException errorResponse) {
            shared.refusalListener().accept(request);
            reservation.release();
            sendResponse(
                    callId,
                    Response.ErrorResponse.of(errorResponse.getCode(), String.valueOf(errorResponse.getMessage())));
            return;
        }
        Call call = new Call(callId, request, reservation);
        // A cancellation must not overtake its read.
        if (call.isReadOrWrite() || request instanceof Request.CancelRead) {
            queue.submitRequest(call);
        } else {
            shared.requestHandler().handleRequest(authorizer.filterRequest(request), this, call);
        }
    }

    @Override
    public boolean hasCapacity() {
        return !shared.outputBudget().blocksLargeResults() && !connection.hasUnsentHeapFrame() && !isBehind();
    }

    @Override
    public RequestClass getRequestClass() {
        return requestClass;
    }

    @Override
    public long getReadTimeoutNanos() {
        return readTimeoutNanos;
    }

    @Override
    public long getClockMillis() {
        return 1 + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    @Override
    public boolean isClosed() {
        return connection.isClosed();
    }

    @Override
    public void onUnsentBytesChanged() {
        queue.setBlocked(connection.isClosed() || isBehind());
    }

    @Override
    public void onClosed() {
        queue.setBlocked(true);
        if (largeFrameReservation != null) {
            largeFrameReservation.release();
        }
    }

    private @Nullable Reservation reserveOrRefuse(int length, ByteBuf bodyPrefix) {
        Reservation reservation = account.tryReserve(length);
        if (reservation == null) {
            sendResponse(CALL_ID.read(bodyPrefix), TOO_MANY_REQUESTS);
        }
        return reservation;
    }

    /** The budget admits a request by its frame, and its decoded elements can take several times as much while it is queued. */
    private static void checkElementCount(Request request) {
        int elementCount = countElements(request);
        if (elementCount > Limits.MAX_BATCH_OPERATIONS) {
            throw new ArcstoreException(
                    ErrorCode.TOO_LARGE,
                    "the request has " + elementCount + " operations or scans; the limit is "
                            + Limits.MAX_BATCH_OPERATIONS);
        }
    }

    private static int countElements(Request request) {
        return switch (request) {
            case Request.Read read -> read.scans().size();
            case Request.TentativeRead tentative -> tentative.read().scans().size();
            case Request.Write write -> write.mutations().size();
            default -> 0;
        };
    }

    /** Returns whether {@code response} can be large, and reports no effect. */
    private static boolean isDroppable(Response response) {
        return response instanceof Response.ReadResult
                || response instanceof Response.TentativeResult
                || response instanceof Response.TopologyResult
                || response instanceof Response.NodeStatus;
    }

    /** Returns whether the client reads too slowly to be given more. Output of this iteration alone does not count. */
    private boolean isBehind() {
        long limitBytes = shared.outputBudget().isExhausted() ? GUARANTEED_UNSENT_BYTES : PAUSE_UNSENT_BYTES;
        return connection.getBlockedBytes() > limitBytes;
    }

    /** Frames on the heap do not count, because {@link #hasCapacity} has bounded them before they were built. */
    private boolean isOutputFull(Response response) {
        return connection.getUnsentDirectBytes() > MAX_UNSENT_BYTES
                || (shared.outputBudget().isExhaustedByDirectBytes()
                        && (connection.getBlockedBytes() > 0 || getResultBytes(response) > GUARANTEED_UNSENT_BYTES));
    }

    private static long getResultBytes(Response response) {
        return switch (response) {
            case Response.ReadResult result -> ReplyBytes.sumResults(result.results());
            case Response.TentativeResult tentative -> getResultBytes(tentative.result());
            default -> 0;
        };
    }

    private void sendResponse(long callId, Response response) {
        // On a connection for small requests, TOO_LARGE only redirects the client to its other connection.
        if (response instanceof Response.ErrorResponse errorResponse
                && !(requestClass == RequestClass.SMALL && errorResponse.code() == ErrorCode.TOO_LARGE)) {
            shared.metrics().countError(errorResponse.code().name());
        }
        SignedHistory history = authorizer.signHistory();
        ResponseFrame frame = new ResponseFrame(
                callId,
                version.downgradeResponse(response),
                Objects.equals(history, sentHistory) ? null : history,
                sampleClock(response));
        sentHistory = history;
        connection.send(output -> Frames.writeFrame(Frames.RESPONSE, frame, output));
        connection.flushIfLarge();
    }

    /** Every refusal has the clock, since its cause may be a deadline that the client has derived from an old sample. */
    private long sampleClock(Response response) {
        long clockMillis = getClockMillis();
        boolean isDue = clockMillis >= nextClockSampleMillis || response instanceof Response.ErrorResponse;
        if (!isDue || version.version() < Request.Write.DEADLINE_VERSION) {
            return 0;
        }
        nextClockSampleMillis = clockMillis + CLOCK_SAMPLE_INTERVAL_MILLIS;
        return clockMillis;
    }

    /** One authorized request, until its response. */
    private final class Call implements RequestScheduler.WaitingRequest, Consumer<Response> {
        private final long arrivalNanos = System.nanoTime();
        private final long callId;
        private final Request request;
        private final Reservation reservation;
        private @Nullable Runnable onAnswered;

        Call(long callId, Request request, Reservation reservation) {
            this.callId = callId;
            this.request = request;
            this.reservation = reservation;
        }

        boolean isReadOrWrite() {
            return isRead() || request instanceof Request.Write;
        }

        @Override
        public boolean isRead() {
            return request instanceof Request.Read || request instanceof Request.TentativeRead;
        }

        @Override
        public long getArrivalNanos() {
            return arrivalNanos;
        }

        @Override
        public void start(Runnable listener) {
            onAnswered = listener;
            shared.requestHandler().handleRequest(request, ClientSession.this, this);
        }

        @Override
        public void refuse() {
            shared.refusalListener().accept(request);
            accept(WAIT_EXPIRED);
        }

        @Override
        public void accept(Response response) {
            reservation.release();
            if (onAnswered != null) {
                onAnswered.run();
            }
            if (isReadOrWrite()) {
                shared.metrics().recordDuration(!isRead(), arrivalNanos);
            }
            boolean isDropped = isDroppable(response) && isOutputFull(response);
            sendResponse(callId, isDropped ? TOO_MUCH_OUTPUT : authorizer.filterResponse(response));
        }
    }
}
