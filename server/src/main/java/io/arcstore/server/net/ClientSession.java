package io.arcstore.server.net;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.protocol.wire.Frames;
import io.arcstore.protocol.wire.RequestFrame;
import io.arcstore.protocol.wire.ResponseFrame;
import io.arcstore.server.monitoring.ProcessMetrics;
import io.arcstore.server.net.RequestBudget.Reservation;
import io.arcstore.server.security.ClientAuthorizer;
import io.netty.buffer.ByteBuf;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one authenticated client. A request beyond the {@link RequestBudget} is refused with OVERLOADED before
 * the node sees it. While the client does not read its responses, its requests are not read; after that, the results of
 * its reads are replaced by OVERLOADED; and finally the connection times out.
 */
final class ClientSession implements Session {
    private static final long PAUSE_UNSENT_BYTES = 4 << 20;
    private static final long MAX_UNSENT_BYTES = 32 << 20;
    /** While the output budget is exhausted, only a client with less unsent output than this is served. */
    private static final long GUARANTEED_UNSENT_BYTES = 64 << 10;

    private static final Codec<Long> CALL_ID = Codec.of(Long.class);
    private static final Response TOO_MANY_REQUESTS =
            Response.Refusal.of(ErrorCode.OVERLOADED, "the node holds too many unanswered requests");
    private static final Response TOO_MUCH_OUTPUT =
            Response.Refusal.of(ErrorCode.OVERLOADED, "the node holds too many responses that clients have not read");

    private final Connection connection;
    private final Shared shared;
    private final ClientAuthorizer authorizer;
    private @Nullable Reservation largeFrameReservation;

    /** What all client sessions of a node have in common. */
    record Shared(
            NodeLoop loop,
            RequestBudget requestBudget,
            ByteBudget outputBudget,
            ProcessMetrics metrics,
            BiConsumer<Request, Consumer<Response>> requestHandler) {}

    ClientSession(Connection connection, Shared shared, ClientAuthorizer authorizer) {
        this.authorizer = authorizer;
        this.connection = connection;
        this.shared = shared;
    }

    @Override
    public int getMaxFrameBytes() {
        return Frames.MAX_REQUEST_BYTES;
    }

    @Override
    public boolean admitLargeFrame(int length, ByteBuf prefix) {
        largeFrameReservation = reserveOrRefuse(length, prefix);
        return largeFrameReservation != null;
    }

    @Override
    public void onFrame(ByteBuf body) {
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
        shared.loop().runGuarded(() -> handleRequest(frame.callId(), frame.request(), reservation));
    }

    private void handleRequest(long callId, Request request, Reservation reservation) {
        try {
            authorizer.checkRequest(request);
        } catch (ArcstoreException refusal) {
            reservation.release();
            sendResponse(callId, Response.Refusal.of(refusal.getCode(), String.valueOf(refusal.getMessage())));
            return;
        }
        long startNanos = System.nanoTime();
        boolean isWrite = request instanceof Request.Write;
        boolean isTimed = isWrite || request instanceof Request.Read;
        shared.requestHandler().accept(request, response -> {
            reservation.release();
            if (isTimed) {
                shared.metrics().recordDuration(isWrite, startNanos);
            }
            boolean isDropped = isDroppable(response) && hasUnsentBytes(MAX_UNSENT_BYTES);
            sendResponse(callId, isDropped ? TOO_MUCH_OUTPUT : authorizer.filterResponse(response));
        });
    }

    @Override
    public void onUnsentBytesChanged() {
        connection.setReading(!hasUnsentBytes(PAUSE_UNSENT_BYTES));
    }

    @Override
    public void onClosed() {
        if (largeFrameReservation != null) {
            largeFrameReservation.release();
        }
    }

    private @Nullable Reservation reserveOrRefuse(int length, ByteBuf bodyPrefix) {
        if (shared.requestBudget().canAdmit(length)) {
            return shared.requestBudget().reserve(length);
        }
        sendResponse(CALL_ID.read(bodyPrefix), TOO_MANY_REQUESTS);
        return null;
    }

    /** Returns whether {@code response} can be large, and reports no effect. */
    private static boolean isDroppable(Response response) {
        return response instanceof Response.ReadResult
                || response instanceof Response.TopologyResult
                || response instanceof Response.NodeStatus;
    }

    private boolean hasUnsentBytes(long limitBytes) {
        return connection.getUnsentBytes()
                > (shared.outputBudget().isExhausted() ? GUARANTEED_UNSENT_BYTES : limitBytes);
    }

    private void sendResponse(long callId, Response response) {
        if (response instanceof Response.Refusal refusal) {
            shared.metrics().countError(refusal.code().name());
        }
        connection.send(output -> Frames.writeFrame(Frames.RESPONSE, new ResponseFrame(callId, response), output));
    }
}
