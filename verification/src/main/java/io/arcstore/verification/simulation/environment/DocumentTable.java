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
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** One immutable version of the documents of a store. Versions share their structure. */
public final class DocumentTable implements StoreView {
    static final DocumentTable EMPTY = new DocumentTable(List.of(), List.of());

    private final List<TreePMap<Position, StoredDocument>> keyPrefixes;

    private final List<MarkDamaged> marks;

    private DocumentTable(List<TreePMap<Position, StoredDocument>> keyPrefixes, List<MarkDamaged> marks) {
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
        return marks.stream()
                .filter(mark -> mark.keyPrefix() == keyPrefix && mark.interval().overlaps(interval))
                .map(mark -> mark.interval().intersect(interval))
                .min(Comparator.comparing(Interval::start))
                .orElse(null);
    }

    DocumentTable removeAllMarks() {
        return new DocumentTable(keyPrefixes, List.of());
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

    /** Returns the table after {@code operation}: this one if it does not concern documents. */
    DocumentTable apply(StoreOperation operation) {
        if (operation instanceof MarkDamaged mark) {
            return changeMarks(mark.keyPrefix(), marked -> marked.add(mark.interval()));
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
            default -> this;
        };
    }

    private DocumentTable changeKeyPrefix(int keyPrefix, UnaryOperator<TreePMap<Position, StoredDocument>> change) {
        List<TreePMap<Position, StoredDocument>> copy = new ArrayList<>(keyPrefixes);
        while (copy.size() <= keyPrefix) {
            copy.add(TreePMap.empty());
        }
        copy.set(keyPrefix, change.apply(copy.get(keyPrefix)));
        return new DocumentTable(copy, marks);
    }

    private DocumentTable removeMarks(int keyPrefix, Interval interval) {
        return marks.isEmpty() ? this : changeMarks(keyPrefix, marked -> marked.remove(interval));
    }

    private DocumentTable changeMarks(int keyPrefix, Consumer<IntervalSet> change) {
        IntervalSet marked = new IntervalSet();
        List<MarkDamaged> changed = new ArrayList<>();
        for (MarkDamaged mark : marks) {
            if (mark.keyPrefix() == keyPrefix) {
                marked.add(mark.interval());
            } else {
                changed.add(mark);
            }
        }
        change.accept(marked);
        marked.toList().forEach(interval -> changed.add(new MarkDamaged(keyPrefix, interval)));
        return new DocumentTable(keyPrefixes, changed);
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
