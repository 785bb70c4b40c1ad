package io.arcstore.storage.documents;

import io.arcstore.model.Position;
import io.arcstore.storage.encoding.KeyRange;
import io.arcstore.storage.encoding.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;

/**
 * Collects the changes that one batch makes to the {@link DamageMarks}, and stores them in the same RocksDB batch. Only the
 * holder of the store's write lock uses it.
 */
final class DamageTable {
    /** More adjacent marks than this are deleted by a range tombstone. */
    private static final int MAX_POINT_DELETES = 1024;

    /** Past this, a salvage marks positions even though they were written while it ran. That only costs their repair. */
    private static final int MAX_SUSPECT_WRITES = 8192;

    private final RocksDatabase database;
    private final KeyRangeSet changedRanges = new KeyRangeSet();
    /** The part of {@link #changedRanges} that is damaged after the batch. */
    private final KeyRangeSet markedRanges = new KeyRangeSet();

    /** What the running salvage could not read. */
    private final KeyRangeSet unreadableRanges = new KeyRangeSet();
    /** The part of {@link #unreadableRanges} that no write has defined since. */
    private final KeyRangeSet suspectRanges = new KeyRangeSet();

    private int suspectWriteCount;
    private boolean hasMarks;
    private boolean isFlagStale = true;

    DamageTable(RocksDatabase database) {
        this.database = database;
    }

    /** Returns whether the latest state has a mark. It is called after each batch. */
    boolean checkForMarks() {
        if (isFlagStale) {
            isFlagStale = false;
            try (ReadOptions readOptions = new ReadOptions()) {
                hasMarks = database.readMetadata(readOptions, iterator -> {
                    iterator.seek(new byte[] {RecordCodec.DAMAGE_PREFIX});
                    return DamageMarks.decodeMark(iterator) != null;
                });
            }
        }
        return hasMarks;
    }

    /** Returns false if {@link #recordWrite} would have no effect. */
    boolean isActive() {
        return hasMarks || !markedRanges.isEmpty() || !suspectRanges.isEmpty();
    }

    void markRange(KeyRange range) {
        changedRanges.addRange(range);
        markedRanges.addRange(range);
    }

    /** Records that the batch defines the content of a non-empty {@code range}. */
    void recordWrite(KeyRange range) {
        changedRanges.addRange(range);
        markedRanges.removeRange(range);
        if (suspectWriteCount < MAX_SUSPECT_WRITES
                && !suspectRanges.intersectRange(range).isEmpty()) {
            suspectWriteCount++;
            suspectRanges.removeRange(range);
        }
    }

    void addUnreadableRange(KeyRange range) {
        unreadableRanges.addRange(range);
        suspectRanges.addRange(range);
    }

    /** Marks the positions of {@code range} that no write has defined since {@link #addUnreadableRange}. */
    void markUnlessWritten(KeyRange range) {
        suspectRanges.intersectRange(range).forEach(this::markRange);
    }

    /** Returns whether older documents can appear in {@code range}, under marks, when the running salvage ends. */
    boolean overlapsUnreadableRange(KeyRange range) {
        return !unreadableRanges.isEmpty()
                && !unreadableRanges.intersectRange(range).isEmpty();
    }

    void clearUnreadableRanges() {
        unreadableRanges.clear();
        suspectRanges.clear();
        suspectWriteCount = 0;
    }

    /** @param readOptions read the state before the batch */
    void writeChanges(ReadOptions readOptions, WriteBatch batch) throws RocksDBException {
        if (changedRanges.isEmpty()) {
            return;
        }
        KeyRangeSet replacements = new KeyRangeSet();
        for (KeyRange range : changedRanges.getRanges()) {
            List<KeyRange> marks = database.readMetadata(readOptions, iterator -> readTouchingMarks(iterator, range));
            if (!marks.isEmpty()) {
                deleteMarks(marks, batch);
                replacements.addRange(marks.getFirst());
                replacements.addRange(marks.getLast());
            }
        }
        isFlagStale = !replacements.isEmpty() || !markedRanges.isEmpty();
        changedRanges.getRanges().forEach(replacements::removeRange);
        markedRanges.getRanges().forEach(replacements::addRange);
        for (KeyRange mark : replacements.getRanges()) {
            batch.put(
                    database.metadata(),
                    encodeKey(mark),
                    mark.interval().start().bytes());
        }
        changedRanges.clear();
        markedRanges.clear();
    }

    /** Returns the marks that overlap or touch {@code range}. After {@link #MAX_POINT_DELETES}, it skips to the last ones. */
    private static List<KeyRange> readTouchingMarks(RocksIterator iterator, KeyRange range) throws RocksDBException {
        Position end = range.interval().end();
        List<KeyRange> marks = new ArrayList<>();
        iterator.seek(DamageMarks.encodeKey(range.keyPrefix(), range.interval().start()));
        KeyRange mark;
        while ((mark = DamageMarks.decodeMark(iterator)) != null && mark.touches(range)) {
            marks.add(mark);
            if (marks.size() == MAX_POINT_DELETES && mark.interval().end().isBefore(end)) {
                iterator.seekForPrev(DamageMarks.encodeKey(range.keyPrefix(), end));
            } else {
                iterator.next();
            }
        }
        return marks;
    }

    private void deleteMarks(List<KeyRange> marks, WriteBatch batch) throws RocksDBException {
        if (marks.size() > MAX_POINT_DELETES) {
            batch.deleteRange(
                    database.metadata(),
                    encodeKey(marks.getFirst()),
                    RecordCodec.getSuccessor(encodeKey(marks.getLast())));
            return;
        }
        for (KeyRange mark : marks) {
            batch.delete(database.metadata(), encodeKey(mark));
        }
    }

    private static byte[] encodeKey(KeyRange mark) {
        return DamageMarks.encodeKey(mark.keyPrefix(), mark.interval().end());
    }
}
