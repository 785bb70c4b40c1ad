package io.arcstore.node.store;

import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.port.DocumentCursor;
import io.arcstore.node.port.StoreOperation;
import io.arcstore.node.port.StoreOperation.DeleteDocument;
import io.arcstore.node.port.StoreOperation.DeleteInterval;
import io.arcstore.node.port.StoreOperation.PutDocument;
import io.arcstore.node.port.StoreView;
import io.arcstore.node.store.ScanExecutor.KnownInterval;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The recently read parts of one root: disjoint intervals, with every document in them as of the applied state. Writes
 * update it in place, so a page stays cached while orders arrive.
 */
final class CachedRoot {
    private static final int ROOT_OVERHEAD_BYTES = 200;
    private static final int INTERVAL_OVERHEAD_BYTES = 160;
    private static final int DOCUMENT_OVERHEAD_BYTES = 88;

    final long key;
    /** For each store read in progress, the changes since it was requested. */
    final List<List<StoreOperation>> pendingFills = new ArrayList<>(0);

    private final List<Interval> intervals = new ArrayList<>(0);
    private final List<StoredDocument> documents = new ArrayList<>(0);
    private long documentBytes;
    /** The size after the last fill. */
    long filledBytes;

    boolean isReferenced;

    CachedRoot(long key) {
        this.key = key;
    }

    long getByteCount() {
        return ROOT_OVERHEAD_BYTES + (long) intervals.size() * INTERVAL_OVERHEAD_BYTES + documentBytes;
    }

    void clear() {
        intervals.clear();
        documents.clear();
        documentBytes = 0;
    }

    /** Returns the results of {@code scans}, or null if they depend on positions outside the cached intervals. */
    @Nullable
    List<ScanResult> scan(List<Scan> scans) {
        View view = new View();
        List<ScanResult> results =
                ScanExecutor.runScans(view, 0, scans, Limits.MAX_REPLY_BYTES - Limits.MAX_DOCUMENT_BYTES);
        return view.hasMissed ? null : results;
    }

    void fill(KnownInterval known) {
        Interval merged = known.interval();
        int index = removeDocuments(merged);
        documents.addAll(index, known.documents());
        known.documents().forEach(document -> documentBytes += getCachedBytes(document));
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

    void apply(StoreOperation change) {
        switch (change) {
            case PutDocument put -> putDocument(put.document());
            case DeleteDocument delete -> removeDocuments(Interval.ofDocument(delete.position()));
            case DeleteInterval delete -> removeDocuments(delete.interval());
            default -> throw new IllegalArgumentException("expected a change of documents, but got " + change);
        }
    }

    private void putDocument(StoredDocument document) {
        if (findInterval(document.position(), false) == null) {
            return;
        }
        int index = findIndex(document.position());
        if (index < documents.size() && documents.get(index).position().equals(document.position())) {
            documentBytes -= getCachedBytes(documents.set(index, document));
        } else {
            documents.add(index, document);
        }
        documentBytes += getCachedBytes(document);
    }

    /** Removes the documents of {@code interval} and returns the index at which they were. */
    private int removeDocuments(Interval interval) {
        int index = findIndex(interval.start());
        List<StoredDocument> removed = documents.subList(index, Math.max(index, findIndex(interval.end())));
        removed.forEach(document -> documentBytes -= getCachedBytes(document));
        removed.clear();
        return index;
    }

    /** Returns the cached interval that holds {@code boundary} or, with {@code isEnd}, the positions just before it. */
    private @Nullable Interval findInterval(Position boundary, boolean isEnd) {
        for (Interval interval : intervals) {
            if (isEnd
                    ? interval.start().isBefore(boundary) && !interval.end().isBefore(boundary)
                    : interval.contains(boundary)) {
                return interval;
            }
        }
        return null;
    }

    /** Returns the index of the first document that is not before {@code boundary}. */
    private int findIndex(Position boundary) {
        int low = 0;
        int high = documents.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (documents.get(middle).position().isBefore(boundary)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static long getCachedBytes(StoredDocument document) {
        return (long) document.getByteCount() + DOCUMENT_OVERHEAD_BYTES;
    }

    /** Answers as if nothing existed outside the cached intervals, and records when that was relied on. */
    private final class View implements StoreView {
        boolean hasMissed;

        @Override
        public @Nullable StoredDocument findDocument(int lane, Position position) {
            int index = findIndex(position);
            if (index < documents.size() && documents.get(index).position().equals(position)) {
                return documents.get(index);
            }
            hasMissed |= findInterval(position, false) == null;
            return null;
        }

        @Override
        public DocumentCursor openCursor(int lane, Interval interval, boolean isDescending) {
            Interval cached = findInterval(isDescending ? interval.end() : interval.start(), isDescending);
            if (cached == null) {
                return new Cursor(this, 0, 0, isDescending, false);
            }
            Interval available = cached.intersect(interval);
            return new Cursor(
                    this,
                    findIndex(available.start()),
                    findIndex(available.end()),
                    isDescending,
                    cached.encloses(interval));
        }
    }

    /** Iterates over the document indexes from {@code low} (inclusive) to {@code high} (exclusive). */
    private final class Cursor implements DocumentCursor {
        private final View view;
        private final boolean isDescending;
        private final boolean isComplete;
        private int low;
        private int high;
        private int current;

        Cursor(View view, int low, int high, boolean isDescending, boolean isComplete) {
            this.view = view;
            this.low = low;
            this.high = high;
            this.isDescending = isDescending;
            this.isComplete = isComplete;
        }

        @Override
        public @Nullable Position advance() {
            if (low >= high) {
                view.hasMissed |= !isComplete;
                return null;
            }
            current = isDescending ? --high : low++;
            return getDocument().position();
        }

        @Override
        public StoredDocument getDocument() {
            return documents.get(current);
        }

        @Override
        public void skipTo(Position boundary) {
            if (isDescending) {
                high = Math.min(high, findIndex(boundary));
            } else {
                low = Math.max(low, findIndex(boundary));
            }
        }

        @Override
        public void close() {}
    }
}
