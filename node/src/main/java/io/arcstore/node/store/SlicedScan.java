package io.arcstore.node.store;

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
 * Runs scans that pass many keys, in slices of one snapshot. Each slice goes to the end of the store's low-priority queue,
 * so long scans share that thread with each other and with migrations, and hold no thread that pages need.
 */
public final class SlicedScan {
    private final StoreSnapshot snapshot;
    private final int keyPrefix;
    private final int sliceStepCount;
    private final int concurrency;
    private final BooleanSupplier isAbandoned;
    private final Consumer<Optional<ScanOutcome>> callback;
    private final List<ScanResult> results = new ArrayList<>();

    /** What the earlier slices have selected for the scan that is under way. */
    private List<StoredDocument> selectedDocuments = new ArrayList<>();

    private int selectedCount;
    private long byteCount;

    /**
     * Takes ownership of {@code snapshot}. {@code callback} gets nothing after damage, and {@link ScanOutcome.Suspended} if
     * {@code isAbandoned} held after a slice. A count runs {@code concurrency} slices at once, which count as one.
     */
    public SlicedScan(
            StoreSnapshot snapshot,
            int keyPrefix,
            int sliceStepCount,
            int concurrency,
            BooleanSupplier isAbandoned,
            Consumer<Optional<ScanOutcome>> callback) {
        this.snapshot = snapshot;
        this.keyPrefix = keyPrefix;
        this.sliceStepCount = sliceStepCount;
        this.concurrency = concurrency;
        this.isAbandoned = isAbandoned;
        this.callback = callback;
    }

    /**
     * Runs at most {@code sliceCount} slices. The unfinished scans share the last one, and each that uses up its share ends with a
     * {@link ScanResult.Suspension}.
     */
    public void runScans(List<Scan> scans, ScanLimit limit, int sliceCount) {
        ScanLimit remaining = subtractBytes(limit, byteCount);
        snapshot.read(
                DamagedDataException.catchIn(view -> sliceCount <= 1
                        ? runLastSlice(view, scans, remaining)
                        : ScanExecutor.runLongSlice(view, keyPrefix, scans, remaining, sliceStepCount)),
                outcome -> {
                    if (outcome.orElse(null) instanceof ScanOutcome.Suspended slice && !isAbandoned.getAsBoolean()) {
                        addResults(slice.results(), scans);
                        addPart(slice.partialResult());
                        byteCount += slice.byteCount();
                        continueScans(slice.remainingScans(), limit, sliceCount - 1);
                    } else {
                        snapshot.close();
                        callback.accept(outcome.map(last -> includeEarlierSlices(last, scans)));
                    }
                });
    }

    private void continueScans(List<Scan> scans, ScanLimit limit, int sliceCount) {
        if (concurrency == 1 || sliceCount <= 1 || !ParallelCount.supportsScan(scans.getFirst())) {
            runScans(scans, limit, sliceCount);
            return;
        }
        Consumer<Optional<ParallelCount.Result>> onCounted = outcome -> {
            if (outcome.isEmpty()) {
                snapshot.close();
                callback.accept(Optional.empty());
                return;
            }
            selectedCount += outcome.get().count();
            List<Scan> remainingScans = new ArrayList<>(scans);
            remainingScans.set(0, outcome.get().remainingScan());
            runScans(remainingScans, limit, outcome.get().remainingSliceCount() / concurrency);
        };
        new ParallelCount(snapshot, keyPrefix, scans.getFirst(), sliceStepCount, concurrency, isAbandoned, onCounted)
                .start((sliceCount - 1) * concurrency);
    }

    private ScanOutcome runLastSlice(StoreView view, List<Scan> scans, ScanLimit limit) {
        List<ScanResult> lastResults = new ArrayList<>();
        long lastByteCount = 0;
        for (Scan scan : scans) {
            ScanOutcome outcome = ScanExecutor.runLongSlice(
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
        ScanResult.Suspension suspension = remainder.interval().isEmpty() ? null : suspendAtStart(remainder);
        ScanResult part = suspended.partialResult();
        return new ScanResult(part.documents(), suspension != null, suspension, part.count());
    }

    private static ScanResult.Suspension suspendAtStart(Scan scan) {
        return new ScanResult.Suspension(
                scan.isDescending() ? scan.interval().end() : scan.interval().start());
    }

    private ScanOutcome includeEarlierSlices(ScanOutcome last, List<Scan> scans) {
        return switch (last) {
            case ScanOutcome.Results(List<ScanResult> lastResults) -> {
                addResults(lastResults, scans);
                yield new ScanOutcome.Results(results);
            }
            case ScanOutcome.TooLarge(long minBytes) -> new ScanOutcome.TooLarge(byteCount + minBytes);
            case ScanOutcome.Suspended suspended -> suspended;
        };
    }

    /** {@code sliceResults} are those of the first of {@code scans}. */
    private void addResults(List<ScanResult> sliceResults, List<Scan> scans) {
        for (int index = 0; index < sliceResults.size(); index++) {
            ScanResult result = sliceResults.get(index);
            // Earlier slices have reached the limit of a count, so this one has no last position to report.
            boolean endsAtStart = selectedCount > 0 && result.hasMore() && result.suspension() == null;
            addPart(result);
            results.add(new ScanResult(
                    selectedDocuments,
                    result.hasMore(),
                    endsAtStart ? suspendAtStart(scans.get(index)) : result.suspension(),
                    selectedCount));
            selectedDocuments = new ArrayList<>();
            selectedCount = 0;
        }
    }

    private void addPart(ScanResult part) {
        selectedDocuments.addAll(part.documents());
        selectedCount += part.count();
    }
}
