package io.arcstore.verification.simulation.environment;

import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.Usage;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.storage.api.StoreOperation.MarkDamaged;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** One immutable version of the documents and rows of a store. Versions share their structure. */
public final class DocumentTable implements StoreView {
    static final DocumentTable EMPTY = new DocumentTable(List.of(), RowTable.EMPTY, TreePMap.empty());

    private final List<TreePMap<Position, StoredDocument>> keyPrefixes;

    private final RowTable rows;

    /** The damaged intervals by key prefix and start position. They neither overlap nor touch, and no inner map is empty. */
    private final TreePMap<Integer, TreePMap<Position, Interval>> marks;

    private DocumentTable(
            List<TreePMap<Position, StoredDocument>> keyPrefixes,
            RowTable rows,
            TreePMap<Integer, TreePMap<Position, Interval>> marks) {
        this.rows = rows;
        this.keyPrefixes = keyPrefixes;
        this.marks = marks;
    }

    @Override
    public @Nullable StoredDocument findDocument(int keyPrefix, Position position) {
        checkIntact(keyPrefix, Interval.ofDocument(position));
        return keyPrefix < keyPrefixes.size() ? keyPrefixes.get(keyPrefix).get(position) : null;
    }

    @Override
    public DocumentCursor openCursor(int keyPrefix, Interval interval, boolean isDescending) {
        if (interval.isEmpty()) {
            throw new IllegalArgumentException("the interval of a cursor must not be empty, but is " + interval);
        }
        return new Cursor(keyPrefix, interval, isDescending);
    }

    @Override
    public DocumentCursor openCursorIgnoringMarks(int keyPrefix, Interval interval) {
        return removeAllMarks().openCursor(keyPrefix, interval, false);
    }

    @Override
    public @Nullable Interval findDamagedInterval(int keyPrefix, Interval interval) {
        TreePMap<Position, Interval> prefixMarks = getMarks(keyPrefix);
        return Stream.of(prefixMarks.floorEntry(interval.start()), prefixMarks.higherEntry(interval.start()))
                .filter(entry -> entry != null && entry.getValue().overlaps(interval))
                .map(entry -> entry.getValue().intersect(interval))
                .findFirst()
                .orElse(null);
    }

    @Override
    public RowTable getRowSource() {
        return rows;
    }

    DocumentTable withRows(RowTable changedRows) {
        return new DocumentTable(keyPrefixes, changedRows, marks);
    }

    DocumentTable removeAllMarks() {
        return new DocumentTable(keyPrefixes, rows, TreePMap.empty());
    }

    boolean hasDamage() {
        return !marks.isEmpty();
    }

    public List<StoredDocument> getDocuments(int keyPrefix, Interval interval) {
        return List.copyOf(getRange(keyPrefix, interval).values());
    }

    public int getDocumentCount() {
        return keyPrefixes.stream().mapToInt(Map::size).sum();
    }

    Usage measureUsage(int keyPrefix, Interval interval) {
        NavigableMap<Position, StoredDocument> range = getRange(keyPrefix, interval);
        long byteCount = 0;
        for (StoredDocument document : range.values()) {
            byteCount += document.getByteCount();
        }
        return new Usage(range.size(), byteCount);
    }

    /** Returns the table after {@code operation}: this one if it concerns neither documents nor rows. */
    DocumentTable apply(StoreOperation operation) {
        if (operation instanceof MarkDamaged mark) {
            return changeMarks(mark.keyPrefix(), mark.interval(), IntervalSet::add);
        }
        return switch (operation) {
            case StoreOperation.PutDocument put ->
                changeKeyPrefix(
                                put.keyPrefix(),
                                keyPrefix -> keyPrefix.plus(put.document().position(), put.document()))
                        .removeMarks(
                                put.keyPrefix(),
                                Interval.ofDocument(put.document().position()));
            case StoreOperation.DeleteDocument delete ->
                changeKeyPrefix(delete.keyPrefix(), keyPrefix -> keyPrefix.minus(delete.position()))
                        .removeMarks(delete.keyPrefix(), Interval.ofDocument(delete.position()));
            case StoreOperation.DeleteInterval delete ->
                changeKeyPrefix(
                                delete.keyPrefix(),
                                keyPrefix -> keyPrefix.minusAll(getRange(delete.keyPrefix(), delete.interval())
                                        .keySet()))
                        .removeMarks(delete.keyPrefix(), delete.interval());
            case StoreOperation.PutRow put -> withRows(rows.putRow(put.row()));
            case StoreOperation.DeleteRow delete -> withRows(rows.deleteRow(delete.key()));
            case StoreOperation.PurgeRows purge -> {
                DocumentTable purged = withRows(rows.deleteRows(purge::deletesRow));
                for (int keyPrefix : purge.listMarkPrefixes()) {
                    purged = purged.removeMarks(keyPrefix, purge.extent().interval());
                }
                yield purged;
            }
            default -> this;
        };
    }

    private DocumentTable changeKeyPrefix(int keyPrefix, UnaryOperator<TreePMap<Position, StoredDocument>> change) {
        List<TreePMap<Position, StoredDocument>> copy = new ArrayList<>(keyPrefixes);
        while (copy.size() <= keyPrefix) {
            copy.add(TreePMap.empty());
        }
        copy.set(keyPrefix, change.apply(copy.get(keyPrefix)));
        return new DocumentTable(copy, rows, marks);
    }

    private DocumentTable removeMarks(int keyPrefix, Interval interval) {
        return marks.isEmpty() ? this : changeMarks(keyPrefix, interval, IntervalSet::remove);
    }

    /** Applies {@code change} only to the marks adjacent to {@code interval}, because writes can split a mark into thousands. */
    private DocumentTable changeMarks(int keyPrefix, Interval interval, BiConsumer<IntervalSet, Interval> change) {
        if (interval.isEmpty()) {
            return this;
        }
        TreePMap<Position, Interval> prefixMarks = getMarks(keyPrefix);
        Position firstStart = Objects.requireNonNullElse(prefixMarks.lowerKey(interval.start()), interval.start());
        TreePMap<Position, Interval> adjacentMarks = prefixMarks.subMap(firstStart, true, interval.end(), true);
        IntervalSet changedMarks = IntervalSet.copyOf(adjacentMarks.values());
        change.accept(changedMarks, interval);
        prefixMarks = prefixMarks.minusAll(adjacentMarks.keySet());
        for (Interval mark : changedMarks.toList()) {
            prefixMarks = prefixMarks.plus(mark.start(), mark);
        }
        return new DocumentTable(
                keyPrefixes, rows, prefixMarks.isEmpty() ? marks.minus(keyPrefix) : marks.plus(keyPrefix, prefixMarks));
    }

    private TreePMap<Position, Interval> getMarks(int keyPrefix) {
        return marks.getOrDefault(keyPrefix, TreePMap.empty());
    }

    private void checkIntact(int keyPrefix, Interval interval) {
        Interval damaged = marks.isEmpty() ? null : findDamagedInterval(keyPrefix, interval);
        if (damaged != null) {
            throw new DamagedDataException(damaged + " of key prefix " + keyPrefix + " is damaged");
        }
    }

    private NavigableMap<Position, StoredDocument> getRange(int keyPrefix, Interval interval) {
        return keyPrefix >= keyPrefixes.size() || interval.isEmpty()
                ? Collections.emptyNavigableMap()
                : keyPrefixes.get(keyPrefix).subMap(interval.start(), true, interval.end(), false);
    }

    private final class Cursor implements DocumentCursor {
        private final int keyPrefix;
        private final Interval interval;
        private final NavigableMap<Position, StoredDocument> range;
        private final boolean isDescending;

        /** The next document is the first at or after this position or, if descending, the last before it. */
        private Position boundary;

        private @Nullable StoredDocument current;

        Cursor(int keyPrefix, Interval interval, boolean isDescending) {
            this.keyPrefix = keyPrefix;
            this.interval = interval;
            this.range = getRange(keyPrefix, interval);
            this.isDescending = isDescending;
            this.boundary = isDescending ? Position.MAX.getSubtreeEnd() : Position.MIN;
        }

        @Override
        public @Nullable Position advance() {
            Map.Entry<Position, StoredDocument> entry =
                    isDescending ? range.lowerEntry(boundary) : range.ceilingEntry(boundary);
            current = entry == null ? null : entry.getValue();
            Interval passed = isDescending
                    ? new Interval(entry == null ? interval.start() : entry.getKey(), boundary)
                    : new Interval(
                            boundary,
                            entry == null ? interval.end() : entry.getKey().getSuccessor());
            checkIntact(keyPrefix, passed.intersect(interval));
            if (entry == null) {
                return null;
            }
            boundary = isDescending ? passed.start() : passed.end();
            return entry.getKey();
        }

        @Override
        public StoredDocument getDocument() {
            return Objects.requireNonNull(current, "the cursor is not at a document");
        }

        @Override
        public void skipTo(Position newBoundary) {
            if (isDescending ? boundary.isBefore(newBoundary) : newBoundary.isBefore(boundary)) {
                throw new IllegalArgumentException("boundary " + newBoundary + " is behind the cursor at " + boundary);
            }
            boundary = newBoundary;
        }

        @Override
        public void close() {}
    }
}
