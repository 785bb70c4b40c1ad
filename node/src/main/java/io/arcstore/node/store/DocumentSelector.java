package io.arcstore.node.store;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanFilter;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs one scan over a {@link Source}. It is the only code that decides what a scan returns, from the store and from the cache. */
final class DocumentSelector {
    /** The cost of a seek in steps. A subtree is stepped over up to this size, and a larger one is left with a seek. */
    private static final int STEPS_PER_SEEK = 8;

    /** Each returned document pays for skipping its own subtree. The byte limit bounds their number. */
    private static final int STEPS_PER_RETURNED_DOCUMENT = 2 * STEPS_PER_SEEK;

    /** Parsing this much JSON counts as one more key. */
    private static final int JSON_BYTES_PER_STEP = 1024;

    private final Scan scan;
    private final Source source;
    private final ScanBudget budget;
    private @Nullable ScanFilter filter;
    private @Nullable Position skipBoundary;
    private int skippedCount;
    private int selectedCount;
    private @Nullable Position lastCountedPosition;
    private @Nullable Position suspensionBoundary;

    /** The documents in the interval of a scan, in its order. */
    interface Source {
        /** Moves to the next document, or returns false. It may pass over documents that are too deep for the scan. */
        boolean advance();

        /** Returns whether {@link #advance} stops only at documents within the depth of the scan. */
        boolean appliesDepth();

        Position getPosition();

        StoredDocument getDocument();

        /** Like {@link DocumentCursor#skipTo}, but only a hint. */
        void skipTo(Position boundary);

        /** Adds the current document to {@link #getRetainedDocuments}, in any representation, and returns its reply bytes. */
        long retainDocument();

        List<StoredDocument> getRetainedDocuments();
    }

    DocumentSelector(Scan scan, Source source, ScanBudget budget) {
        this.scan = scan;
        this.source = source;
        this.budget = budget;
    }

    /** Returns the result or, if {@link #findRemainingScan} then has one, its first part. */
    ScanResult selectDocuments() {
        boolean isPlain = scan.selection() == null;
        List<StoredDocument> filteredDocuments = isPlain ? List.of() : new ArrayList<>();
        boolean hasMore = false;
        while (!hasMore && source.advance()) {
            if (!(isPlain && source.appliesDepth()) && skipByPosition()) {
                hasMore = suspensionBoundary != null;
            } else {
                hasMore = !(isPlain ? offerPlainDocument() : offerFilteredDocument(filteredDocuments));
            }
        }
        return scan.countsDocuments()
                ? ScanResult.ofCount(scan, selectedCount, lastCountedPosition, hasMore)
                : new ScanResult(isPlain ? source.getRetainedDocuments() : filteredDocuments, hasMore);
    }

    /** Returns the rest of a scan that has used up its steps, or null. */
    @Nullable
    Scan findRemainingScan() {
        if (suspensionBoundary == null) {
            return null;
        }
        Interval interval = scan.interval();
        return scan.withLimit(scan.limit() - selectedCount)
                .withInterval(
                        scan.isDescending()
                                ? new Interval(interval.start(), suspensionBoundary)
                                : new Interval(suspensionBoundary, interval.end()));
    }

    /** Returns whether the result has every document of the source up to the one at which it has stopped, unchanged. */
    boolean isContiguous() {
        return scan.selection() == null && skipBoundary == null;
    }

    /** Returns whether the depth or the pattern rules the current document out. */
    private boolean skipByPosition() {
        Position boundary = getFilter().findSkipBoundary(source.getPosition());
        if (boundary == null) {
            return false;
        }
        skippedCount = boundary.equals(skipBoundary) ? skippedCount + 1 : 1;
        skipBoundary = boundary;
        budget.spendSteps(1);
        if (budget.hasExceededSteps()) {
            suspensionBoundary = boundary;
        } else if (skippedCount >= STEPS_PER_SEEK) {
            budget.spendSteps(STEPS_PER_SEEK);
            source.skipTo(boundary);
        }
        return true;
    }

    /** Returns whether the scan goes on. */
    private boolean offerPlainDocument() {
        if (!hasRoom()) {
            return false;
        }
        addToReply(source.retainDocument());
        return true;
    }

    /** Returns whether the scan goes on. */
    private boolean offerFilteredDocument(List<StoredDocument> documents) {
        Position position = source.getPosition();
        int passCount = getFilter().countPasses();
        StoredDocument document = passCount == 0 && scan.countsDocuments() ? null : source.getDocument();
        long stepCount =
                document == null ? 1 : 2 + (long) Math.max(1, passCount) * document.json().length / JSON_BYTES_PER_STEP;
        if (!budget.canAffordSteps(stepCount)) {
            suspensionBoundary = scan.isDescending() ? position.getSuccessor() : position;
            return false;
        }
        budget.spendSteps(stepCount);
        if (document == null || getFilter().matchesContent(document)) {
            if (!hasRoom()) {
                return false;
            } else if (document == null || scan.countsDocuments()) {
                selectedCount++;
                lastCountedPosition = position;
            } else {
                StoredDocument projected = getFilter().projectDocument(document);
                documents.add(projected);
                addToReply(ScanLimit.getReplyBytes(projected));
            }
        }
        if (budget.hasExceededSteps()) {
            suspensionBoundary = scan.getBoundaryAfter(position);
        }
        return suspensionBoundary == null;
    }

    private boolean hasRoom() {
        return selectedCount < scan.limit() && (budget.hasBytes() || scan.countsDocuments());
    }

    private void addToReply(long byteCount) {
        selectedCount++;
        budget.spendBytes(byteCount);
        budget.addSteps(scan.selection() == null ? STEPS_PER_RETURNED_DOCUMENT : 1);
    }

    private ScanFilter getFilter() {
        if (filter == null) {
            filter = scan.createFilter();
        }
        return filter;
    }
}
