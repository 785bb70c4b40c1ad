package io.arcstore.server.net;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feature;
import io.arcstore.model.Limits;
import io.arcstore.model.compression.DictionarySet;
import io.arcstore.node.NodeEndpoint;
import io.arcstore.node.port.RequestHandler;
import io.arcstore.node.read.ReadCaller;
import io.arcstore.protocol.CallReport;
import io.arcstore.protocol.DictionaryRequest;
import io.arcstore.protocol.FeedPage;
import io.arcstore.protocol.LookupResult;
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
import io.arcstore.server.audit.AuditEvent;
import io.arcstore.server.audit.AuditLog;
import io.arcstore.server.audit.SessionAuditor;
import io.arcstore.server.monitoring.RequestMonitor;
import io.arcstore.server.net.RequestBudget.Reservation;
import io.arcstore.server.security.ClientAuthorizer;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one authenticated client. A request beyond the {@link RequestBudget} is refused with OVERLOADED before
 * the node sees it. While the client does not read its responses, its requests are neither read nor started; after that,
 * the results of its reads are replaced by OVERLOADED; and finally the connection times out. The node builds a large result
 * only after the previous one has left.
 *
 * <p>It belongs to the loop of its connection, which decodes and authorizes each request, and offers reads and probes to the {@link
 * PublishedReader}. All other requests, and those that it declines, go through the {@link ClientChannel} to the loop of the node.
 */
final class ClientSession implements Session {
    private static final long MAX_UNSENT_BYTES = 32 << 20;
    /** Further reads go to the queue in the node, which serves the connections round-robin. */
    private static final int MAX_PUBLISHED_READS = 32;

    /** The heap of one counter or replica in a status, with its lists. */
    private static final long STATUS_ELEMENT_BYTES = 256;

    private static final long CLOCK_SAMPLE_INTERVAL_MILLIS = 1000;

    private static final Codec<Long> CALL_ID = Codec.of(Long.class);
    private static final Response TOO_MANY_REQUESTS =
            Response.ErrorResponse.of(ErrorCode.OVERLOADED, "the node holds too many unanswered requests");
    private static final Response WAIT_EXPIRED =
            Response.ErrorResponse.of(ErrorCode.OVERLOADED, "the request waited too long in the queue of the node");
    private static final Response TOO_MUCH_OUTPUT = Response.ErrorResponse.of(
            ErrorCode.OVERLOADED, "the node holds too many responses that clients have not read");

    private final Connection connection;
    private final ConnectionLimit.Slot slot;
    private final Shared shared;
    private final ClientAuthorizer authorizer;
    private final SessionAuditor auditor;
    private final boolean isBulkWriter;
    private final ConnectionVersion version;
    private final ClientChannel channel;
    private final RequestBudget.Account account;
    private final ClientConcurrency.Client activity;
    private final ReplyCompression compression;
    private int publishedReadCount;
    private long nextClockSampleMillis;
    private @Nullable Reservation largeFrameReservation;
    private @Nullable SignedHistory sentHistory;

    /** What all client sessions of a node have in common. */
    record Shared(
            NodeLoop nodeLoop,
            Supplier<NodeEndpoint> node,
            RequestBudget requestBudget,
            RequestScheduler requestScheduler,
            ByteBudget outputBudget,
            BulkWriteClock bulkWriteClock,
            RequestMonitor monitor,
            AuditLog auditLog,
            RequestHandler requestHandler) {}

    ClientSession(
            Connection connection,
            ConnectionLimit.Slot slot,
            Shared shared,
            Hello.Client hello,
            ClientAuthorizer authorizer,
            ConnectionVersion version) {
        this.version = version;
        this.authorizer = authorizer;
        this.auditor = new SessionAuditor(
                shared.auditLog(),
                authorizer.getTokenName(),
                connection.getRemoteAddress(),
                () -> shared.node().get().getTopology());
        this.connection = connection;
        this.slot = slot;
        this.shared = shared;
        this.compression = new ReplyCompression(
                () -> shared.node().get().getPublishedReader().listDictionaries());
        this.account = shared.requestBudget().createAccount();
        this.activity = shared.nodeLoop().getEventLoop().getConcurrency().createClient();
        // The import of an earlier release does not identify itself.
        this.isBulkWriter = hello.isBulkWriter() || version.version() < Feature.BULK_WRITE_EXPIRY.getFormatVersion();
        this.channel = new ClientChannel(
                connection, shared, hello, compression, isBulkWriter ? shared.bulkWriteClock() : null);
    }

    @Override
    public int getMaxFrameBytes() {
        return Frames.MAX_REQUEST_BYTES;
    }

    @Override
    public int getMaxFramesPerIteration() {
        return ClientChannel.MAX_REQUESTS_PER_ITERATION;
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
        connection.getOwner().getLoop().runGuarded(() -> handleRequest(frame.callId(), frame.request(), reservation));
    }

    private void handleRequest(long callId, Request request, Reservation reservation) {
        try {
            authorizer.checkRequest(request);
            version.checkRequest(request);
            checkElementCount(request);
            checkConnectionLimit(request);
        } catch (ArcstoreException errorResponse) {
            auditor.recordRefusal(request, errorResponse.getCode());
            shared.node().get().onRequestRefused(request);
            reservation.release();
            sendResponse(
                    callId,
                    Response.ErrorResponse.of(errorResponse.getCode(), String.valueOf(errorResponse.getMessage())));
            return;
        }
        if (request instanceof Request.ExpireBulkWrites expiry) {
            reservation.release();
            sendResponse(
                    callId,
                    shared.bulkWriteClock()
                            .expireWrites(expiry, shared.node().get().getTopology()));
            return;
        }
        if (request instanceof CallReport report) {
            reservation.release();
            sendResponse(callId, shared.monitor().acceptReport(report));
            return;
        }
        if (request instanceof DictionaryRequest dictionaryRequest) {
            reservation.release();
            Response response = compression.handleRequest(dictionaryRequest);
            sendResponse(callId, isOutputFull(response) ? TOO_MUCH_OUTPUT : response);
            return;
        }
        Call call = new Call(callId, authorizer.filterRequest(request), reservation);
        if (request instanceof Request.Probe
                || (call.isRead() && !channel.isOutputBlocked() && publishedReadCount < MAX_PUBLISHED_READS)) {
            publishedReadCount++;
            shared.node().get().getPublishedReader().offerRequest(call.request, call);
        } else {
            call.forwardToNode();
        }
    }

    @Override
    public void onUnsentBytesChanged() {
        channel.onOutputChanged();
    }

    @Override
    public void onTick() {
        slot.onTick();
    }

    @Override
    public void onClosed() {
        channel.onOutputChanged();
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

    private void checkConnectionLimit(Request request) {
        boolean isDataRequest = request instanceof Request.Read
                || request instanceof Request.TentativeRead
                || request instanceof Request.Probe
                || request instanceof Request.Write;
        if (!isDataRequest) {
            slot.recordOtherRequest();
        } else {
            slot.requireDataAdmission();
        }
    }

    /** The budget admits a request by its frame, and its decoded elements can take several times as much while it is queued. */
    private static void checkElementCount(Request request) {
        int elementCount = countElements(request);
        int maxCount = Limits.getMaxOperationCount(request instanceof Request.Write write && write.isRestore());
        if (elementCount > maxCount) {
            throw new ArcstoreException(
                    ErrorCode.TOO_LARGE,
                    "the request has " + elementCount + " operations or scans; the limit is " + maxCount);
        }
    }

    private static int countElements(Request request) {
        return switch (request) {
            case Request.Read read -> read.scans().size();
            case Request.TentativeRead tentative -> tentative.read().scans().size();
            case Request.Write write ->
                Math.max(
                        write.mutations().size() + write.statements().size(),
                        write.transaction() == null
                                ? 0
                                : write.transaction().seenPositions().size());
            default -> 0;
        };
    }

    /** Returns whether {@code request} is a step of a page beside checkouts, which no cancellation can follow. */
    private static boolean isSnapshotStep(Request request) {
        return switch (request) {
            case Request.TentativeRead tentative -> isSnapshotStep(tentative.read());
            case Request.Read read ->
                read.partitionStep() != null
                        && read.partitionStep().snapshotQuery() != null
                        && read.cancellationId() == 0;
            default -> false;
        };
    }

    /** Returns whether {@code response} can be large, and reports no effect. */
    private static boolean isDroppable(Response response) {
        return response instanceof Response.ReadResult
                || response instanceof Response.TentativeResult
                || response instanceof FeedPage
                || response instanceof LookupResult
                || response instanceof Response.TopologyResult
                || response instanceof Response.NodeStatus;
    }

    /** A topology or a status grows with the cluster, and has waited for no budget before it was built. */
    private boolean lacksRoomForDescription(Response response) {
        return shared.outputBudget().isExhausted()
                && ReplyBytes.estimateClusterDescription(response) > ClientChannel.GUARANTEED_UNSENT_BYTES;
    }

    /** For other results, frames on the heap do not count, because {@link ClientChannel#hasCapacity} has bounded them before they were built. */
    private boolean isOutputFull(Response response) {
        return lacksRoomForDescription(response)
                || connection.getUnsentDirectBytes() > MAX_UNSENT_BYTES
                || (shared.outputBudget().isExhaustedByDirectBytes()
                        && (connection.getBlockedBytes() > 0
                                || getResultBytes(response) > ClientChannel.GUARANTEED_UNSENT_BYTES));
    }

    /** Returns the heap that {@code response} holds until the loop of the socket has encoded it, or 0 if that is small. */
    private static long estimateHeapBytes(Response response) {
        return switch (response) {
            case Response.PartitionResult result -> ReplyBytes.sumResults(result.results());
            case Response.NodeStatus status ->
                STATUS_ELEMENT_BYTES
                        * (status.counters().size() + status.replicas().size());
            // The placements themselves are shared with the topology.
            case Response.TopologyResult result ->
                (long) Long.BYTES * result.delta().placements().size();
            default -> getResultBytes(response);
        };
    }

    private static long getResultBytes(Response response) {
        return switch (response) {
            case Response.ReadResult result -> ReplyBytes.sumResult(result);
            case Response.TentativeResult tentative -> getResultBytes(tentative.result());
            case FeedPage page -> page.countBytes();
            case LookupResult result -> ReplyBytes.sumDocuments(result.documents());
            default -> 0;
        };
    }

    private void sendResponse(long callId, Response response) {
        // On a connection for small requests, TOO_LARGE only redirects the client to its other connection.
        if (response instanceof Response.ErrorResponse errorResponse
                && !(channel.getRequestClass() == RequestClass.SMALL && errorResponse.code() == ErrorCode.TOO_LARGE)) {
            shared.monitor().countError(errorResponse.code());
        }
        SignedHistory history = authorizer.signHistory();
        if (history != null) {
            history = history.withProvisionalEpoch(shared.node().get().getProvisionalEpoch());
        }
        List<Long> dictionaryHashes = compression.updateOffer(getOfferedDictionaries());
        ResponseFrame frame = new ResponseFrame(
                callId,
                version.downgradeResponse(compression.compressResponse(response)),
                Objects.equals(history, sentHistory) ? null : history,
                sampleClock(response),
                dictionaryHashes);
        sentHistory = history;
        connection.send(output -> Frames.writeFrame(Frames.RESPONSE, frame, output));
        connection.flushIfLarge();
    }

    private DictionarySet getOfferedDictionaries() {
        return version.isEnabled(Feature.COMPRESSED_REPLIES) && authorizer.mayReadAllRoots()
                ? shared.node().get().getPublishedReader().getDictionarySet()
                : DictionarySet.EMPTY;
    }

    /** Every refusal has the clock, since its cause may be a deadline that the client has derived from an old sample. */
    private long sampleClock(Response response) {
        long clockMillis = channel.getClockMillis();
        boolean isDue = clockMillis >= nextClockSampleMillis || response instanceof Response.ErrorResponse;
        if (!isDue) {
            return 0;
        }
        nextClockSampleMillis = clockMillis + CLOCK_SAMPLE_INTERVAL_MILLIS;
        return clockMillis;
    }

    /** One authorized request, until its response. The methods of a waiting request, and {@link #accept}, run on the loop of the node. */
    private final class Call implements ReadCaller, RequestScheduler.WaitingRequest, Consumer<Response> {
        private final long arrivalNanos = System.nanoTime();
        private final long callId;
        private final Request request;
        private final Reservation reservation;
        private final List<AuditEvent> auditEvents;
        private ClientChannel.@Nullable Validation validation;
        private @Nullable Runnable onAnswered;
        private long queueNanos = RequestMonitor.NOT_QUEUED;

        Call(long callId, Request request, Reservation reservation) {
            this.callId = callId;
            this.request = request;
            this.reservation = reservation;
            this.auditEvents = auditor.listEvents(request);
        }

        boolean isReadOrWrite() {
            return isRead() || request instanceof Request.Write;
        }

        @Override
        public boolean isRead() {
            return request instanceof Request.Read || request instanceof Request.TentativeRead;
        }

        void forwardToNode() {
            if (request instanceof Request.Write write) {
                validation = channel.validateWrite(write, shared.node().get().getTopology());
            }
            // A cancellation must not overtake its read.
            if (isReadOrWrite() || request instanceof Request.CancelRead) {
                channel.submitRequest(this, isSnapshotStep(request));
            } else {
                channel.forwardRequest(() -> shared.requestHandler().handleRequest(request, channel, this));
            }
        }

        @Override
        public RequestClass getRequestClass() {
            return channel.getRequestClass();
        }

        @Override
        public boolean acceptsCompression() {
            return compression.isRequested();
        }

        @Override
        public void postTask(Runnable task) {
            connection.postTask(task);
        }

        @Override
        public void onResponse(Response response) {
            publishedReadCount--;
            finishCall(response);
        }

        @Override
        public void onDeclined() {
            publishedReadCount--;
            forwardToNode();
        }

        @Override
        public long getArrivalNanos() {
            return arrivalNanos;
        }

        @Override
        public void start(Runnable listener) {
            onAnswered = listener;
            queueNanos = System.nanoTime() - arrivalNanos;
            channel.startRequest(validation, () -> shared.requestHandler().handleRequest(request, channel, this));
        }

        @Override
        public void refuse() {
            shared.node().get().onRequestRefused(request);
            accept(WAIT_EXPIRED);
        }

        @Override
        public void accept(Response response) {
            if (onAnswered != null) {
                onAnswered.run();
            }
            long resultBytes = estimateHeapBytes(response);
            if (resultBytes > 0
                    && isDroppable(response)
                    && (channel.isTransitFull() || lacksRoomForDescription(response))) {
                channel.returnResponse(0, () -> finishCall(TOO_MUCH_OUTPUT));
            } else {
                channel.returnResponse(resultBytes, () -> finishCall(response));
            }
            if (isRead()) {
                channel.expediteResponses();
            }
        }

        private void finishCall(Response response) {
            reservation.release();
            auditor.recordResponse(request, auditEvents, response);
            if (isReadOrWrite()) {
                shared.monitor().recordRequest(request, response, getRequestClass(), arrivalNanos, queueNanos);
            }
            boolean isDropped = isDroppable(response) && isOutputFull(response);
            sendResponse(
                    callId,
                    isDropped ? TOO_MUCH_OUTPUT : version.filterResponse(request, authorizer.filterResponse(response)));
        }
    }
}
