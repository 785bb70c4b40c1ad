package io.arcstore.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Coordinate;
import io.arcstore.model.CoordinatePattern;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Stripe;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.Selection;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a {@link ScanQuery}, in as many {@link IntervalStep}s as its limits allow. The cursor is a position below which
 * every match has been yielded. So a scan yields each document that matches throughout exactly once, also across splits and moves.
 */
final class ScanPager {
    private static final int MAX_SEGMENT_COUNT = 1 << 16;

    /** A page takes no further step once it has this size. */
    private static final int STOP_BYTES = 2 << 20;

    /** The work of a page, in arcs. A step that reaches the work limit of its node counts as {@link #WORK_PER_SUSPENSION}. */
    private static final int MAX_WORK = 64;

    private static final int WORK_PER_SUSPENSION = 8;

    private final RouterContext context;
    private final Selection selection;
    private final int limit;
    private final PartialResultBudget.Account account;
    private final Position cursorScope;

    /** The segments of the pattern before its first wildcard. The matches share them, under any hash. */
    private final @Nullable Position literalPrefix;

    private final Consumer<ScanPage> onSuccess;
    private final Consumer<ArcstoreException> onFailure;
    private final List<Document> documents = new ArrayList<>();
    private Interval remaining;
    private long deadlineNanos;
    private int work;

    /** Throws INVALID_REQUEST if {@code query} is invalid. */
    ScanPager(
            RouterContext context,
            PartialResultBudget budget,
            ScanQuery query,
            Consumer<ScanPage> onSuccess,
            Consumer<ArcstoreException> onFailure) {
        requireRange("limit", query.limit(), 1, Integer.MAX_VALUE);
        requireRange("segment_count", query.segmentCount(), 1, MAX_SEGMENT_COUNT);
        requireRange("segment", query.segment(), 0, query.segmentCount() - 1);
        this.context = context;
        // Even a scan of everything has a pattern, by which nodes bound its work.
        this.selection = query.selection().withPattern(query.getPattern());
        if (selection.output() != Selection.Output.DOCUMENTS) {
            throw new ArcstoreException(ErrorCode.INVALID_REQUEST, "a scan cannot count; count with a subring");
        }
        selection.validate(selection.countBytes());
        this.limit = query.limit();
        this.account = budget.openAccount();
        this.cursorScope = createCursorScope(query);
        this.onSuccess = onSuccess;
        this.onFailure = onFailure;
        Coordinate prefix = CoordinatePattern.parse(query.getPattern()).findLiteralPrefix();
        RootDepths rootDepths = context.table().getTopology().getSettings().rootDepths();
        this.literalPrefix = prefix == null ? null : PositionCodec.encode(prefix, rootDepths);
        Interval whole = new Interval(
                        getSegmentStart(query.segment(), query.segmentCount()),
                        getSegmentStart(query.segment() + 1, query.segmentCount()))
                .intersect(findPatternInterval(prefix, rootDepths));
        String cursor = query.cursor();
        Position start = cursor == null
                ? whole.start()
                : new Position(CursorCodec.decode(CursorCodec.Kind.SCAN, cursorScope, cursor, Position.HASH_BYTES));
        this.remaining = whole.intersect(new Interval(start, whole.end()));
    }

    void start(long timeoutNanos) {
        deadlineNanos = context.dispatcher().getNanos() + timeoutNanos;
        takeStep();
    }

    private void takeStep() {
        if (remaining.isEmpty()
                || documents.size() == limit
                || account.getBytes() >= STOP_BYTES
                || account.isExceeded()
                || work >= MAX_WORK) {
            completePage();
            return;
        }
        new IntervalStep(
                        context,
                        remaining,
                        this::createScan,
                        STOP_BYTES,
                        () -> Math.max(0, deadlineNanos - context.dispatcher().getNanos()),
                        this::addResult,
                        this::onStepFailed)
                .start();
    }

    private Scan createScan(Arc arc) {
        Stripe stripe = arc.extent().stripe();
        int share = 1 + (limit - documents.size() - 1) / (stripe == null ? 1 : stripe.count());
        return Scan.ofInterval(remaining).withLimit(share).withSelection(selection);
    }

    private void addResult(IntervalStep.Result result) {
        Position bound = result.bound();
        for (StoredDocument document : result.documents()) {
            if (documents.size() == limit) {
                bound = document.position();
                break;
            }
            documents.add(new Document(document));
            account.addBytes(ScanLimit.getReplyBytes(document));
        }
        remaining = new Interval(skipToLiteralPrefix(bound), remaining.end());
        work += result.hasReachedWorkLimit() ? WORK_PER_SUSPENSION : 1;
        takeStep();
    }

    /**
     * Returns the first boundary from {@code bound} on that lies under the literal prefix or is only a hash. The end of an arc can be a
     * coordinate that the token of the caller may not read, and the cursor must not reveal it.
     */
    private Position skipToLiteralPrefix(Position bound) {
        if (literalPrefix == null) {
            return bound;
        }
        Position prefix = literalPrefix.withRootHash(bound.getRootHash());
        return bound.isBefore(prefix.getSubtreeEnd())
                ? Position.max(bound, prefix)
                : Interval.ofRootHash(bound).end();
    }

    /** The progress of earlier steps is kept, and the next page meets the failure if it lasts. */
    private void onStepFailed(ArcstoreException failure) {
        if (work == 0) {
            onFailure.accept(failure);
        } else {
            completePage();
        }
    }

    private void completePage() {
        account.releaseBytes();
        onSuccess.accept(new ScanPage(
                documents,
                remaining.isEmpty()
                        ? null
                        : CursorCodec.encode(
                                CursorCodec.Kind.SCAN,
                                cursorScope,
                                remaining.start().bytes())));
    }

    private static Position getSegmentStart(int segment, int segmentCount) {
        return segment == segmentCount
                ? Position.MAX
                : Position.fromHash(segment * Long.divideUnsigned(-1, segmentCount));
    }

    /** A pattern that names its root needs only the arcs of one subtree. */
    private static Interval findPatternInterval(@Nullable Coordinate prefix, RootDepths rootDepths) {
        return prefix == null || rootDepths.isAboveRoot(prefix)
                ? Interval.ALL
                : Interval.ofSubtree(PositionCodec.encode(prefix, rootDepths));
    }

    private static Position createCursorScope(ScanQuery query) {
        byte[] pattern = query.getPattern().getBytes(UTF_8);
        return new Position(ByteBuffer.allocate(2 * Integer.BYTES + pattern.length)
                .putInt(query.segment())
                .putInt(query.segmentCount())
                .put(pattern)
                .array());
    }

    private static void requireRange(String name, int value, int min, int max) {
        if (value < min || value > max) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST, name + " is " + value + "; expected " + min + " to " + max);
        }
    }
}
