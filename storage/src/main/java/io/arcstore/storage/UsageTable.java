package io.arcstore.storage;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.Usage;
import io.arcstore.storage.api.StoreOperation.TrackUsage;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * The usage counters of a store. The writer thread changes them, stores the changes in the same RocksDB batch as the
 * documents, and then publishes them to other threads.
 */
final class UsageTable {
    private final RocksDatabase database;
    private final Map<Long, UsageCounter> counters = new HashMap<>();
    private final Set<Long> changedArcIds = new HashSet<>();
    private final Map<Long, UsageCounter> publishedCounters = new ConcurrentHashMap<>();
    private long lastMeasurementId;
    private long lastPublishedMeasurementId;

    /** Loads the stored counters as changes, so that the first publication restarts unfinished measurements. */
    UsageTable(RocksDatabase database) {
        this.database = database;
        database.scanMetadata(
                RecordCodec.USAGE_PREFIX,
                (key, value) -> putCounter(
                        ByteBuffer.wrap(key).getLong(), UsageCounter.decodeValue(value, ++lastMeasurementId)));
    }

    /** Returns the counter as of the last written batch. Any thread may call it. */
    @Nullable
    UsageCounter findPublished(long arcId) {
        return publishedCounters.get(arcId);
    }

    /** Returns the usage of all arcs as of the last written batch. Any thread may call it. */
    Usage sumPublished() {
        return publishedCounters.values().stream().map(UsageCounter::usage).reduce(Usage.ZERO, Usage::add);
    }

    boolean isTracked(long arcId) {
        return counters.containsKey(arcId);
    }

    void trackArc(TrackUsage operation) {
        putCounter(
                operation.arcId(),
                new UsageCounter(
                        operation.keyPrefix(), operation.interval(), operation.estimate(), ++lastMeasurementId));
    }

    void untrackArc(long arcId) {
        counters.remove(arcId);
        changedArcIds.add(arcId);
    }

    void recordChange(long arcId, int keyPrefix, Position position, Usage change) {
        UsageCounter counter = counters.get(arcId);
        if (counter != null && counter.covers(keyPrefix, position)) {
            putCounter(arcId, counter.withUsage(counter.usage().add(change), counter.measurementId()));
        }
    }

    void recordImport(long arcId, Usage imported) {
        UsageCounter counter = counters.get(arcId);
        if (counter != null) {
            recordChange(arcId, counter.keyPrefix(), counter.interval().start(), imported);
        }
    }

    /** Records the deletion of an unknown number of documents. */
    void recordRangeDeletion(long arcId, int keyPrefix, Interval interval) {
        UsageCounter counter = counters.get(arcId);
        if (counter != null && counter.keyPrefix() == keyPrefix && interval.overlaps(counter.interval())) {
            putCounter(
                    arcId,
                    interval.encloses(counter.interval())
                            ? counter.withUsage(Usage.ZERO, 0)
                            : counter.withUsage(counter.usage(), ++lastMeasurementId));
        }
    }

    /** Makes the usage of a tracked arc an estimate until a new measurement ends. */
    void invalidateCounter(long arcId) {
        UsageCounter counter = counters.get(arcId);
        if (counter != null) {
            putCounter(arcId, counter.withUsage(counter.usage(), ++lastMeasurementId));
        }
    }

    void invalidateCounters(Predicate<UsageCounter> condition) {
        List<Long> arcIds = counters.entrySet().stream()
                .filter(entry -> condition.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        arcIds.forEach(this::invalidateCounter);
    }

    /** Corrects a counter by the error that {@code initial} had, unless a later measurement has superseded this one. */
    void recordMeasurement(long arcId, UsageCounter initial, Usage measured) {
        UsageCounter counter = counters.get(arcId);
        if (counter != null && counter.measurementId() == initial.measurementId()) {
            Usage correction = new Usage(
                    measured.documentCount() - initial.usage().documentCount(),
                    measured.byteCount() - initial.usage().byteCount());
            putCounter(arcId, counter.withUsage(counter.usage().add(correction), 0));
        }
    }

    void writeChanges(WriteBatch batch) throws RocksDBException {
        for (long arcId : changedArcIds) {
            UsageCounter counter = counters.get(arcId);
            if (counter == null) {
                batch.delete(database.metadata(), UsageCounter.encodeKey(arcId));
            } else {
                batch.put(database.metadata(), UsageCounter.encodeKey(arcId), counter.encodeValue());
            }
        }
    }

    /** Passes on each unpublished counter by arc id, or null if the arc is no longer tracked. */
    void forEachChange(BiConsumer<Long, @Nullable UsageCounter> consumer) {
        changedArcIds.forEach(arcId -> consumer.accept(arcId, counters.get(arcId)));
    }

    /** Publishes the changes, and passes each counter that needs a new measurement to {@code measurementStarter}. */
    void publishChanges(BiConsumer<Long, UsageCounter> measurementStarter) {
        for (long arcId : changedArcIds) {
            UsageCounter counter = publishedCounters.compute(arcId, (_, _) -> counters.get(arcId));
            if (counter != null && counter.measurementId() > lastPublishedMeasurementId) {
                measurementStarter.accept(arcId, counter);
            }
        }
        changedArcIds.clear();
        lastPublishedMeasurementId = lastMeasurementId;
    }

    private void putCounter(long arcId, UsageCounter counter) {
        counters.put(arcId, counter);
        changedArcIds.add(arcId);
    }
}
