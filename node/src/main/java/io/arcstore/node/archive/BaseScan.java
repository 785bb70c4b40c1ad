package io.arcstore.node.archive;

import io.arcstore.model.ChangeRecord;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.core.BulkPacer;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.api.StoreSnapshot;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads the documents of one snapshot, page by page. It outlives a split or a move of its replica. Only the event loop calls it. */
public final class BaseScan {
    /** Stands for the heap of a document beyond its logical size. */
    private static final int OVERHEAD_BYTES = 96;

    private final StoreSnapshot snapshot;
    private final BulkPacer pacer;
    private final int keyPrefix;
    private final long lastTimeMicros;
    private Interval remaining;
    private boolean isReading;
    private boolean isClosed;

    BaseScan(StoreSnapshot snapshot, BulkPacer pacer, Extent extent, long lastTimeMicros) {
        this.snapshot = snapshot;
        this.pacer = pacer;
        this.keyPrefix = extent.getKeyPrefix();
        this.lastTimeMicros = lastTimeMicros;
        this.remaining = extent.interval();
    }

    /** Returns a second from which the snapshot has the effect of no change. */
    public long getEndSecond() {
        return lastTimeMicros / ChangeRecord.MICROS_PER_SECOND + 1;
    }

    /** Yields the next documents, none at the end, or nothing if they are damaged. The last one may exceed {@code maxBytes}. */
    public void readPage(int maxBytes, Consumer<Optional<List<StoredDocument>>> callback) {
        if (remaining.isEmpty()) {
            callback.accept(Optional.of(List.of()));
            return;
        }
        Interval interval = remaining;
        isReading = true;
        pacer.submitTask(
                maxBytes,
                () -> snapshot.readConcurrently(
                        DamagedDataException.catchIn(view -> scanDocuments(view, interval, maxBytes)), page -> {
                            isReading = false;
                            page.ifPresent(documents -> advancePast(documents, maxBytes));
                            if (isClosed) {
                                snapshot.close();
                            }
                            callback.accept(page);
                        }));
    }

    private void advancePast(List<StoredDocument> documents, int maxBytes) {
        pacer.refundBytes(maxBytes
                - documents.stream().mapToLong(StoredDocument::getByteCount).sum());
        remaining = new Interval(
                documents.isEmpty()
                        ? remaining.end()
                        : documents.getLast().position().getSuccessor(),
                remaining.end());
    }

    private List<StoredDocument> scanDocuments(StoreView view, Interval interval, int maxBytes) {
        List<StoredDocument> documents = new ArrayList<>();
        try (DocumentCursor cursor = view.openCursor(keyPrefix, interval, /* isDescending= */ false)) {
            for (long byteCount = 0; byteCount < maxBytes && cursor.advance() != null; ) {
                documents.add(cursor.getDocument());
                byteCount += documents.getLast().getByteCount() + OVERHEAD_BYTES;
            }
        }
        return documents;
    }

    /** Releases the snapshot, after a read that is in progress. */
    public void close() {
        if (!isClosed && !isReading) {
            snapshot.close();
        }
        isClosed = true;
    }
}
