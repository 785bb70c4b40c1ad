package io.arcstore.routing;

import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Stripe;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * One step of an export or a scan, which advance through the positions in order. It scans the arc at the start of an interval, or
 * each stripe there. Each result is complete up to some bound, because a node refuses the scan unless the descriptor is current.
 * The step yields the documents below the lowest bound, so the next one can start there, whatever the arcs are by then.
 */
final class IntervalStep {
    private final RouterContext context;
    private final Interval interval;
    private final Function<Arc, Scan> scanFactory;
    private final long stopBytes;
    private final LongSupplier timeoutNanos;
    private final Consumer<Result> onSuccess;
    private final Consumer<ArcstoreException> onFailure;
    private final List<StoredDocument> documents = new ArrayList<>();
    private Position bound;
    private boolean hasReachedWorkLimit;

    /** All selected documents from the start of the interval to {@code bound}, in order. */
    record Result(List<StoredDocument> documents, Position bound, boolean hasReachedWorkLimit) {}

    /** {@code scanFactory} returns the ascending scan of the non-empty {@code interval} for an arc. {@code timeoutNanos} is that of each request. The result ends with the document that reaches {@code stopBytes}. */
    IntervalStep(
            RouterContext context,
            Interval interval,
            Function<Arc, Scan> scanFactory,
            long stopBytes,
            LongSupplier timeoutNanos,
            Consumer<Result> onSuccess,
            Consumer<ArcstoreException> onFailure) {
        this.context = context;
        this.interval = interval;
        this.scanFactory = scanFactory;
        this.stopBytes = stopBytes;
        this.timeoutNanos = timeoutNanos;
        this.onSuccess = onSuccess;
        this.onFailure = onFailure;
        this.bound = interval.end();
    }

    void start() {
        scanStripe(0);
    }

    private void scanStripe(int index) {
        context.dispatcher()
                .start(new IdempotentCall(
                        context,
                        ArcTarget.ANY_OWNER,
                        () -> context.table().getStripe(interval.start(), index),
                        arc -> new Request.Read(
                                arc.id(), arc.getEpoch(), null, List.of(clipScan(scanFactory.apply(arc)))),
                        timeoutNanos.getAsLong(),
                        reply -> onReply(index, reply)));
    }

    /** What a later stripe has beyond the bound would be discarded. */
    private Scan clipScan(Scan scan) {
        return scan.withInterval(new Interval(interval.start(), bound));
    }

    private void onReply(int index, ArcReply reply) {
        if (!(reply.response() instanceof Response.ReadResult result)) {
            onFailure.accept(Router.createFailure(reply.response()));
            return;
        }
        ScanResult scanned = result.results().get(0);
        documents.addAll(scanned.documents());
        bound = Position.min(bound, reply.arc().extent().interval().end());
        if (scanned.suspension() != null) {
            hasReachedWorkLimit = true;
            bound = Position.min(bound, scanned.suspension().boundary());
        } else if (scanned.hasMore()) {
            // The only scan of a reply always has room for one document.
            bound = Position.min(
                    bound, documents.get(documents.size() - 1).position().getSuccessor());
        }
        trimDocuments();
        Stripe stripe = reply.arc().extent().stripe();
        if (stripe != null && index + 1 < stripe.count()) {
            scanStripe(index + 1);
            return;
        }
        onSuccess.accept(new Result(documents, bound, hasReachedWorkLimit));
    }

    /** Sorts the documents, and discards those beyond the bound, which it lowers to fit {@link #stopBytes}. */
    private void trimDocuments() {
        documents.sort(Comparator.comparing(StoredDocument::position));
        long byteCount = 0;
        for (StoredDocument document : documents) {
            if (byteCount >= stopBytes) {
                bound = Position.min(bound, document.position());
                break;
            }
            byteCount += ScanLimit.getReplyBytes(document);
        }
        documents.removeIf(document -> !document.position().isBefore(bound));
    }
}
