package io.arcstore.node.store;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the scans of one read against a view of the store, and notes what the cache may take of it. */
public final class ScanExecutor {
    private final StoreView view;
    private final int keyPrefix;
    private final @Nullable List<KnownInterval> knownIntervals;
    private final ScanBudget budget;
    private long knownBytes;

    /** The rest of the scan that has used up the steps. */
    private @Nullable Scan suspendedScan;

    /** An interval with all of its documents, in ascending order. */
    record KnownInterval(Interval interval, List<StoredDocument> documents) {}

    /** If {@code knownIntervals} is given, the executor adds to it each interval that it has seen completely, or none if the cache would not take them. */
    private ScanExecutor(
            StoreView view, int keyPrefix, ScanBudget budget, @Nullable List<KnownInterval> knownIntervals) {
        this.view = view;
        this.keyPrefix = keyPrefix;
        this.budget = budget;
        this.knownIntervals = knownIntervals;
    }

    /** Runs {@code scans}. They stop at the first document that starts after {@code maxBytes} in total. */
    public static List<ScanResult> runScans(StoreView view, int keyPrefix, List<Scan> scans, long maxBytes) {
        return new ScanExecutor(view, keyPrefix, new ScanBudget(maxBytes, Long.MAX_VALUE / 2, true), null).run(scans);
    }

    /** Runs {@code scans}, and reads at most one document beyond what {@code limit} allows. */
    public static ScanOutcome runScans(StoreView view, int keyPrefix, List<Scan> scans, ScanLimit limit) {
        return runLongSlice(view, keyPrefix, scans, limit, Integer.MAX_VALUE);
    }

    /** Like {@link #runScans}, but suspends the scans once they need more than {@code stepCount} steps of a {@link ScanBudget}. */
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
        return new ScanExecutor(view, keyPrefix, createBudget(limit, stepCount, false), knownIntervals)
                .run(scans, limit);
    }

    /** Like {@link #runSlice}, but always advances, however many steps the first document takes. */
    static ScanOutcome runLongSlice(StoreView view, int keyPrefix, List<Scan> scans, ScanLimit limit, int stepCount) {
        return new ScanExecutor(view, keyPrefix, createBudget(limit, stepCount, true), null).run(scans, limit);
    }

    private static ScanBudget createBudget(ScanLimit limit, int stepCount, boolean isLongScan) {
        return new ScanBudget(Math.min(limit.stopBytes(), limit.maxBytes() + 1), stepCount, isLongScan);
    }

    private ScanOutcome run(List<Scan> scans, ScanLimit limit) {
        List<ScanResult> results = run(scans);
        long byteCount = budget.getSpentBytes();
        if (byteCount > limit.maxBytes()) {
            return new ScanOutcome.TooLarge(byteCount);
        }
        if (suspendedScan == null) {
            return new ScanOutcome.Results(results);
        }
        List<Scan> remainingScans = new ArrayList<>(scans.subList(results.size(), scans.size()));
        remainingScans.addFirst(suspendedScan);
        ScanResult partialResult = results.removeLast();
        return new ScanOutcome.Suspended(results, partialResult, remainingScans, byteCount);
    }

    private List<ScanResult> run(List<Scan> scans) {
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
        try (StoreSource source = new StoreSource(view, keyPrefix, scan, scan.limit() > 0 && budget.hasBytes())) {
            DocumentSelector selector = new DocumentSelector(scan, source, budget);
            ScanResult result = selector.selectDocuments();
            suspendedScan = selector.findRemainingScan();
            if (knownIntervals != null && selector.isContiguous() && knownBytes <= CachedRoot.MAX_ROOT_BYTES) {
                addKnownInterval(
                        knownIntervals,
                        createKnownInterval(scan, result.documents(), result.hasMore() ? source.getDocument() : null));
            }
            return result;
        }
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
}
