package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A read in one round trip: the client probes the confirming voter while the leader answers tentatively. See journal/one-round-trip-reads.md.
 *
 * <p>Both answers were produced after the read began. If the confirming voter is the voter instance that the leader named and its term
 * is not higher, no later leader was elected before the read began, so the result includes every write committed by then.
 * The order of the two answers does not matter. If the confirming voter disagrees, fails or is late, an ordinary read follows.
 */
final class ConfirmingVoterCall extends Call {
    private static final int SMOOTHING_SAMPLES = 8;

    /** Without hedge credit, the ordinary read starts after this many hedge delays. */
    private static final int DELAYS_UNTIL_OVERDUE = 2;

    private final RouterContext context;
    private final Peer confirmingVoter;
    private final Supplier<Arc> arcFinder;
    private final Function<Arc, Request.Read> readFactory;
    private final Consumer<ArcReply> callback;
    private final long probedArcId;
    private final String confirmingVoterId;

    private Response.@Nullable ProbeResult probeResult;
    private @Nullable ArcReply tentativeReply;
    private List<String> contactedNodes;
    private boolean isProbeSent;
    private boolean isTentativeReadSent;
    private boolean isOrdinaryReadStarted;
    private boolean isComplete;

    ConfirmingVoterCall(
            RouterContext context,
            Peer confirmingVoter,
            Supplier<Arc> arcFinder,
            Function<Arc, Request.Read> readFactory,
            long timeoutNanos,
            Consumer<ArcReply> callback) {
        super(context.dispatcher(), timeoutNanos);
        this.context = context;
        this.confirmingVoter = confirmingVoter;
        this.arcFinder = arcFinder;
        this.readFactory = readFactory;
        this.callback = callback;
        this.probedArcId = arcFinder.get().id();
        this.confirmingVoterId = Objects.requireNonNull(confirmingVoter.nodeId);
        this.contactedNodes = List.of(confirmingVoterId);
    }

    /** Starts both the probe and the read. */
    void startRead() {
        dispatcher.start(this);
        startArcCall(getTimeoutNanos());
    }

    @Override
    long advance(long nowNanos) {
        if (!isProbeSent) {
            isProbeSent = true;
            dispatcher.send(this, confirmingVoter, new Request.Probe(probedArcId), null, nowNanos);
        }
        if (tentativeReply == null || isOrdinaryReadStarted) {
            // The arrival of the tentative result does not wake this call.
            return isOrdinaryReadStarted
                    ? deadlineNanos
                    : nowNanos + context.hedgePolicy().getDelayNanos();
        }
        HedgePolicy hedgePolicy = context.hedgePolicy();
        long dueNanos = startNanos + (hedgePolicy.hasCredit() ? 1 : DELAYS_UNTIL_OVERDUE) * hedgePolicy.getDelayNanos();
        if (nowNanos < dueNanos) {
            return dueNanos;
        }
        hedgePolicy.recordHedge();
        recordRoundTrip(confirmingVoter, nowNanos - startNanos);
        startOrdinaryRead();
        return deadlineNanos;
    }

    @Override
    void onResponse(Attempt attempt, Response response, long nowNanos) {
        if (response instanceof Response.ProbeResult result) {
            probeResult = result;
        }
        recordRoundTrip(confirmingVoter, nowNanos - startNanos);
        endProbe();
    }

    @Override
    void onFailure(Attempt attempt, boolean mayHaveArrived) {
        endProbe();
    }

    @Override
    void onAbort(String cause) {
        endProbe();
    }

    private void endProbe() {
        dispatcher.finish(this);
        checkConfirmation();
    }

    private void startArcCall(long timeoutNanos) {
        dispatcher.start(new IdempotentCall(
                context, ArcTarget.ANY_OWNER, arcFinder, this::createRequest, timeoutNanos, this::onArcReply));
    }

    /** Only the first attempt is tentative: a hedge or a retry goes to another node or arc. */
    private Request createRequest(Arc arc) {
        Request.Read read = readFactory.apply(arc);
        boolean isTentative = !isTentativeReadSent && arc.id() == probedArcId;
        isTentativeReadSent = true;
        return isTentative ? new Request.TentativeRead(read, confirmingVoterId) : read;
    }

    private void onArcReply(ArcReply reply) {
        contactedNodes = Router.mergeNodes(contactedNodes, reply.contactedNodes());
        if (reply.response() instanceof Response.TentativeResult tentative) {
            Peer server =
                    context.table().findMemberPeer(tentative.result().nodes().get(0));
            if (server != null) {
                recordRoundTrip(server, dispatcher.getNanos() - startNanos);
            }
            tentativeReply = reply;
            checkConfirmation();
        } else {
            complete(reply.arc(), reply.response());
        }
    }

    /** Decides on the tentative result, once it has arrived and the probe has ended. */
    private void checkConfirmation() {
        if (!isFinished || tentativeReply == null) {
            return;
        }
        Response.TentativeResult tentative = (Response.TentativeResult) tentativeReply.response();
        if (probeResult != null
                && probeResult.incarnationId() == tentative.confirmingVoterIncarnationId()
                && probeResult.term() <= tentative.leaderTerm()) {
            if (isOrdinaryReadStarted) {
                // The pending read may involve any owner.
                contactedNodes =
                        Router.mergeNodes(contactedNodes, tentativeReply.arc().owners());
            }
            complete(tentativeReply.arc(), tentative.result());
        } else if (!isOrdinaryReadStarted) {
            startOrdinaryRead();
        }
    }

    private void startOrdinaryRead() {
        isOrdinaryReadStarted = true;
        startArcCall(Math.max(0, deadlineNanos - dispatcher.getNanos()));
    }

    private void complete(Arc arc, Response response) {
        if (!isComplete) {
            isComplete = true;
            dispatcher.finish(this);
            callback.accept(new ArcReply(arc, response, contactedNodes));
        }
    }

    /** The sample is clipped, so that one long pause does not exclude {@code peer} for long. */
    private void recordRoundTrip(Peer peer, long latencyNanos) {
        long sampleNanos = Math.min(
                latencyNanos, DELAYS_UNTIL_OVERDUE * context.hedgePolicy().getDelayNanos());
        peer.meanRoundTripNanos += (sampleNanos - peer.meanRoundTripNanos) / SMOOTHING_SAMPLES;
    }
}
