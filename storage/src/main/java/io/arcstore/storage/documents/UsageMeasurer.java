package io.arcstore.storage.documents;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.common.WorkerPool;
import io.arcstore.storage.encoding.StoredUsage;
import java.util.concurrent.Executor;

/**
 * Counts the documents of arcs whose usage is an estimate, including those under damage marks.
 *
 * @param writer runs a change of {@code usage} under the write lock, and stores it
 */
record UsageMeasurer(UsageTable usage, WorkerPool bulkReader, Executor writer) {
    /** A measurement yields to snapshot reads after this many documents. */
    private static final int STEP_DOCUMENTS = 4096;

    /** Counts an arc in a {@code snapshot} of the state that {@code counter} describes. Later changes are counted as usual. */
    void startMeasurement(long arcId, UsageCounter counter, SharedSnapshot snapshot) {
        bulkReader.submitTask(
                () -> continueMeasurement(arcId, counter, snapshot, counter.interval(), StoredUsage.ZERO));
    }

    private void continueMeasurement(
            long arcId, UsageCounter counter, SharedSnapshot snapshot, Interval remaining, StoredUsage measured) {
        UsageCounter current = usage.findPublished(arcId);
        if (current == null || current.measurementId() != counter.measurementId()) {
            snapshot.release();
            return;
        }
        long documentCount = 0;
        StoredUsage counted = measured;
        Position next;
        try (RocksView view = new RocksView(snapshot, null)) {
            RocksCursor cursor = view.openRocksCursor(counter.keyPrefix(), remaining, false);
            while ((next = cursor.advance()) != null && documentCount < STEP_DOCUMENTS) {
                documentCount++;
                counted = counted.add(cursor.getUsage());
            }
        } catch (DamagedDataException _) {
            // The end of the salvage restarts the measurement.
            snapshot.release();
            return;
        }
        StoredUsage total = counted;
        if (next != null) {
            Interval rest = new Interval(next, remaining.end());
            bulkReader.submitTask(() -> continueMeasurement(arcId, counter, snapshot, rest, total));
            return;
        }
        snapshot.release();
        writer.execute(() -> usage.recordMeasurement(arcId, counter, total));
    }
}
