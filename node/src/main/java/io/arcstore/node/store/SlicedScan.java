package io.arcstore.node.store;

import io.arcstore.model.Interval;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.StoreSnapshot;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs scans that skip many documents, in slices of one snapshot. Each slice goes to the end of the store's low-priority queue,
 * so long scans share that thread with each other and with migrations, and hold no thread that pages need.
 */
public final class SlicedScan {
    private final StoreSnapshot snapshot;
    private final int keyPrefix;
    private final int sliceStepCount;
    private final BooleanSupplier isAbandoned;
    private final BooleanSupplier isSkipTimeoutExpired;
    private final Consumer<Optional<ScanOutcome>> callback;
    private final List<ScanResult> results = new ArrayList<>();

    /** What the earlier slices have selected for the scan that is under way. */
    private List<StoredDocument> selectedDocuments = new ArrayList<>();

    private long byteCount;

    /**
     * Takes ownership of {@code snapshot}. {@code callback} gets nothing after damage, and {@link ScanOutcome.Suspended} if
     * {@code isAbandoned} held after a slice. Once {@code isSkipTimeoutExpired} holds, the unfinished scans share one last slice,
     * and each that uses up its share ends with a {@link ScanResult.Suspension}.
     */
    public SlicedScan(
            StoreSnapshot snapshot,
            int keyPrefix,
            int sliceStepCount,
            BooleanSupplier isAbandoned,
            BooleanSupplier isSkipTimeoutExpired,
            Consumer<Optional<ScanOutcome>> callback) {
        this.snapshot = snapshot;
        this.keyPrefix = keyPrefix;
        this.sliceStepCount = sliceStepCount;
        this.isAbandoned = isAbandoned;
        this.isSkipTimeoutExpired = isSkipTimeoutExpired;
        this.callback = callback;
    }

    public void runScans(List<Scan> scans, ScanLimit limit) {
        runSlice(scans, limit, false);
    }

    private void runSlice(List<Scan> scans, ScanLimit limit, boolean isLast) {
        ScanLimit remaining = subtractBytes(limit, byteCount);
        snapshot.read(
                DamagedDataException.catchIn(view -> isLast
                        ? runLastSlice(view, scans, remaining)
                        : ScanExecutor.runSlice(view, keyPrefix, scans, remaining, sliceStepCount)),
                outcome -> {
                    if (outcome.orElse(null) instanceof ScanOutcome.Suspended slice && !isAbandoned.getAsBoolean()) {
                        addResults(slice.results());
                        selectedDocuments.addAll(slice.selectedDocuments());
                        byteCount += slice.byteCount();
                        runSlice(slice.remainingScans(), limit, isSkipTimeoutExpired.getAsBoolean());
                    } else {
                        snapshot.close();
                        callback.accept(outcome.map(this::includeEarlierSlices));
                    }
                });
    }

    private ScanOutcome runLastSlice(StoreView view, List<Scan> scans, ScanLimit limit) {
        List<ScanResult> lastResults = new ArrayList<>();
        long lastByteCount = 0;
        for (Scan scan : scans) {
            ScanOutcome outcome = ScanExecutor.runSlice(
                    view, keyPrefix, List.of(scan), subtractBytes(limit, lastByteCount), sliceStepCount / scans.size());
            lastByteCount += outcome.byteCount();
            switch (outcome) {
                case ScanOutcome.Results(List<ScanResult> scanResults) -> lastResults.addAll(scanResults);
                case ScanOutcome.Suspended suspended -> lastResults.add(createSuspendedResult(suspended));
                case ScanOutcome.TooLarge _ -> {
                    return new ScanOutcome.TooLarge(lastByteCount);
                }
            }
        }
        return new ScanOutcome.Results(lastResults);
    }

    private static ScanLimit subtractBytes(ScanLimit limit, long byteCount) {
        return new ScanLimit(limit.stopBytes() - byteCount, limit.maxBytes() - byteCount);
    }

    private static ScanResult createSuspendedResult(ScanOutcome.Suspended suspended) {
        Scan remainder = suspended.remainingScans().getFirst();
        Interval interval = remainder.interval();
        ScanResult.Suspension suspension = interval.isEmpty()
                ? null
                : new ScanResult.Suspension(remainder.isDescending() ? interval.end() : interval.start());
        return new ScanResult(suspended.selectedDocuments(), suspension != null, suspension);
    }

    private ScanOutcome includeEarlierSlices(ScanOutcome last) {
        return switch (last) {
            case ScanOutcome.Results(List<ScanResult> lastResults) -> {
                addResults(lastResults);
                yield new ScanOutcome.Results(results);
            }
            case ScanOutcome.TooLarge(long minBytes) -> new ScanOutcome.TooLarge(byteCount + minBytes);
            case ScanOutcome.Suspended suspended -> suspended;
        };
    }

    private void addResults(List<ScanResult> sliceResults) {
        for (ScanResult result : sliceResults) {
            selectedDocuments.addAll(result.documents());
            results.add(new ScanResult(selectedDocuments, result.hasMore(), result.suspension()));
            selectedDocuments = new ArrayList<>();
        }
    }
}
