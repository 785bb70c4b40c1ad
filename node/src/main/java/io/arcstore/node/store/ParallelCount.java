package io.arcstore.node.store;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.api.StoreSnapshot;
import io.arcstore.storage.api.StoreView;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs slices of one ascending count without a limit on several threads. A slice that does not finish its piece divides the rest in two.
 * The earliest pieces run first, so little work lies beyond the first unfinished one, where the result ends. See journal/selections.md.
 */
final class ParallelCount {
    private final StoreSnapshot snapshot;
    private final int keyPrefix;
    private final Scan scan;
    private final int sliceStepCount;
    private final int concurrency;
    private final BooleanSupplier isAbandoned;
    private final Consumer<Optional<Result>> callback;

    /** The ends of the unfinished pieces that no thread runs, by their starts. */
    private final NavigableMap<Position, Position> waitingPieces = new TreeMap<>();

    private final NavigableMap<Position, Integer> countsBySliceStart = new TreeMap<>();
    private int remainingSliceCount;
    private int runningCount;
    private boolean isDamaged;

    /** {@code count} documents precede {@code remainingScan}, whose interval may be empty. */
    record Result(int count, Scan remainingScan, int remainingSliceCount) {}

    private record Slice(int count, List<Interval> remainingPieces) {}

    /** {@code callback} runs once no slice does, and gets nothing after damage. */
    ParallelCount(
            StoreSnapshot snapshot,
            int keyPrefix,
            Scan scan,
            int sliceStepCount,
            int concurrency,
            BooleanSupplier isAbandoned,
            Consumer<Optional<Result>> callback) {
        this.snapshot = snapshot;
        this.keyPrefix = keyPrefix;
        this.scan = scan;
        this.sliceStepCount = sliceStepCount;
        this.concurrency = concurrency;
        this.isAbandoned = isAbandoned;
        this.callback = callback;
    }

    /** No work limit lets a count reach half of the largest limit. */
    static boolean supportsScan(Scan scan) {
        return scan.countsDocuments()
                && !scan.isDescending()
                && scan.limit() > Integer.MAX_VALUE / 2
                && !scan.interval().isEmpty();
    }

    /** Only the slices that use up their steps count toward {@code sliceCount}. The others are at most as many. */
    void start(int sliceCount) {
        remainingSliceCount = sliceCount;
        waitingPieces.put(scan.interval().start(), scan.interval().end());
        startSlices();
    }

    private void startSlices() {
        while (runningCount < concurrency
                && !waitingPieces.isEmpty()
                && remainingSliceCount > 0
                && !isDamaged
                && !isAbandoned.getAsBoolean()) {
            Map.Entry<Position, Position> entry = waitingPieces.pollFirstEntry();
            Interval piece = new Interval(entry.getKey(), entry.getValue());
            runningCount++;
            snapshot.readConcurrently(
                    DamagedDataException.catchIn(view -> runSlice(view, piece)), slice -> addSlice(piece, slice));
        }
        if (runningCount == 0) {
            callback.accept(isDamaged ? Optional.empty() : Optional.of(createResult()));
        }
    }

    private void addSlice(Interval piece, Optional<Slice> outcome) {
        runningCount--;
        isDamaged |= outcome.isEmpty();
        outcome.ifPresent(slice -> {
            countsBySliceStart.put(piece.start(), slice.count());
            slice.remainingPieces().forEach(rest -> waitingPieces.put(rest.start(), rest.end()));
            remainingSliceCount -= slice.remainingPieces().isEmpty() ? 0 : 1;
        });
        startSlices();
    }

    private Result createResult() {
        Position end = scan.interval().end();
        Position boundary = waitingPieces.isEmpty() ? end : waitingPieces.firstKey();
        int count = countsBySliceStart.headMap(boundary).values().stream()
                .mapToInt(Integer::intValue)
                .sum();
        return new Result(count, scan.withInterval(new Interval(boundary, end)), remainingSliceCount);
    }

    /** Runs on a worker thread. */
    private Slice runSlice(StoreView view, Interval piece) {
        ScanOutcome outcome = ScanExecutor.runLongSlice(
                view, keyPrefix, List.of(scan.withInterval(piece)), ScanLimit.FULL_REPLY, sliceStepCount);
        if (outcome instanceof ScanOutcome.Suspended suspended) {
            return new Slice(
                    suspended.partialResult().count(),
                    dividePiece(view, suspended.remainingScans().getFirst().interval()));
        }
        return new Slice(((ScanOutcome.Results) outcome).results().getFirst().count(), List.of());
    }

    /** Divides at the middle of the first byte in which the start and the last key differ, with a boundary that no document has. */
    private List<Interval> dividePiece(StoreView view, Interval piece) {
        Position last = piece.isEmpty() ? null : findLastPosition(view, piece);
        if (last == null) {
            return List.of();
        }
        byte[] start = piece.start().bytes();
        int offset = Arrays.mismatch(start, last.bytes());
        if (offset < Position.HASH_BYTES || offset == start.length) {
            return List.of(piece);
        }
        byte[] prefix = Arrays.copyOf(start, offset + 1);
        prefix[offset] = (byte) (((start[offset] & 0xFF) + (last.bytes()[offset] & 0xFF)) / 2);
        Position middle = new Position(prefix).getSubtreeEnd();
        return piece.start().isBefore(middle)
                ? List.of(new Interval(piece.start(), middle), new Interval(middle, piece.end()))
                : List.of(piece);
    }

    private @Nullable Position findLastPosition(StoreView view, Interval piece) {
        try (DocumentCursor cursor = view.openCursor(keyPrefix, piece, /* isDescending= */ true)) {
            return cursor.advance();
        }
    }
}
