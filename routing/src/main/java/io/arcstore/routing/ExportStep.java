package io.arcstore.routing;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Stripe;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of an export, which advances through the positions in order. The cursor is a position below which every
 * document has been yielded, so it does not depend on the arcs.
 *
 * <p>A step scans the arc at the cursor, or each stripe there. Each result is complete up to some bound, because a node
 * refuses the scan unless the descriptor is current. The page has the documents below the lowest bound.
 */
final class ExportStep {
    private static final int MAX_DOCUMENTS_PER_SCAN = 1000;

    private final RouterContext context;
    private final Position scope;
    private final boolean isFiltered;
    private final Interval remaining;
    private final long timeoutNanos;
    private final Consumer<ExportPage> onSuccess;
    private final Consumer<ArcstoreException> onFailure;
    private final List<StoredDocument> documents = new ArrayList<>();
    private Position bound;

    ExportStep(
            RouterContext context,
            @Nullable Coordinate coordinate,
            @Nullable String cursor,
            long timeoutNanos,
            Consumer<ExportPage> onSuccess,
            Consumer<ArcstoreException> onFailure) {
        RootDepths rootDepths = context.table().getTopology().getSettings().rootDepths();
        this.context = context;
        this.scope = coordinate == null ? Position.MIN : PositionCodec.encode(coordinate, rootDepths);
        this.isFiltered = coordinate != null && rootDepths.isAboveRoot(coordinate);
        Interval whole = coordinate == null || isFiltered ? Interval.ALL : Interval.ofSubtree(scope);
        Position start = cursor == null
                ? whole.start()
                : new Position(CursorCodec.decode(CursorCodec.Kind.EXPORT, scope, cursor, Position.HASH_BYTES));
        this.remaining = whole.intersect(new Interval(start, whole.end()));
        this.bound = whole.end();
        this.timeoutNanos = timeoutNanos;
        this.onSuccess = onSuccess;
        this.onFailure = onFailure;
    }

    void start() {
        if (remaining.isEmpty()) {
            completePage();
        } else {
            scanStripe(0);
        }
    }

    private void scanStripe(int index) {
        List<Scan> scans = List.of(new Scan(remaining, false, MAX_DOCUMENTS_PER_SCAN, Limits.MAX_COORDINATE_SEGMENTS));
        context.dispatcher()
                .start(new IdempotentCall(
                        context,
                        ArcTarget.ANY_OWNER,
                        () -> context.table().getStripe(remaining.start(), index),
                        arc -> new Request.Read(arc.id(), arc.getEpoch(), null, scans),
                        timeoutNanos,
                        reply -> onReply(index, reply)));
    }

    private void onReply(int index, ArcReply reply) {
        if (!(reply.response() instanceof Response.ReadResult result)) {
            onFailure.accept(Router.createFailure(reply.response()));
            return;
        }
        ScanResult scanned = result.results().get(0);
        documents.addAll(scanned.documents());
        bound = Position.min(bound, reply.arc().extent().interval().end());
        if (scanned.hasMore()) {
            // The only scan of a reply always has room for one document.
            bound = Position.min(
                    bound,
                    scanned.documents()
                            .get(scanned.documents().size() - 1)
                            .position()
                            .getSuccessor());
        }
        Stripe stripe = reply.arc().extent().stripe();
        if (stripe != null && index + 1 < stripe.count()) {
            scanStripe(index + 1);
        } else {
            completePage();
        }
    }

    private void completePage() {
        List<Document> page = documents.stream()
                .filter(document -> document.position().isBefore(bound) && isSelected(document.position()))
                .sorted(Comparator.comparing(StoredDocument::position))
                .map(Document::new)
                .toList();
        boolean hasMore = bound.isBefore(remaining.end());
        onSuccess.accept(new ExportPage(
                page, hasMore ? CursorCodec.encode(CursorCodec.Kind.EXPORT, scope, bound.bytes()) : null));
    }

    /** Above the root, the descendants share the encoded segments of the coordinate, but not its hash. */
    private boolean isSelected(Position position) {
        byte[] prefix = scope.bytes();
        int start = Position.HASH_BYTES;
        return !isFiltered
                || (position.bytes().length >= prefix.length
                        && Arrays.equals(position.bytes(), start, prefix.length, prefix, start, prefix.length));
    }
}
