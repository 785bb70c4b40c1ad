package io.arcstore.storage.documents;

import io.arcstore.model.CompressionDictionary;
import io.arcstore.model.EncodedDocument;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.storage.api.StoreOperation.AddDictionary;
import io.arcstore.storage.api.StoreOperation.DeleteDocument;
import io.arcstore.storage.api.StoreOperation.DeleteInterval;
import io.arcstore.storage.api.StoreOperation.DeleteMetadata;
import io.arcstore.storage.api.StoreOperation.MarkDamaged;
import io.arcstore.storage.api.StoreOperation.PutDocument;
import io.arcstore.storage.api.StoreOperation.PutMetadata;
import io.arcstore.storage.api.StoreOperation.TrackUsage;
import io.arcstore.storage.api.StoreOperation.UntrackUsage;
import io.arcstore.storage.encoding.KeyRange;
import io.arcstore.storage.encoding.RecordCodec;
import io.arcstore.storage.encoding.StoredUsage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Translates one batch of store operations into a RocksDB batch and changes of usage. Each operation sees the earlier
 * ones. Range tombstones are written first, and then the last change of each document, in key order.
 */
final class BatchTranslator {
    /** An interval with more documents than this is deleted by a range tombstone. */
    static final int MAX_POINT_DELETES_PER_INTERVAL = 1024;

    /** Once the point deletes of a batch's intervals take this much heap, further intervals get range tombstones. */
    private static final long MAX_EXPANDED_BYTES = 8 << 20;

    /** The heap of a point delete, apart from its position and its key. */
    private static final int POINT_DELETE_OVERHEAD_BYTES = 200;

    /** Only a busy writer compresses such batches on every core, since that delays pages. See journal/page-tail.md. */
    private static final long MIN_PARALLEL_BYTES = 3 << 20;

    private final RocksDatabase database;
    private final ReadOptions readOptions;
    private final SizeReader sizeReader;
    private final UsageTable usage;
    private final DamageTable damage;
    private final SpaceReclaimer reclaimer;
    private final EmptyIntervalTracker emptyIntervalTracker;
    private final WriteBatch target;
    private final NavigableMap<byte[], Change> changes = new TreeMap<>(Arrays::compareUnsigned);

    /** The last value of each row, which is empty for a deletion. */
    private final NavigableMap<byte[], Optional<byte[]>> rowChanges = new TreeMap<>(Arrays::compareUnsigned);

    private final Map<Integer, IntervalSet> rangeDeletionsByKeyPrefix = new HashMap<>();
    private final List<UncountedChange> uncountedChanges = new ArrayList<>();
    private long expandedBytes;

    /** The first change of a document in this batch, whose usage depends on the stored size. */
    @SuppressWarnings("ArrayRecordComponent")
    private record UncountedChange(long arcId, byte[] key, Change change, int weight) {}

    /** @param document null for a deletion */
    private record Change(Position position, @Nullable EncodedDocument document) {
        StoredUsage getUsage() {
            return document == null ? StoredUsage.ZERO : RecordCodec.computeUsage(document);
        }
    }

    /** @param readOptions read the state before the batch */
    BatchTranslator(
            RocksDatabase database,
            ReadOptions readOptions,
            SizeReader sizeReader,
            UsageTable usage,
            DamageTable damage,
            SpaceReclaimer reclaimer,
            EmptyIntervalTracker emptyIntervalTracker,
            WriteBatch target) {
        this.database = database;
        this.readOptions = readOptions;
        this.sizeReader = sizeReader;
        this.usage = usage;
        this.damage = damage;
        this.reclaimer = reclaimer;
        this.emptyIntervalTracker = emptyIntervalTracker;
        this.target = target;
    }

    void translateBatch(List<StoreOperation> batch, boolean isWriterBusy) throws RocksDBException {
        if (batch.stream()
                .anyMatch(operation -> operation instanceof StoreOperation.DeleteRow(RowKey key)
                        && key.family() == KeyFamily.CHANGE)) {
            reclaimer.recordChangeRowDeletion();
        }
        long deletedIndexBytes = 0;
        for (StoreOperation operation : batch) {
            if (operation instanceof StoreOperation.DeleteRow(RowKey key) && key.family() == KeyFamily.LOCAL_INDEX) {
                deletedIndexBytes += key.getByteCount();
            }
        }
        if (deletedIndexBytes > 0) {
            reclaimer.recordIndexRowDeletion(deletedIndexBytes);
        }
        Iterator<EncodedDocument> compressedPuts =
                compressPuts(batch, isWriterBusy).iterator();
        for (StoreOperation operation : batch) {
            switch (operation) {
                case PutDocument(long arcId, int keyPrefix, StoredDocument document) ->
                    changeDocument(arcId, keyPrefix, new Change(document.position(), compressedPuts.next()));
                case DeleteDocument(long arcId, int keyPrefix, Position position) ->
                    changeDocument(arcId, keyPrefix, new Change(position, null));
                case DeleteInterval deletion -> deleteInterval(deletion);
                case StoreOperation.PutRow(Row row) -> {
                    // A purge later in this batch needs the column family.
                    var _ = database.openRows();
                    rowChanges.put(RecordCodec.encodeKey(row.key()), Optional.of(row.value()));
                }
                case StoreOperation.DeleteRow(RowKey key) ->
                    rowChanges.put(RecordCodec.encodeKey(key), Optional.empty());
                case StoreOperation.PurgeRows purge -> RowPurger.recordPurge(purge, database, damage, target);
                case MarkDamaged(int keyPrefix, Interval interval) ->
                    damage.markRange(new KeyRange(keyPrefix, interval));
                case PutMetadata(byte[] key, byte[] value) ->
                    target.put(database.metadata(), encodeMetadataKey(key), value);
                case DeleteMetadata(byte[] key) -> target.delete(database.metadata(), encodeMetadataKey(key));
                case StoreOperation.PrepareImport preparation -> {
                    PreparedImport prepared =
                            ((RocksImporter.TableImport) preparation.documents()).prepare(preparation.completion());
                    target.put(database.metadata(), PreparedImport.encodeKey(prepared.arcId()), prepared.encodeValue());
                }
                case StoreOperation.CancelImport(long arcId) ->
                    target.delete(database.metadata(), PreparedImport.encodeKey(arcId));
                case AddDictionary(CompressionDictionary dictionary) ->
                    database.getDictionaries().writeDictionary(dictionary, database, target);
                case TrackUsage tracking -> {
                    countChanges();
                    usage.trackArc(tracking);
                }
                case UntrackUsage(long arcId) -> usage.untrackArc(arcId);
            }
        }
        countChanges();
        for (Map.Entry<byte[], Change> entry : changes.entrySet()) {
            EncodedDocument document = entry.getValue().document();
            int keyPrefix = RecordCodec.decodeKeyPrefix(entry.getKey());
            if (document == null) {
                emptyIntervalTracker.recordDeletion(keyPrefix, entry.getValue().position());
                target.delete(entry.getKey());
            } else {
                emptyIntervalTracker.recordPut(keyPrefix, document.position());
                target.put(entry.getKey(), RecordCodec.encodeValue(document));
            }
        }
        writeRowChanges();
        usage.writeChanges(target);
        damage.writeChanges(readOptions, target);
    }

    private void writeRowChanges() throws RocksDBException {
        ColumnFamilyHandle rows = database.findRows();
        if (rows == null) {
            return;
        }
        for (Map.Entry<byte[], Optional<byte[]>> change : rowChanges.entrySet()) {
            if (change.getValue().isPresent()) {
                target.put(rows, change.getKey(), change.getValue().get());
            } else {
                target.delete(rows, change.getKey());
            }
        }
    }

    private List<EncodedDocument> compressPuts(List<StoreOperation> batch, boolean isWriterBusy) {
        List<EncodedDocument> documents = new ArrayList<>();
        long byteCount = 0;
        for (StoreOperation operation : batch) {
            if (operation instanceof PutDocument put) {
                documents.add(EncodedDocument.ofPlain(put.document()));
                byteCount += put.document().json().length;
            }
        }
        if (database.getDictionaries().findCompressor() == null) {
            return documents;
        }
        return (isWriterBusy && byteCount >= MIN_PARALLEL_BYTES ? documents.parallelStream() : documents.stream())
                .map(database.getDictionaries()::compressDocument)
                .toList();
    }

    private void changeDocument(long arcId, int keyPrefix, Change change) {
        byte[] key = RecordCodec.encodeKey(keyPrefix, change.position());
        if (damage.isActive()) {
            damage.recordWrite(new KeyRange(keyPrefix, Interval.ofDocument(change.position())));
        }
        Change previous = changes.put(key, change);
        if (!usage.isTracked(arcId)) {
            return;
        }
        // A large document ends the sampling, so it always counts.
        int weight = change.getUsage().largeCount() > 0 ? 1 : usage.getWeight(arcId, key);
        if (previous != null) {
            recordUsage(arcId, keyPrefix, change, previous.getUsage(), weight);
        } else if (isRangeDeleted(keyPrefix, change.position())) {
            recordUsage(arcId, keyPrefix, change, StoredUsage.ZERO, weight);
        } else if (weight > 0) {
            uncountedChanges.add(new UncountedChange(arcId, key, change, weight));
        } else if (change.document() == null) {
            reclaimer.recordPointDeletion(keyPrefix, change.position(), (int) usage.getMeanDocumentBytes(arcId));
        }
    }

    /** Reads the sizes that {@link #uncountedChanges} replace, and records their usage. Filters answer for new documents. */
    private void countChanges() {
        uncountedChanges.sort(Comparator.comparing(UncountedChange::key, Arrays::compareUnsigned));
        @Nullable
        StoredUsage[] oldUsages = sizeReader.readUsages(
                uncountedChanges.stream().map(UncountedChange::key).toList());
        for (int index = 0; index < oldUsages.length; index++) {
            UncountedChange uncounted = uncountedChanges.get(index);
            recordUsage(
                    uncounted.arcId(),
                    RecordCodec.decodeKeyPrefix(uncounted.key()),
                    uncounted.change(),
                    Objects.requireNonNullElse(oldUsages[index], StoredUsage.ZERO),
                    uncounted.weight());
            if (oldUsages[index] == null) {
                usage.invalidateCounter(uncounted.arcId());
            }
        }
        uncountedChanges.clear();
    }

    private void recordUsage(long arcId, int keyPrefix, Change change, StoredUsage oldUsage, int weight) {
        usage.recordChange(
                arcId,
                keyPrefix,
                change.position(),
                StoredUsage.ZERO.addMultiple(change.getUsage().subtract(oldUsage), weight));
        if (change.document() == null) {
            reclaimer.recordPointDeletion(keyPrefix, change.position(), (int) oldUsage.byteCount());
        }
    }

    private boolean isRangeDeleted(int keyPrefix, Position position) {
        IntervalSet deleted = rangeDeletionsByKeyPrefix.get(keyPrefix);
        return deleted != null && deleted.findContaining(position) != null;
    }

    private void deleteInterval(DeleteInterval deletion) throws RocksDBException {
        int keyPrefix = deletion.keyPrefix();
        Interval interval = deletion.interval();
        if (interval.isEmpty()) {
            return;
        }
        KeyRange range = new KeyRange(keyPrefix, interval);
        byte[] startKey = range.encodeStart();
        byte[] endKey = range.encodeEnd();
        Map<byte[], Change> enclosedChanges = changes.subMap(startKey, endKey);
        if (damage.isActive()) {
            damage.recordWrite(range);
        }
        Map<Position, StoredUsage> oldUsages = damage.overlapsUnreadableRange(range) ? null : readUsages(range);
        if (oldUsages == null) {
            enclosedChanges.clear();
            target.deleteRange(startKey, endKey);
            rangeDeletionsByKeyPrefix
                    .computeIfAbsent(keyPrefix, _ -> new IntervalSet())
                    .add(interval);
            countChanges();
            usage.recordRangeDeletion(deletion.arcId(), keyPrefix, interval);
            reclaimer.recordRangeDeletion(range, !usage.isTracked(deletion.arcId()));
            emptyIntervalTracker.recordRangeDeletion(range);
            return;
        }
        oldUsages.keySet().removeIf(position -> isRangeDeleted(keyPrefix, position));
        enclosedChanges.values().forEach(change -> oldUsages.put(change.position(), change.getUsage()));
        oldUsages.forEach((position, oldUsage) -> {
            Change change = new Change(position, null);
            byte[] key = RecordCodec.encodeKey(keyPrefix, position);
            changes.put(key, change);
            expandedBytes += 2L * key.length + POINT_DELETE_OVERHEAD_BYTES;
            recordUsage(deletion.arcId(), keyPrefix, change, oldUsage, usage.getWeight(deletion.arcId(), key));
        });
    }

    /** Returns the sizes of the documents before this batch, or null if they are unreadable or too many for point deletes. */
    private @Nullable Map<Position, StoredUsage> readUsages(KeyRange range) {
        int maxCount = expandedBytes < MAX_EXPANDED_BYTES ? MAX_POINT_DELETES_PER_INTERVAL : 0;
        Map<Position, StoredUsage> oldUsages = new TreeMap<>();
        try (RocksCursor cursor = new RocksCursor(database, readOptions, range, false, null)) {
            Position position;
            while (oldUsages.size() <= maxCount && (position = cursor.advance()) != null) {
                oldUsages.put(position, cursor.getUsage());
            }
        } catch (DamagedDataException _) {
            return null;
        }
        return oldUsages.size() > maxCount ? null : oldUsages;
    }

    private static byte[] encodeMetadataKey(byte[] key) {
        return RecordCodec.encodeKey(RecordCodec.NODE_METADATA_PREFIX, key);
    }
}
