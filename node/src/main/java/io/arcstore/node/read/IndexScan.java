package io.arcstore.node.read;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.index.CompiledIndex;
import io.arcstore.model.row.RowKey;
import io.arcstore.model.row.RowRange;
import io.arcstore.node.store.CandidateKeys;
import io.arcstore.node.store.ScanOutcome;
import io.arcstore.protocol.IndexScope;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanFilter;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.storage.api.RowView;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One run of a scan of an index, on a worker thread. A row can be stale, so it counts only if its document still has its values.
 *
 * <p>The rows of a root's partitions on one node interleave. A partition need not pass all of the others to find its own: once they have
 * filled the limit, the merged result ends there. So no partition reads much more than the limit, however many there are.
 */
final class IndexScan {
    /** How many stale rows of other partitions cost no further round trip. */
    private static final int SPARE_ROW_COUNT = 8;

    private static final int BYTES_PER_STEP = 1024;

    private final Scan scan;
    private final IndexScope scope;
    private final ScanFilter filter;
    private final CompiledIndex index;
    private final Extent extent;
    private final ScanLimit limit;
    private final List<StoredDocument> documents = new ArrayList<>();
    private long remainingSteps;
    private long byteCount;
    private int otherPartitionRowCount;

    /** The last row that the scan has passed in its subtree, and that its reader may therefore learn. */
    private @Nullable RowKey lastKey;

    private @Nullable Stop stop;

    private enum Stop {
        LIMIT,
        OTHER_PARTITIONS,
        WORK_LIMIT,
        TOO_LARGE
    }

    IndexScan(Scan scan, CompiledIndex index, Extent extent, ScanLimit limit, long maxSteps) {
        this.scan = scan;
        this.scope = Objects.requireNonNull(scan.index());
        this.filter = scan.createFilter();
        this.index = index;
        this.extent = extent;
        this.limit = limit;
        this.remainingSteps = maxSteps;
    }

    /** With {@code isLong}, the work limit ends the result. Otherwise it yields {@link ScanOutcome.Suspended}. */
    ScanOutcome runScan(StoreView view, CandidateKeys keys, boolean isLong) {
        Interval owners = scan.getDocumentInterval().intersect(extent.interval());
        RowRange range = scope.toRowRange(scan.interval());
        if (!range.isEmpty() && !owners.isEmpty()) {
            new RowView(view, extent).checkIntact(owners);
            keys.visitEncodedKeys(range, scan.isDescending(), key -> {
                visitKey(RowKey.decode(key), view);
                return stop == null;
            });
        }
        if (stop == Stop.TOO_LARGE) {
            return new ScanOutcome.TooLarge(byteCount);
        }
        if (stop == null || stop == Stop.LIMIT) {
            return new ScanOutcome.Results(List.of(new ScanResult(documents, stop != null)));
        }
        if (lastKey == null || (stop == Stop.WORK_LIMIT && !isLong)) {
            return new ScanOutcome.Suspended(List.of(), new ScanResult(List.of(), true), List.of(scan), 0);
        }
        Position boundary = scan.getBoundaryAfter(scope.createPosition(lastKey));
        return new ScanOutcome.Results(List.of(new ScanResult(documents, true, new ScanResult.Suspension(boundary))));
    }

    private void visitKey(RowKey key, StoreView view) {
        if (remainingSteps-- <= 0) {
            stop = Stop.WORK_LIMIT;
        } else if (key.owner().startsWith(scope.subtree())) {
            lastKey = key;
            if (extent.contains(key.owner())) {
                addDocument(key, view.findDocument(extent.getKeyPrefix(), key.owner()));
            } else if (scope.stopsAtOtherPartitions()
                    && documents.size() + ++otherPartitionRowCount - SPARE_ROW_COUNT > scan.limit()) {
                stop = Stop.OTHER_PARTITIONS;
            }
        }
    }

    private void addDocument(RowKey key, @Nullable StoredDocument document) {
        remainingSteps--;
        if (document == null) {
            return;
        }
        remainingSteps -= (1L + filter.countPasses()) * document.json().length / BYTES_PER_STEP;
        if (!index.isEntryOf(key, document.json()) || !filter.matchesContent(document)) {
            return;
        }
        if (documents.size() >= scan.limit() || byteCount >= limit.stopBytes()) {
            stop = Stop.LIMIT;
            return;
        }
        documents.add(filter.projectDocument(document).withPosition(scope.createPosition(key)));
        byteCount += ScanLimit.getReplyBytes(documents.getLast());
        if (byteCount > limit.maxBytes()) {
            stop = Stop.TOO_LARGE;
        }
    }
}
