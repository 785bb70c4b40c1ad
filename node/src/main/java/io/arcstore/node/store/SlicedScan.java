package io.arcstore.node.store;

import io.arcstore.model.Interval;
import io.arcstore.model.StoredDocument;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.StoreSnapshot;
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
     * {@code isAbandoned} held after a slice. Once {@code isSkipTimeoutExpired} holds, a scan that uses a whole slice ends with a {@link ScanResult.Suspension}.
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
        ScanLimit remaining = new ScanLimit(limit.stopBytes() - byteCount, limit.maxBytes() - byteCount);
        snapshot.read(
                DamagedDataException.catchIn(
                        view -> ScanExecutor.runSlice(view, keyPrefix, scans, remaining, sliceStepCount)),
                outcome -> {
                    if (outcome.orElse(null) instanceof ScanOutcome.Suspended slice && !isAbandoned.getAsBoolean()) {
                        addResults(slice.results());
                        selectedDocuments.addAll(slice.selectedDocuments());
                        byteCount += slice.byteCount();
                        List<Scan> remainingScans = slice.remainingScans();
                        if (slice.results().isEmpty() && isSkipTimeoutExpired.getAsBoolean()) {
                            suspendScan(remainingScans.getFirst());
                            remainingScans = remainingScans.subList(1, remainingScans.size());
                        }
                        runScans(remainingScans, limit);
                    } else {
                        snapshot.close();
                        callback.accept(outcome.map(this::includeEarlierSlices));
                    }
                });
    }

    private void suspendScan(Scan remainder) {
        Interval interval = remainder.interval();
        ScanResult.Suspension suspension = interval.isEmpty()
                ? null
                : new ScanResult.Suspension(remainder.isDescending() ? interval.end() : interval.start());
        results.add(new ScanResult(selectedDocuments, suspension != null, suspension));
        selectedDocuments = new ArrayList<>();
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
            results.add(new ScanResult(selectedDocuments, result.hasMore()));
            selectedDocuments = new ArrayList<>();
        }
    }
}
