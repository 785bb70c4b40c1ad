package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.model.Feature;
import io.arcstore.model.Interval;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The read of one root, in one round trip where two voters are a quorum: one owner answers tentatively while a
 * {@link ProbeCall} asks another. All attempts are sent after the read began, so any probe of the call may confirm any of its
 * results, by {@link Response.TentativeResult#isConfirmedBy}. If a probe contradicts a result, or none answers, the call
 * continues with ordinary reads, which the owner confirms itself. See journal/one-round-trip-reads.md.
 */
class ReadCall extends ArcCall {
    /** With other replica counts, two voters are not the smallest quorum, or there is no choice among them. */
    private static final int OWNER_COUNT = 3;

    /** With more attempts pending at the reader, its own probes cost less, because they share messages. */
    private static final int MAX_PENDING_ATTEMPTS = 64;

    /** How many hedge delays a result waits for a probe, and for the hedge of that probe. */
    private static final int CONFIRMATION_TIMEOUT_DELAYS = 3;

    private static final int DELAY_PER_CROSS_ARC_LATENCY = 3;

    private static final long CANCELLATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final ReadPlan plan;
    private final List<Candidate> candidates = new ArrayList<>(1);
    private @Nullable ProbeCall probes;
    private @Nullable WitnessCheck witnessCheck;
    private long confirmationDeadlineNanos;
    private boolean isCrossArc;
    private boolean wasEnclosed;
    private boolean isOrdinary;

    private record Candidate(Peer reader, Arc arc, Response.TentativeResult tentative) {}

    ReadCall(RouterContext context, ReadPlan plan, long timeoutNanos, Consumer<ArcReply> callback) {
        super(context, ArcTarget.ANY_OWNER, timeoutNanos, callback);
        this.plan = plan;
    }

    @Override
    Arc findArc() {
        Arc enclosing = context.table().findEnclosing(plan.scans(), Scan::getDocumentInterval);
        isCrossArc = enclosing == null;
        if (enclosing != null) {
            return enclosing;
        }
        return context.table().getContaining(plan.coordinatorPosition());
    }

    /** A small read of one arc costs no more than its cancellation would. Any other can occupy nodes for seconds. */
    @Override
    Request.Read createRequest(Arc arc) {
        if (!isCrossArc && context.requestClass() == RequestClass.SMALL) {
            return new Request.Read(arc.id(), arc.getEpoch(), plan.root(), plan.scans());
        }
        long cancellationId =
                isCrossArc || context.requestClass() == RequestClass.LARGE ? dispatcher.createCallId() : 0;
        long remainingNanos = Math.max(1, deadlineNanos - dispatcher.getNanos());
        return new Request.Read(
                arc.id(), arc.getEpoch(), plan.root(), plan.scans(), null, cancellationId, remainingNanos);
    }

    @Override
    @Nullable
    Request prepareAttempt(Arc arc, Route route, Peer reader, long nowNanos) {
        if (isCrossArc && wasEnclosed) {
            // The root has just been split. The router starts the read again, and may coordinate it itself.
            return null;
        }
        wasEnclosed = !isCrossArc;
        if (isCrossArc && witnessCheck == null) {
            witnessCheck = new WitnessCheck(context.table(), plan.scans());
        }
        Request.Read read = createRequest(arc);
        if (isOrdinary
                || route.isInOutage(nowNanos)
                || isCrossArc
                || arc.owners().size() != OWNER_COUNT
                || (probes == null ? isBusy(reader) : probes.route != route)) {
            return read;
        }
        if (probes == null) {
            probes = new ProbeCall(
                    this,
                    route,
                    new Request.Probe(
                            arc.id(), plan.scans().get(0).getDocumentInterval().start()));
        }
        Peer voter = probes.probeVoterFor(reader, nowNanos);
        return voter == null ? read : new Request.TentativeRead(read, Objects.requireNonNull(voter.nodeId), true);
    }

    private boolean isBusy(Peer reader) {
        return reader.queue.getPendingCount() >= MAX_PENDING_ATTEMPTS
                && !context.table().isLocal(reader);
    }

    /** A node reads its own replica, which needs no socket. */
    @Override
    @Nullable
    Peer findPreferredReader(Route route) {
        Peer local = context.table().findLocalOwner(route);
        return local == null || local.isStalled() || route.isExcluded(local, dispatcher.getNanos()) ? null : local;
    }

    /** A second coordinator makes the reads of a split root conflict, so they are late only by their own standard. */
    @Override
    long getMinHedgeDelayNanos(Route route) {
        return isCrossArc
                ? DELAY_PER_CROSS_ARC_LATENCY
                        * Math.max(
                                route.crossArcLatencyNanos,
                                context.hedgePolicy().getDelayNanos())
                : 0;
    }

    @Override
    long advance(long nowNanos) {
        if (!candidates.isEmpty() && !isOrdinary) {
            if (nowNanos < confirmationDeadlineNanos) {
                return confirmationDeadlineNanos;
            }
            switchToOrdinaryReads();
        }
        return super.advance(nowNanos);
    }

    @Override
    void onResult(Attempt attempt, Arc arc, Response response, long nowNanos) {
        if (response instanceof Response.TentativeResult tentative) {
            attempt.peer.isReportedSlow = tentative.isNodeSlow();
            candidates.add(new Candidate(attempt.peer, arc, tentative));
            confirmationDeadlineNanos = nowNanos
                    + CONFIRMATION_TIMEOUT_DELAYS * context.hedgePolicy().getDelayNanos();
            checkCandidates(nowNanos);
            return;
        }
        if (witnessCheck != null && response instanceof Response.ReadResult result) {
            Arc contradicted = witnessCheck.findContradictedArc(result.witnesses());
            if (contradicted != null) {
                // An override may have voided the positions since.
                witnessCheck = new WitnessCheck(context.table(), plan.scans());
                Response.PositionRefusal refusal = new Response.PositionRefusal(/* isApplied= */ false);
                onResponse(attempt, context.monitor().reportRefusedPosition(contradicted, refusal, nowNanos), nowNanos);
                return;
            }
            witnessCheck.recordPositions(result.witnesses());
        }
        if (attempt.request instanceof Request.TentativeRead request
                && response instanceof Response.ReadResult result
                && !result.nodes().contains(request.confirmingVoterId())) {
            // The reader has confirmed with another voter, as it does while the probed one is demoted.
            avoidVoter(
                    context.table().getRoute(arc),
                    context.table().findMemberPeer(request.confirmingVoterId()),
                    nowNanos);
        }
        complete(arc, response);
    }

    @Override
    void complete(Arc arc, Response response) {
        if (probes != null) {
            for (int index = 0; index < probes.probedPeers.size(); index++) {
                recordContact(probes.probedPeers.get(index));
            }
            dispatcher.finish(probes);
        }
        cancelPendingAttempts();
        super.complete(arc, response);
    }

    private void cancelPendingAttempts() {
        for (Attempt attempt : pendingAttempts) {
            long cancellationId = getRead(attempt).cancellationId();
            if (cancellationId != 0) {
                Request cancellation = new Request.CancelRead(cancellationId);
                dispatcher.start(new DirectCall(
                        dispatcher, attempt.peer, cancellation, CANCELLATION_TIMEOUT_NANOS, ignored -> {}));
            }
        }
    }

    /** Only the answer could name the nodes that the reader has called, so all that it may call count. It may confirm a tentative read itself. */
    @Override
    void recordUnansweredAttempt(Attempt attempt) {
        super.recordUnansweredAttempt(attempt);
        Objects.requireNonNull(attempt.arc).owners().forEach(this::recordNode);
        Request.Read read = getRead(attempt);
        List<Interval> intervals = List.of();
        if (read.partitionStep() == null && context.table().getTopology().isEnabled(Feature.CHANGE_SETS)) {
            // The primary of an intent can be any partition of the root.
            intervals = List.of(Interval.ofSubtree(plan.root()));
        } else if (isCrossArc) {
            intervals = read.scans().stream().map(Scan::getDocumentInterval).toList();
        }
        intervals.stream()
                .flatMap(interval -> context.table().findOverlapping(interval).stream())
                .forEach(partition -> partition.owners().forEach(this::recordNode));
    }

    static Request.Read getRead(Attempt attempt) {
        return attempt.request instanceof Request.TentativeRead tentative
                ? tentative.read()
                : (Request.Read) attempt.request;
    }

    void onProbeEnded(long nowNanos) {
        if (!candidates.isEmpty()) {
            checkCandidates(nowNanos);
            dispatcher.advance(this, nowNanos);
        }
    }

    /** Returns whether {@code peer} has a pending read or an unconfirmed result of this call. */
    boolean isReader(Peer peer) {
        for (int index = 0; index < candidates.size(); index++) {
            if (candidates.get(index).reader() == peer) {
                return true;
            }
        }
        return findPendingAttempt(peer) != null;
    }

    private void checkCandidates(long nowNanos) {
        ProbeCall probeCall = Objects.requireNonNull(probes);
        for (int index = 0; index < candidates.size(); index++) {
            Candidate candidate = candidates.get(index);
            if (probeCall.confirmsResult(candidate.tentative())) {
                complete(candidate.arc(), candidate.tentative().result());
                return;
            }
        }
        if (isOrdinary) {
            return;
        }
        Candidate newest = candidates.get(candidates.size() - 1);
        ProbeCall.Answer rejection = probeCall.findAnswerFor(newest.reader());
        if (rejection != null && newest.tentative().formsQuorumWith(rejection.result())) {
            // The voter is ahead of the reader, so it can answer sooner.
            selection.onRefusal(this, newest.reader(), nowNanos);
            newest.reader().readScore.recordAttempt(TailScore.SLOW, nowNanos);
        } else if (rejection != null) {
            avoidVoter(probeCall.route, rejection.peer(), nowNanos);
        }
        if (rejection != null || probeCall.pendingAttempts.isEmpty()) {
            switchToOrdinaryReads();
        }
    }

    /** A node that is cut off from the others is demoted in all its arcs, and few clients read one arc twice while it is excluded. */
    private static void avoidVoter(Route route, @Nullable Peer voter, long nowNanos) {
        if (voter != null) {
            route.excludePeer(voter, nowNanos);
            voter.probeScore.recordAttempt(TailScore.SLOW, nowNanos);
        }
    }

    private void switchToOrdinaryReads() {
        isOrdinary = true;
        pendingAttempts.forEach(this::recordUnansweredAttempt);
        cancelPendingAttempts();
        dismissAttempts();
    }
}
