package io.arcstore.routing;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.protocol.Scan;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of an export, which is one {@link IntervalStep}. The cursor is a position below which every document has been
 * yielded, so it does not depend on the arcs.
 */
final class ExportStep {
    static final int MAX_DOCUMENTS_PER_SCAN = 1000;

    private final RouterContext context;
    private final Position scope;
    private final boolean isFiltered;
    private final Interval remaining;
    private final long timeoutNanos;
    private final Consumer<ExportPage> onSuccess;
    private final Consumer<ArcstoreException> onFailure;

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
        this.timeoutNanos = timeoutNanos;
        this.onSuccess = onSuccess;
        this.onFailure = onFailure;
    }

    void start() {
        if (remaining.isEmpty()) {
            onSuccess.accept(new ExportPage(List.of(), null));
        } else {
            Scan scan = Scan.ofInterval(remaining).withLimit(MAX_DOCUMENTS_PER_SCAN);
            new IntervalStep(
                            context,
                            remaining,
                            arc -> scan,
                            Long.MAX_VALUE,
                            () -> timeoutNanos,
                            this::completePage,
                            onFailure)
                    .start();
        }
    }

    private void completePage(IntervalStep.Result result) {
        Position bound = result.bound();
        List<Document> page = result.documents().stream()
                .filter(document -> isSelected(document.position()))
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
