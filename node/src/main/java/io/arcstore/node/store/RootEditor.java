package io.arcstore.node.store;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.store.ScanExecutor.KnownInterval;
import io.arcstore.storage.api.StoreOperation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;

/** Builds the next version of a {@link PackedRoot}. */
final class RootEditor {
    private static final Comparator<PackedRoot.Document> POSITION_ORDER =
            Comparator.comparing(PackedRoot.Document::position);
    private static final ByteBuffer NO_ENCODING = ByteBuffer.allocate(0);

    private final List<Interval> intervals;
    private final List<PackedRoot.Document> documents;

    RootEditor(PackedRoot root) {
        intervals = root.unpackIntervals();
        documents = root.unpackDocuments();
    }

    PackedRoot pack() {
        return PackedRoot.pack(intervals, documents);
    }

    /** Returns a root with exactly {@code knownIntervals}. Any thread may call it. */
    static PackedRoot packIntervals(List<KnownInterval> knownIntervals) {
        RootEditor editor = new RootEditor(PackedRoot.EMPTY);
        for (KnownInterval known : knownIntervals) {
            List<PackedRoot.Document> encoded =
                    new ArrayList<>(known.documents().size());
            known.documents().forEach(document -> encoded.add(PackedRoot.Document.encode(document)));
            editor.addInterval(known.interval(), encoded);
        }
        return editor.pack();
    }

    /** Replaces the content of each interval of {@code added}. */
    void addIntervals(PackedRoot added) {
        RootEditor source = new RootEditor(added);
        source.intervals.forEach(interval -> addInterval(interval, source.selectDocuments(interval)));
    }

    private void addInterval(Interval interval, List<PackedRoot.Document> content) {
        Interval merged = interval;
        List<PackedRoot.Document> replaced = selectDocuments(merged);
        replaced.clear();
        replaced.addAll(content);
        for (Iterator<Interval> iterator = intervals.iterator(); iterator.hasNext(); ) {
            Interval other = iterator.next();
            if (!other.end().isBefore(merged.start()) && !merged.end().isBefore(other.start())) {
                merged = new Interval(
                        Position.min(merged.start(), other.start()), Position.max(merged.end(), other.end()));
                iterator.remove();
            }
        }
        intervals.add(merged);
    }

    void applyChange(StoreOperation.DocumentChange change) {
        switch (change) {
            case StoreOperation.PutDocument put -> putDocument(put.document());
            case StoreOperation.DeleteDocument delete ->
                selectDocuments(Interval.ofDocument(delete.position())).clear();
            case StoreOperation.DeleteInterval delete ->
                selectDocuments(delete.interval()).clear();
        }
    }

    private void putDocument(StoredDocument document) {
        for (int index = 0; index < intervals.size(); index++) {
            if (intervals.get(index).contains(document.position())) {
                List<PackedRoot.Document> replaced = selectDocuments(Interval.ofDocument(document.position()));
                boolean isNew = replaced.isEmpty();
                replaced.clear();
                replaced.add(PackedRoot.Document.encode(document));
                if (isNew
                        && !document.position().startsWith(intervals.get(index).start())) {
                    slideWindow(index);
                }
            }
        }
    }

    /** An interval that starts at a document holds the last few of a collection, so a new one displaces the lowest. */
    private void slideWindow(int intervalIndex) {
        Interval interval = intervals.get(intervalIndex);
        List<PackedRoot.Document> window = selectDocuments(interval);
        if (window.getFirst().position().equals(interval.start())) {
            window.removeFirst();
            intervals.set(intervalIndex, new Interval(window.getFirst().position(), interval.end()));
        }
    }

    private List<PackedRoot.Document> selectDocuments(Interval interval) {
        int low = findIndex(interval.start());
        return documents.subList(low, Math.max(low, findIndex(interval.end())));
    }

    private int findIndex(Position boundary) {
        int index =
                Collections.binarySearch(documents, new PackedRoot.Document(boundary, 0, NO_ENCODING), POSITION_ORDER);
        return index < 0 ? -1 - index : index;
    }
}
