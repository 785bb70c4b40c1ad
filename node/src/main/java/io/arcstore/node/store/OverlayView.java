package io.arcstore.node.store;

import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.api.RowSource;
import io.arcstore.storage.api.StoreOperation;
import io.arcstore.storage.api.StoreOperation.DeleteDocument;
import io.arcstore.storage.api.StoreOperation.DeleteInterval;
import io.arcstore.storage.api.StoreOperation.PutDocument;
import io.arcstore.storage.api.StoreView;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One key prefix of a view of the store, with changes on top that the store has not written yet. */
final class OverlayView implements StoreView {
    private final StoreView stored;
    private final int keyPrefix;
    /** The last change of each document, which is empty for a deletion. It overrides {@link #deletedIntervals}. */
    private final NavigableMap<Position, Optional<StoredDocument>> documents = new TreeMap<>();

    private final IntervalSet deletedIntervals = new IntervalSet();

    private OverlayView(StoreView stored, int keyPrefix) {
        this.stored = stored;
        this.keyPrefix = keyPrefix;
    }

    /** Adds those of {@code changes}, newest batch first, that follow the {@code batchCount} batches in {@code stored}. */
    static StoreView create(StoreView stored, long batchCount, int keyPrefix, List<RootChanges> changes) {
        OverlayView overlay = new OverlayView(stored, keyPrefix);
        for (RootChanges newest : changes) {
            for (RootChanges node = newest; node != null && node.batchNumber() > batchCount; node = node.earlier()) {
                if (node.last().keyPrefix() == keyPrefix) {
                    overlay.addEarlierChange(node.last());
                }
            }
        }
        return overlay.documents.isEmpty() && overlay.deletedIntervals.isEmpty() ? stored : overlay;
    }

    @Override
    public void prefetchInterval(int intervalKeyPrefix, Interval interval) {
        stored.prefetchInterval(intervalKeyPrefix, interval);
    }

    @Override
    public @Nullable StoredDocument findDocument(int documentKeyPrefix, Position position) {
        checkKeyPrefix(documentKeyPrefix);
        Optional<StoredDocument> changed = documents.get(position);
        if (changed != null) {
            return changed.orElse(null);
        }
        return deletedIntervals.findContaining(position) == null ? stored.findDocument(keyPrefix, position) : null;
    }

    @Override
    public DocumentCursor openCursor(int cursorKeyPrefix, Interval interval, boolean isDescending) {
        checkKeyPrefix(cursorKeyPrefix);
        var changes = documents.subMap(interval.start(), true, interval.end(), false);
        return new MergingCursor(
                stored.openCursor(keyPrefix, interval, isDescending),
                isDescending ? changes.descendingMap() : changes,
                isDescending);
    }

    @Override
    public DocumentCursor openCursorIgnoringMarks(int cursorKeyPrefix, Interval interval) {
        checkKeyPrefix(cursorKeyPrefix);
        return new MergingCursor(
                stored.openCursorIgnoringMarks(keyPrefix, interval),
                documents.subMap(interval.start(), true, interval.end(), false),
                false);
    }

    @Override
    public @Nullable Interval findDamagedInterval(int intervalKeyPrefix, Interval interval) {
        return stored.findDamagedInterval(intervalKeyPrefix, interval);
    }

    /** Returns the written rows. Only {@link BufferedRows#captureRows} adds the unwritten ones. */
    @Override
    public RowSource getRowSource() {
        return stored.getRowSource();
    }

    private void checkKeyPrefix(int requestedKeyPrefix) {
        if (requestedKeyPrefix != keyPrefix) {
            throw new IllegalArgumentException(
                    "key prefix is " + requestedKeyPrefix + "; this view holds only key prefix " + keyPrefix);
        }
    }

    private void addEarlierChange(StoreOperation.DocumentChange change) {
        switch (change) {
            case PutDocument put -> {
                if (deletedIntervals.findContaining(put.document().position()) == null) {
                    documents.putIfAbsent(put.document().position(), Optional.of(put.document()));
                }
            }
            case DeleteDocument delete -> documents.putIfAbsent(delete.position(), Optional.empty());
            case DeleteInterval delete -> deletedIntervals.add(delete.interval());
        }
    }

    private final class MergingCursor implements DocumentCursor {
        private final DocumentCursor storedCursor;
        /** In the order of the cursor. */
        private final NavigableMap<Position, Optional<StoredDocument>> changes;

        private final boolean isDescending;
        private Map.@Nullable Entry<Position, Optional<StoredDocument>> nextChange;
        private @Nullable Position nextStored;
        /** Whether {@link #storedCursor} must advance to find {@link #nextStored}. */
        private boolean isStoredConsumed = true;
        /** Null if the current document is that of {@link #storedCursor}. */
        private @Nullable StoredDocument changedDocument;

        MergingCursor(
                DocumentCursor storedCursor,
                NavigableMap<Position, Optional<StoredDocument>> changes,
                boolean isDescending) {
            this.storedCursor = storedCursor;
            this.changes = changes;
            this.isDescending = isDescending;
            this.nextChange = changes.firstEntry();
        }

        @Override
        public @Nullable Position advance() {
            changedDocument = null;
            while (changedDocument == null) {
                if (isStoredConsumed) {
                    nextStored = advanceStored();
                }
                var change = nextChange;
                if (change == null || (nextStored != null && precedes(nextStored, change.getKey()))) {
                    isStoredConsumed = nextStored != null;
                    return nextStored;
                }
                isStoredConsumed = change.getKey().equals(nextStored);
                changedDocument = change.getValue().orElse(null);
                nextChange = changes.higherEntry(change.getKey());
            }
            return changedDocument.position();
        }

        @Override
        public StoredDocument getDocument() {
            return changedDocument == null ? storedCursor.getDocument() : changedDocument;
        }

        @Override
        public void skipTo(Position boundary) {
            nextChange = isDescending ? changes.higherEntry(boundary) : changes.ceilingEntry(boundary);
            if (isStoredConsumed || (nextStored != null && nextStored.isBefore(boundary) != isDescending)) {
                storedCursor.skipTo(boundary);
                isStoredConsumed = true;
            }
        }

        @Override
        public void close() {
            storedCursor.close();
        }

        private boolean precedes(Position first, Position second) {
            return isDescending ? second.isBefore(first) : first.isBefore(second);
        }

        private @Nullable Position advanceStored() {
            while (true) {
                Position position = storedCursor.advance();
                Interval deleted = position == null ? null : deletedIntervals.findContaining(position);
                if (deleted == null) {
                    return position;
                }
                storedCursor.skipTo(isDescending ? deleted.start() : deleted.end());
            }
        }
    }
}
