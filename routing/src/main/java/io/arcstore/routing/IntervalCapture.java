package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.Stripe;
import io.arcstore.protocol.BackupRequest;
import io.arcstore.protocol.BackupRequest.CaptureArc;
import io.arcstore.protocol.CapturedIntents;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.VisibleIntent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Captures every arc that overlaps an interval. A positive {@code minVersion} first advances the last version of each to it.
 *
 * <p>Retained snapshots of several arcs are of one moment. The first phase reads the last version of each arc and pauses
 * its commits; the second takes the snapshots and ends the commit pauses. If no version has changed, every snapshot equals
 * its arc at the moment between the phases. The commit pauses only make that likely. A snapshot includes the secondary
 * intents that a commit row in another one lists, so the interval must consist of whole roots. See journal/backup.md.
 *
 * @param mayDelegate whether a node takes over after a conflict, if the round trips are too long for the commit pauses
 * @param appliesIntents whether the reader of the snapshots knows {@link CapturedArc#visibleIntents}
 */
record IntervalCapture(
        RouterContext context,
        Interval interval,
        long snapshotId,
        boolean isRetained,
        long minVersion,
        boolean mayDelegate,
        boolean appliesIntents,
        long timeoutNanos,
        Consumer<List<CapturedArc>> onSuccess,
        Consumer<ArcstoreException> onFailure) {
    private static final long FIRST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(16);
    private static final int ATTEMPTS_PER_PAUSE_DURATION = 4;
    private static final int MAX_ATTEMPTS = 5 * ATTEMPTS_PER_PAUSE_DURATION;

    /** Half of the longest commit pause. */
    private static final long MAX_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(128);

    void startAttempt(int attemptIndex) {
        List<Arc> arcs = context.table().findCovering(interval);
        if (attemptIndex == MAX_ATTEMPTS) {
            onFailure.accept(
                    new ArcstoreException(
                            ErrorCode.UNAVAILABLE,
                            arcs == null
                                    ? "epoch " + context.table().getEpoch() + " lacks some partitions of a split"
                                    : "the partitions of a split root changed during " + MAX_ATTEMPTS
                                            + " attempts to capture them; the round trip to their leaders must be below 256 ms"));
            return;
        }
        Runnable retry = () -> startAttempt(attemptIndex + 1);
        if (arcs == null) {
            context.monitor().fetchTopology(timeoutNanos, topology -> retry.run(), onFailure);
            return;
        }
        if (arcs.size() == 1 || !isRetained) {
            captureArcs(
                    arcs,
                    minVersion > 0 ? ArcTarget.LEADER : ArcTarget.ANY_OWNER,
                    0,
                    retry,
                    replies -> onSuccess.accept(toCapturedArcs(replies)));
            return;
        }
        long startNanos = context.dispatcher().getNanos();
        long commitPauseNanos = FIRST_PAUSE_NANOS << (attemptIndex / ATTEMPTS_PER_PAUSE_DURATION);
        captureArcs(
                arcs,
                ArcTarget.LEADER,
                commitPauseNanos,
                retry,
                held -> captureArcs(arcs, ArcTarget.LEADER, 0, retry, captured -> {
                    if (listValidationNumbers(held).equals(listValidationNumbers(captured))) {
                        onSuccess.accept(toCapturedArcs(captured));
                    } else if (mayDelegate && context.dispatcher().getNanos() - startNanos > 2 * MAX_ROUND_TRIP_NANOS) {
                        delegateCapture(retry);
                    } else {
                        retry.run();
                    }
                }));
    }

    /** A refusal counts as a conflict, because this client may reach a partition that the node cannot. */
    private void delegateCapture(Runnable retry) {
        context.dispatcher()
                .start(new IdempotentCall(
                        context,
                        ArcTarget.LEADER,
                        () -> context.table().getStripe(interval.start(), 0),
                        arc -> new BackupRequest.CaptureInterval(arc.id(), interval, appliesIntents),
                        timeoutNanos,
                        reply -> {
                            if (reply.response() instanceof Response.CaptureResult result) {
                                onSuccess.accept(result.snapshots().stream()
                                        .map(CapturedArc::fromSnapshot)
                                        .toList());
                            } else {
                                retry.run();
                            }
                        }));
    }

    private void captureArcs(
            List<Arc> arcs,
            ArcTarget target,
            long commitPauseNanos,
            Runnable onSplit,
            Consumer<List<ArcReply>> onCaptured) {
        Map<Long, ArcReply> replies = new TreeMap<>();
        for (Arc arc : arcs) {
            BackupRequest request = minVersion > 0
                    ? new BackupRequest.AdvanceArcVersion(arc.id(), arc.extent(), minVersion)
                    : new CaptureArc(
                            arc.id(),
                            arc.extent(),
                            getSnapshotId(arc),
                            commitPauseNanos,
                            isRetained && commitPauseNanos == 0,
                            appliesIntents);
            callArc(arc, request, target, reply -> {
                replies.put(arc.id(), reply);
                if (replies.size() == arcs.size()) {
                    finishPhase(List.copyOf(replies.values()), onSplit, onCaptured);
                }
            });
        }
    }

    private void callArc(Arc expected, BackupRequest request, ArcTarget target, Consumer<ArcReply> callback) {
        Extent extent = expected.extent();
        Stripe stripe = extent.stripe();
        Position start = Position.max(interval.start(), extent.interval().start());
        context.dispatcher()
                .start(new IdempotentCall(
                        context,
                        target,
                        () -> context.table().getStripe(start, stripe == null ? 0 : stripe.index()),
                        arc -> arc.id() == expected.id() && arc.extent().equals(extent) ? request : null,
                        timeoutNanos,
                        callback));
    }

    private void finishPhase(List<ArcReply> replies, Runnable onSplit, Consumer<List<ArcReply>> onCaptured) {
        for (ArcReply reply : replies) {
            if (!(reply.response() instanceof Response.PartitionResult)) {
                ArcstoreException failure = Router.createFailure(reply.response());
                if (failure.getCode() == ErrorCode.STALE_EPOCH) {
                    onSplit.run();
                } else {
                    onFailure.accept(failure);
                }
                return;
            }
        }
        onCaptured.accept(replies);
    }

    /** A node reuses its snapshot for the same id and version. A split changes the extent but not the version, so it changes the id. */
    private long getSnapshotId(Arc arc) {
        return snapshotId + (arc.splitEpoch() << Integer.SIZE);
    }

    private List<CapturedArc> toCapturedArcs(List<ArcReply> replies) {
        Map<Long, VisibleIntent> visibleById = new HashMap<>();
        for (ArcReply reply : replies) {
            getIntents(reply).visibleIntents().forEach(intent -> visibleById.put(intent.intentId(), intent));
        }
        return replies.stream().map(reply -> toCapturedArc(reply, visibleById)).toList();
    }

    private CapturedArc toCapturedArc(ArcReply reply, Map<Long, VisibleIntent> visibleById) {
        Response.PartitionResult result = (Response.PartitionResult) reply.response();
        CapturedIntents intents = getIntents(reply);
        return new CapturedArc(
                reply.arc(),
                getSnapshotId(reply.arc()),
                result.lastVersion(),
                result.nodes().get(0),
                intents.secondaryIds().stream()
                        .map(visibleById::get)
                        .filter(Objects::nonNull)
                        .toList(),
                intents.hasWriteIntent());
    }

    private static List<Long> listValidationNumbers(List<ArcReply> replies) {
        return replies.stream()
                .map(reply -> getIntents(reply).validationNumber())
                .toList();
    }

    /** A node of release 0.3.1 reports none, and neither does an advance of the version. */
    private static CapturedIntents getIntents(ArcReply reply) {
        Response.PartitionResult result = (Response.PartitionResult) reply.response();
        return Objects.requireNonNullElse(
                result.capturedIntents(), new CapturedIntents(result.lastVersion(), false, List.of(), List.of()));
    }
}
