package io.arcstore.node.store;

import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the scans of one read against a view. It serves both the store and the cache. */
public final class ScanExecutor {
    /** The cost of a seek in steps. A subtree is stepped over up to this size, and a larger one is left with a seek. */
    private static final int STEPS_PER_SEEK = 8;

    /** Each selected document pays for skipping its own subtree. The byte limit bounds their number. */
    private static final int STEPS_PER_SELECTED_DOCUMENT = 2 * STEPS_PER_SEEK;

    private final StoreView view;
    private final int keyPrefix;
    private final @Nullable List<KnownInterval> knownIntervals;
    private long remainingBytes;
    private long knownBytes;
    private long remainingSteps = Long.MAX_VALUE / 2;

    /** The rest of the scan that has used up the steps. */
    private @Nullable Scan suspendedScan;

    /** An interval with all of its documents, in ascending order. */
    record KnownInterval(Interval interval, List<StoredDocument> documents) {}

    /** If {@code knownIntervals} is given, the executor adds to it each interval that it has seen completely, or none if the cache would not take them. */
    ScanExecutor(StoreView view, int keyPrefix, long maxBytes, @Nullable List<KnownInterval> knownIntervals) {
        this.view = view;
        this.keyPrefix = keyPrefix;
        this.remainingBytes = maxBytes;
        this.knownIntervals = knownIntervals;
    }

    /** Runs {@code scans}. They stop at the first document that starts after {@code maxBytes} in total. */
    public static List<ScanResult> runScans(StoreView view, int keyPrefix, List<Scan> scans, long maxBytes) {
        return new ScanExecutor(view, keyPrefix, maxBytes, null).run(scans);
    }

    /** Runs {@code scans}, and reads at most one document beyond what {@code limit} allows. */
    public static ScanOutcome runScans(StoreView view, int keyPrefix, List<Scan> scans, ScanLimit limit) {
        return runSlice(view, keyPrefix, scans, limit, Integer.MAX_VALUE, null);
    }

    /** Like {@link #runScans}, but suspends the scans once skipping deep documents has cost {@code stepCount} steps of a cursor. */
    public static ScanOutcome runSlice(
            StoreView view, int keyPrefix, List<Scan> scans, ScanLimit limit, int stepCount) {
        return runSlice(view, keyPrefix, scans, limit, stepCount, null);
    }

    static ScanOutcome runSlice(
            StoreView view,
            int keyPrefix,
            List<Scan> scans,
            ScanLimit limit,
            int stepCount,
            @Nullable List<KnownInterval> knownIntervals) {
        long stopBytes = Math.min(limit.stopBytes(), limit.maxBytes() + 1);
        ScanExecutor executor = new ScanExecutor(view, keyPrefix, stopBytes, knownIntervals);
        executor.remainingSteps = stepCount;
        List<ScanResult> results = executor.run(scans);
        long byteCount = stopBytes - executor.remainingBytes;
        if (byteCount > limit.maxBytes()) {
            return new ScanOutcome.TooLarge(byteCount);
        }
        if (executor.suspendedScan == null) {
            return new ScanOutcome.Results(results);
        }
        List<Scan> remainingScans = new ArrayList<>(scans.subList(results.size(), scans.size()));
        remainingScans.addFirst(executor.suspendedScan);
        List<StoredDocument> selectedDocuments = results.removeLast().documents();
        return new ScanOutcome.Suspended(results, selectedDocuments, remainingScans, byteCount);
    }

    List<ScanResult> run(List<Scan> scans) {
        if (scans.size() > 1) {
            prefetchScans(scans);
        }
        List<ScanResult> results = new ArrayList<>(scans.size());
        for (Scan scan : scans) {
            results.add(scan.interval().isEmpty() ? new ScanResult(List.of(), false) : run(scan));
            if (suspendedScan != null) {
                break;
            }
        }
        return results;
    }

    private void prefetchScans(List<Scan> scans) {
        Position start = scans.getFirst().interval().start();
        Position end = start;
        for (Scan scan : scans) {
            start = Position.min(start, scan.interval().start());
            end = Position.max(end, scan.interval().end());
        }
        if (start.isBefore(end)) {
            view.prefetchInterval(keyPrefix, new Interval(start, end));
        }
    }

    private ScanResult run(Scan scan) {
        Interval interval = scan.interval();
        if (isSingleDocument(interval)
                && scan.limit() > 0
                && remainingBytes > 0
                && scan.maxSegmentCount() >= Limits.MAX_COORDINATE_SEGMENTS) {
            StoredDocument document = view.findDocument(keyPrefix, interval.start());
            List<StoredDocument> documents = document == null ? List.of() : List.of(countBytes(document));
            if (knownIntervals != null) {
                addKnownInterval(knownIntervals, new KnownInterval(interval, documents));
            }
            return new ScanResult(documents, false);
        }
        try (DocumentCursor cursor = view.openCursor(keyPrefix, interval, scan.isDescending())) {
            return iterate(scan, cursor);
        }
    }

    private ScanResult iterate(Scan scan, DocumentCursor cursor) {
        List<StoredDocument> documents = new ArrayList<>();
        Position skippedAncestor = null;
        int skippedCount = 0;
        Position position;
        while ((position = cursor.advance()) != null) {
            Position ancestor = PositionCodec.truncate(position, scan.maxSegmentCount());
            if (ancestor.bytes().length < position.bytes().length) {
                skippedCount = ancestor.equals(skippedAncestor) ? skippedCount + 1 : 1;
                skippedAncestor = ancestor;
                if (--remainingSteps < 0) {
                    suspendedScan = createRemainingScan(scan, ancestor, documents.size());
                    break;
                } else if (skippedCount >= STEPS_PER_SEEK) {
                    remainingSteps -= STEPS_PER_SEEK;
                    cursor.skipTo(getSkipBoundary(scan, ancestor));
                }
            } else if (documents.size() < scan.limit() && remainingBytes > 0) {
                documents.add(countBytes(cursor.getDocument()));
                remainingSteps += STEPS_PER_SELECTED_DOCUMENT;
            } else {
                break;
            }
        }
        if (knownIntervals != null && skippedAncestor == null && knownBytes <= CachedRoot.MAX_ROOT_BYTES) {
            addKnownInterval(
                    knownIntervals,
                    createKnownInterval(scan, documents, position == null ? null : cursor.getDocument()));
        }
        return new ScanResult(documents, position != null);
    }

    /** Returns where {@code scan} leaves the descendants of {@code ancestor}. */
    private static Position getSkipBoundary(Scan scan, Position ancestor) {
        return scan.isDescending() ? ancestor.getSuccessor() : ancestor.getSubtreeEnd();
    }

    private static Scan createRemainingScan(Scan scan, Position ancestor, int selectedCount) {
        Interval interval = scan.interval();
        Position boundary = getSkipBoundary(scan, ancestor);
        return new Scan(
                scan.isDescending() ? new Interval(interval.start(), boundary) : new Interval(boundary, interval.end()),
                scan.isDescending(),
                scan.limit() - selectedCount,
                scan.maxSegmentCount());
    }

    private void addKnownInterval(List<KnownInterval> intervals, KnownInterval known) {
        for (StoredDocument document : known.documents()) {
            knownBytes += document.getByteCount();
        }
        if (knownBytes <= CachedRoot.MAX_ROOT_BYTES) {
            intervals.add(known);
        } else {
            intervals.clear();
        }
    }

    /** The interval includes {@code next}, the document after the result, so that the cache can tell that there are more. */
    private static KnownInterval createKnownInterval(
            Scan scan, List<StoredDocument> documents, @Nullable StoredDocument next) {
        Interval interval = scan.interval();
        List<StoredDocument> known = new ArrayList<>(documents);
        if (next != null) {
            known.add(next);
            interval = scan.isDescending()
                    ? new Interval(next.position(), interval.end())
                    : new Interval(interval.start(), next.position().getSuccessor());
        }
        return new KnownInterval(interval, scan.isDescending() ? known.reversed() : known);
    }

    private StoredDocument countBytes(StoredDocument document) {
        remainingBytes -= ScanLimit.getReplyBytes(document);
        return document;
    }

    private static boolean isSingleDocument(Interval interval) {
        byte[] end = interval.end().bytes();
        return end.length == interval.start().bytes().length + 1
                && end[end.length - 1] == 0
                && interval.end().startsWith(interval.start());
    }
}
