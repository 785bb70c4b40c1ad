package io.arcstore.storage.documents;

import static io.arcstore.storage.encoding.KeySpan.isBefore;

import io.arcstore.storage.common.RocksErrors;
import io.arcstore.storage.encoding.KeyRange;
import io.arcstore.storage.encoding.KeySpan;
import io.arcstore.storage.encoding.RecordCodec;
import io.arcstore.storage.integrity.TableFile;
import io.arcstore.storage.integrity.TableReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.WriteBatch;

/**
 * Makes damaged tables of documents or rows redundant, while reads and writes continue. Afterwards each position is marked as damaged,
 * or has the same content with and without those tables.
 *
 * <ol>
 *   <li>It scans their keys in the database and in a {@link ShadowDatabase} that lacks them. Where the two differ, it
 *       writes the current content again, as a put or a deletion.
 *   <li>Where the scan of the database fails, it looks up each key that any table still shows. A lookup succeeds if a
 *       newer table has the key, or a filter excludes it from the damaged one. Such keys are treated as in step 1, and
 *       the positions between them are marked.
 * </ol>
 *
 * <p>No step changes the content of a position, so a crash only loses progress. A concurrent write is newer than the
 * tables, and so does not depend on them. A rewrite reads its key under the write lock, and so never undoes a write.
 */
final class TableSalvage {
    private static final int MAX_BATCH_ENTRIES = 512;
    private static final int MAX_BATCH_BYTES = 1 << 20;

    private final RocksDatabase database;
    private final StoreWriter writer;
    private final DamageTable damage;
    private final List<TableFile> tables;
    private final Runnable cancellationCheck;
    private final List<byte[]> keysToRewrite = new ArrayList<>();
    private final List<KeyRange> rangesToMark = new ArrayList<>();
    private final Set<String> failedTableNames = new HashSet<>();
    private long pendingBytes;

    private interface SpanTask {
        void run(ReadOptions options, RocksIterator shadow) throws RocksDBException;
    }

    TableSalvage(RocksDatabase database, StoreWriter writer, List<TableFile> tables, Runnable cancellationCheck) {
        this.database = database;
        this.writer = writer;
        this.damage = writer.getDamageTable();
        this.tables = tables;
        this.cancellationCheck = cancellationCheck;
    }

    /** @throws RocksDBException also if it meets damage in another table, which must then be salvaged together with these */
    void makeTablesRedundant() throws IOException, RocksDBException {
        Set<String> names = tables.stream().map(TableFile::getName).collect(Collectors.toSet());
        List<KeySpan> unreadableSpans = new ArrayList<>();
        database.flushMemtables(true);
        try (ShadowDatabase shadow = new ShadowDatabase(database, names)) {
            for (KeySpan span : mergeTableSpans()) {
                scanSpan(
                        shadow,
                        span,
                        (options, iterator) -> unreadableSpans.addAll(compareByScan(span, options, iterator)));
            }
        }
        writer.writeInternalBatch(
                _ -> unreadableSpans.forEach(span -> span.toRanges().forEach(damage::addUnreadableRange)));
        // Each write is now either in the next shadow, or known to the damage table.
        database.flushMemtables(true);
        try (ShadowDatabase shadow = new ShadowDatabase(database, names)) {
            for (KeySpan span : unreadableSpans) {
                scanSpan(shadow, span, (options, iterator) -> compareUnreadableSpan(span, options, iterator));
            }
        }
        writePendingChanges();
    }

    private List<KeySpan> mergeTableSpans() {
        List<KeySpan> merged = new ArrayList<>();
        tables.stream()
                .map(TableFile::keys)
                .sorted(Comparator.comparing(KeySpan::start, Arrays::compareUnsigned))
                .forEach(span -> {
                    if (merged.isEmpty() || isBefore(merged.getLast().end(), span.start())) {
                        merged.add(span);
                    } else if (isBefore(merged.getLast().end(), span.end())) {
                        merged.add(new KeySpan(merged.removeLast().start(), span.end()));
                    }
                });
        return merged;
    }

    private static void scanSpan(ShadowDatabase shadow, KeySpan span, SpanTask task) throws RocksDBException {
        try (Slice end = new Slice(span.end());
                ReadOptions options = new ReadOptions()
                        .setTotalOrderSeek(true)
                        .setFillCache(false)
                        .setIterateUpperBound(end);
                RocksIterator iterator = shadow.openIterator(span.start(), options)) {
            iterator.seek(span.start());
            task.run(options, iterator);
        }
    }

    /** Rewrites the readable keys of {@code span} that differ in the shadow, and returns its unreadable parts. */
    private List<KeySpan> compareByScan(KeySpan span, ReadOptions options, RocksIterator shadow)
            throws RocksDBException {
        try (var scan = new DamageSkippingScan<>(
                () -> database.rocks().newIterator(database.getFamily(span.start()), options),
                RocksIterator::key,
                span,
                cancellationCheck)) {
            scan.seekToFirst();
            byte[] shadowKey = readKey(shadow);
            for (byte[] key; (key = selectFirst(scan.getKey(), shadowKey)) != null; ) {
                byte[] liveValue =
                        Arrays.equals(key, scan.getKey()) ? scan.getIterator().value() : null;
                byte[] shadowValue = Arrays.equals(key, shadowKey) ? shadow.value() : null;
                if (liveValue != null || !isInLastSpan(scan.getSkippedSpans(), key)) {
                    rewriteIfDifferent(key, liveValue, shadowValue);
                }
                if (liveValue != null) {
                    scan.advance();
                }
                if (shadowValue != null) {
                    shadow.next();
                    shadowKey = readKey(shadow);
                }
            }
            failedTableNames.addAll(scan.getFailedTableNames());
            return scan.getSkippedSpans();
        }
    }

    private void compareUnreadableSpan(KeySpan span, ReadOptions options, RocksIterator shadow)
            throws RocksDBException {
        List<Runnable> closeActions = new ArrayList<>();
        try {
            // An intact block of one damaged table can lie in the span that another has made unreadable.
            List<DamageSkippingScan<?>> tableScans = new ArrayList<>();
            for (TableFile table : tables) {
                boolean isOnlyCause = failedTableNames.equals(Set.of(table.getName()));
                TableReader reader =
                        table.keys().overlaps(span) && !isOnlyCause ? openUnlessDamaged(table.path()) : null;
                if (reader != null) {
                    var scan = new DamageSkippingScan<>(
                            () -> reader.openIterator(options), SstFileReaderIterator::key, span, cancellationCheck);
                    closeActions.add(scan::close);
                    closeActions.add(reader::close);
                    tableScans.add(scan);
                    scan.seekToFirst();
                }
            }
            compareByLookup(span, shadow, tableScans);
        } finally {
            closeActions.forEach(Runnable::run);
        }
    }

    private void compareByLookup(KeySpan span, RocksIterator shadow, List<DamageSkippingScan<?>> tableScans)
            throws RocksDBException {
        byte[] markStart = span.start();
        while (true) {
            byte[] shadowKey = readKey(shadow);
            byte[] key = shadowKey;
            for (DamageSkippingScan<?> scan : tableScans) {
                key = selectFirst(key, scan.getKey());
            }
            if (key == null) {
                rangesToMark.addAll(new KeySpan(markStart, span.end()).toRanges());
                return;
            }
            Lookup lookup = lookUpKey(key);
            if (lookup != null) {
                rangesToMark.addAll(new KeySpan(markStart, key).toRanges());
                markStart = RecordCodec.getSuccessor(key);
                rewriteIfDifferent(key, lookup.value(), Arrays.equals(key, shadowKey) ? shadow.value() : null);
            }
            if (Arrays.equals(key, shadowKey)) {
                shadow.next();
            }
            for (DamageSkippingScan<?> scan : tableScans) {
                if (Arrays.equals(key, scan.getKey())) {
                    scan.advance();
                }
            }
        }
    }

    private void rewriteIfDifferent(byte[] key, byte @Nullable [] liveValue, byte @Nullable [] shadowValue)
            throws RocksDBException {
        if (!Arrays.equals(liveValue, shadowValue)) {
            keysToRewrite.add(key);
            pendingBytes += liveValue == null ? 0 : liveValue.length;
        }
        if (keysToRewrite.size() + rangesToMark.size() >= MAX_BATCH_ENTRIES || pendingBytes >= MAX_BATCH_BYTES) {
            writePendingChanges();
        }
    }

    private void writePendingChanges() throws RocksDBException {
        writer.writeInternalBatch(batch -> {
            for (byte[] key : keysToRewrite) {
                rewriteKey(key, batch);
            }
            rangesToMark.forEach(damage::markUnlessWritten);
        });
        keysToRewrite.clear();
        rangesToMark.clear();
        pendingBytes = 0;
    }

    private void rewriteKey(byte[] key, WriteBatch batch) throws RocksDBException {
        Lookup lookup = lookUpKey(key);
        if (lookup == null) {
            // The comparison read a cached block, or the damage has grown since.
            for (KeyRange range : new KeySpan(key, RecordCodec.getSuccessor(key)).toRanges()) {
                damage.addUnreadableRange(range);
                damage.markRange(range);
            }
        } else if (lookup.value() == null) {
            batch.delete(database.getFamily(key), key);
        } else {
            batch.put(database.getFamily(key), key, lookup.value());
        }
    }

    /** @param value null if the key is absent */
    @SuppressWarnings("ArrayRecordComponent")
    private record Lookup(byte @Nullable [] value) {}

    /** Returns null if the answer depends on a damaged block. */
    private @Nullable Lookup lookUpKey(byte[] key) throws RocksDBException {
        try {
            return new Lookup(database.rocks().get(database.getFamily(key), key));
        } catch (RocksDBException exception) {
            RocksErrors.throwUnlessDamage(exception);
            return database.restoreAfterFailure(exception) ? lookUpKey(key) : null;
        }
    }

    static @Nullable TableReader openUnlessDamaged(Path table) throws RocksDBException {
        try {
            return new TableReader(table);
        } catch (RocksDBException exception) {
            RocksErrors.throwUnlessDamage(exception);
            return null;
        }
    }

    private byte @Nullable [] readKey(RocksIterator iterator) throws RocksDBException {
        cancellationCheck.run();
        if (iterator.isValid()) {
            return iterator.key();
        }
        iterator.status();
        return null;
    }

    private static boolean isInLastSpan(List<KeySpan> spans, byte[] key) {
        return !spans.isEmpty()
                && !isBefore(key, spans.getLast().start())
                && isBefore(key, spans.getLast().end());
    }

    /** Returns the lower key, where null stands for the end. */
    private static byte @Nullable [] selectFirst(byte @Nullable [] firstKey, byte @Nullable [] secondKey) {
        return secondKey == null || (firstKey != null && isBefore(firstKey, secondKey)) ? firstKey : secondKey;
    }
}
