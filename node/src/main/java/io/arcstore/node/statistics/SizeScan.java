package io.arcstore.node.statistics;

import io.arcstore.controller.split.PositionSamples;
import io.arcstore.controller.split.SizeLimit;
import io.arcstore.model.Arc;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.RootDepths;
import io.arcstore.model.Usage;
import io.arcstore.protocol.StatisticsResponse;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Scans one arc in chunks, to find its largest root and to sample its positions at equal distances in size. */
final class SizeScan {
    private static final long CHUNK_BYTES = 8 << 20;
    private static final int SAMPLE_SIZE = 256;

    private final Arc arc;
    private final RootDepths rootDepths;
    private List<Position> sample = new ArrayList<>();
    private long sampleIntervalBytes;
    private long bytesUntilSample;
    private Position nextStart;
    private Usage arcUsage = Usage.ZERO;

    /** The first document of the root that the scan is in. */
    private @Nullable Position current;

    private Usage currentUsage = Usage.ZERO;
    private @Nullable Position largest;
    private Usage largestUsage = Usage.ZERO;

    SizeScan(Arc arc, Usage estimate, RootDepths rootDepths) {
        this.arc = arc;
        this.rootDepths = rootDepths;
        this.sampleIntervalBytes = Math.max(1, SizeLimit.getPaddedBytes(estimate) / SAMPLE_SIZE);
        this.nextStart = arc.extent().interval().start();
    }

    /** Returns whether the scan has reached the end of the arc. */
    boolean scanChunk(StoreView view) {
        Interval remaining = new Interval(nextStart, arc.extent().interval().end());
        try (DocumentCursor cursor = view.openCursor(arc.extent().getKeyPrefix(), remaining, false)) {
            long scannedBytes = 0;
            for (Position position = cursor.advance(); position != null; position = cursor.advance()) {
                if (scannedBytes >= CHUNK_BYTES) {
                    nextStart = position;
                    return false;
                }
                Usage usage = new Usage(1, cursor.getEncodedDocument().getByteCount());
                countDocument(position, usage);
                samplePosition(position, SizeLimit.getPaddedBytes(usage));
                scannedBytes += SizeLimit.getPaddedBytes(usage);
            }
        }
        return true;
    }

    StatisticsResponse.SizeStatistics createStatistics() {
        Position root = largest == null ? null : PositionSamples.getRoot(largest, rootDepths);
        return new StatisticsResponse.SizeStatistics(
                arc,
                arcUsage,
                root,
                largestUsage,
                root == null ? List.of() : PositionSamples.filterSubtree(sample, root));
    }

    private void countDocument(Position position, Usage usage) {
        if (current == null || current.getRootHash() != position.getRootHash()) {
            current = position;
            currentUsage = Usage.ZERO;
        }
        arcUsage = arcUsage.add(usage);
        currentUsage = currentUsage.add(usage);
        if (SizeLimit.getPaddedBytes(currentUsage) >= SizeLimit.getPaddedBytes(largestUsage)) {
            largest = current;
            largestUsage = currentUsage;
        }
    }

    private void samplePosition(Position position, long byteCount) {
        if (bytesUntilSample <= 0) {
            // The estimate of the size was too low: keep every second position.
            if (sample.size() == 2 * SAMPLE_SIZE) {
                List<Position> dense = sample;
                sample = IntStream.range(0, SAMPLE_SIZE)
                        .mapToObj(index -> dense.get(2 * index))
                        .collect(Collectors.toCollection(ArrayList::new));
                sampleIntervalBytes = 2 * Math.max(sampleIntervalBytes, byteCount);
            }
            sample.add(position);
            bytesUntilSample = sampleIntervalBytes;
        }
        bytesUntilSample -= byteCount;
    }
}
