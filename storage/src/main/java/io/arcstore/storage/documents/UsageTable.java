package io.arcstore.storage.documents;

import com.dynatrace.hash4j.hashing.Hashing;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.Usage;
import io.arcstore.storage.api.StoreOperation.TrackUsage;
import io.arcstore.storage.encoding.RecordCodec;
import io.arcstore.storage.encoding.StoredUsage;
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
 *
 * <p>Counting a change needs the size of the document that it replaces, which can cost a disk read. An arc of many small
 * documents therefore counts only the changes of a fixed sample of keys, each several times. The error does not grow with
 * the number of writes: its deviation is at most the square root of {@link #SAMPLE_WEIGHT} times the number of documents.
 */
final class UsageTable {
    static final int SAMPLE_WEIGHT = 16;

    /** The deviation is 2% here, and falls as the arc grows. An arc is measured again below half of it. */
    static final int MIN_SAMPLED_DOCUMENTS = 32_768;

    /** The bound of the error in bytes, in deviations. It allows for documents of uneven sizes. */
    private static final int MAX_ERROR_DEVIATIONS = 6;

    private final RocksDatabase database;
    private final Map<Long, UsageCounter> counters = new HashMap<>();
    private final Set<Long> changedArcIds = new HashSet<>();
    private final Map<Long, UsageCounter> publishedCounters = new ConcurrentHashMap<>();
    private long lastRewrittenArcId;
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
    StoredUsage sumPublished() {
        return publishedCounters.values().stream().map(UsageCounter::usage).reduce(StoredUsage.ZERO, StoredUsage::add);
    }

    /** Returns the share by which sampling may have made {@link #sumPublished} too low. Any thread may call it. */
    double computeMaxError() {
        double variance = 0;
        double totalBytes = 1;
        for (UsageCounter counter : publishedCounters.values()) {
            double byteCount = (double) counter.usage().toUsage().byteCount();
            totalBytes += byteCount;
            if (counter.isSampled()) {
                variance += SAMPLE_WEIGHT
                        * byteCount
                        * byteCount
                        / (double) counter.usage().documentCount();
            }
        }
        return MAX_ERROR_DEVIATIONS * Math.sqrt(variance) / totalBytes;
    }

    /** Returns how many times a change of the document at {@code key} counts for an arc, which is 0 if that is not tracked. */
    int getWeight(long arcId, byte[] key) {
        UsageCounter counter = counters.get(arcId);
        if (counter == null || !counter.isSampled()) {
            return counter == null ? 0 : 1;
        }
        return Hashing.xxh3_64().hashBytesToLong(key) % SAMPLE_WEIGHT == 0 ? SAMPLE_WEIGHT : 0;
    }

    /** Returns 0 if the arc is empty or not tracked. */
    long getMeanDocumentBytes(long arcId) {
        UsageCounter counter = counters.get(arcId);
        Usage total = counter == null ? Usage.ZERO : counter.usage().toUsage();
        return total.byteCount() / Math.max(1, total.documentCount());
    }

    boolean isTracked(long arcId) {
        return counters.containsKey(arcId);
    }

    void trackArc(TrackUsage operation) {
        putCounter(
                operation.arcId(),
                new UsageCounter(
                        operation.keyPrefix(),
                        operation.interval(),
                        StoredUsage.ofEstimate(operation.estimate()),
                        ++lastMeasurementId,
                        false));
    }

    void untrackArc(long arcId) {
        counters.remove(arcId);
        changedArcIds.add(arcId);
    }

    void recordChange(long arcId, int keyPrefix, Position position, StoredUsage change) {
        UsageCounter counter = counters.get(arcId);
        if (counter == null || !counter.covers(keyPrefix, position)) {
            return;
        }
        StoredUsage total = counter.usage().add(change);
        long minCount = counter.isSampled() ? MIN_SAMPLED_DOCUMENTS / 2 : MIN_SAMPLED_DOCUMENTS;
        if (counter.isMeasured()
                && total.documentCount() >= minCount
                && Math.max(total.largeCount(), change.largeCount()) <= 0) {
            putCounter(arcId, counter.withSampledUsage(total));
        } else {
            putCounter(
                    arcId,
                    counter.withUsage(total, counter.isSampled() ? ++lastMeasurementId : counter.measurementId()));
        }
    }

    /** Records that a document was stored in another form. */
    void recordRewrite(int keyPrefix, Position position, StoredUsage change) {
        UsageCounter last = counters.get(lastRewrittenArcId);
        if (last == null || !last.covers(keyPrefix, position)) {
            counters.forEach((arcId, counter) -> {
                if (counter.covers(keyPrefix, position)) {
                    lastRewrittenArcId = arcId;
                }
            });
        }
        recordChange(lastRewrittenArcId, keyPrefix, position, change);
    }

    void recordImport(long arcId, StoredUsage imported) {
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
                            ? counter.withUsage(StoredUsage.ZERO, 0)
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
    void recordMeasurement(long arcId, UsageCounter initial, StoredUsage measured) {
        UsageCounter counter = counters.get(arcId);
        if (counter != null && counter.measurementId() == initial.measurementId()) {
            StoredUsage correction = measured.subtract(initial.usage());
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
