package io.arcstore.node.store;

import io.arcstore.storage.api.StoreOperation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The recently read parts of one root, as of the applied state. Writes are queued and merged by the next read, so a page
 * stays cached while orders arrive, and a write never pays for copying the root.
 */
final class CachedRoot {
    static final int MAX_ROOT_BYTES = 256 << 10;

    private static final int ROOT_OVERHEAD_BYTES = 120;
    private static final int CHANGE_OVERHEAD_BYTES = 128;

    /** More changes than this are merged without waiting for a read. */
    private static final int MAX_QUEUED_CHANGES = 64;
    /** A root that gets more changes than this between two reads is dropped, and so is a store read that misses as many. */
    private static final int MAX_UNREAD_CHANGES = 1024;

    /** A root is dropped when writes have made it this much larger than twice what reads asked for. */
    private static final int GROWTH_ALLOWANCE_BYTES = 16 << 10;

    final long key;
    boolean isReferenced;

    /** The array of a {@link PackedRoot}, held directly to save a cache miss. */
    private byte[] packedBytes = PackedRoot.EMPTY.bytes();

    private @Nullable List<StoreOperation.DocumentChange> queuedChanges;
    private int queuedBytes;
    private int unreadChangeCount;
    /** If it is 0, nothing is cached. */
    private int maxPackedBytes;

    /** For each store read in progress, the changes since it was requested. */
    private List<Fill> pendingFills = List.of();

    /** A store read that will see every change so far, and perhaps later ones. */
    static final class Fill {
        private final List<StoreOperation.DocumentChange> laterChanges = new ArrayList<>(0);

        private void recordChange(StoreOperation.DocumentChange change) {
            if (!isAbandoned()) {
                laterChanges.add(change);
            }
        }

        private boolean isAbandoned() {
            return laterChanges.size() > MAX_UNREAD_CHANGES;
        }
    }

    CachedRoot(long key) {
        this.key = key;
    }

    void prefetchBytes(int maxBytes) {
        new PackedRoot(packedBytes).prefetchBytes(maxBytes);
    }

    int getByteCount() {
        return ROOT_OVERHEAD_BYTES + packedBytes.length + queuedBytes;
    }

    /** Returns the content with every change so far. */
    PackedRoot readContent() {
        unreadChangeCount = 0;
        if (queuedChanges != null) {
            prefetchBytes(PackedRoot.MAX_PREFETCH_BYTES);
            finishEdit(startEdit());
        }
        return new PackedRoot(packedBytes);
    }

    void applyChange(StoreOperation.DocumentChange change) {
        for (Fill fill : pendingFills) {
            fill.recordChange(change);
        }
        if (maxPackedBytes == 0) {
            return;
        }
        if (change instanceof StoreOperation.PutDocument put) {
            if (!new PackedRoot(packedBytes).coversPosition(put.document().position())) {
                return;
            }
            queuedBytes += put.document().getByteCount();
        } else if (change instanceof StoreOperation.DeleteDocument delete
                && !new PackedRoot(packedBytes).coversPosition(delete.position())) {
            return;
        }
        if (queuedChanges == null) {
            queuedChanges = new ArrayList<>(2);
        }
        queuedChanges.add(change);
        queuedBytes += CHANGE_OVERHEAD_BYTES;
        if (++unreadChangeCount > MAX_UNREAD_CHANGES || queuedBytes > MAX_ROOT_BYTES) {
            clear();
        } else if (queuedChanges.size() > MAX_QUEUED_CHANGES) {
            finishEdit(startEdit());
        }
    }

    Fill startFill() {
        Fill fill = new Fill();
        if (pendingFills.isEmpty()) {
            pendingFills = new ArrayList<>(1);
        }
        pendingFills.add(fill);
        return fill;
    }

    /** Caches what the store read has seen, and repeats the later changes, which is harmless for those that it has seen. */
    void finishFill(Fill fill, PackedRoot known) {
        pendingFills.remove(fill);
        if (pendingFills.isEmpty()) {
            pendingFills = List.of();
        }
        if (known.bytes().length > MAX_ROOT_BYTES || fill.isAbandoned()) {
            return;
        }
        boolean wasEmpty = maxPackedBytes == 0;
        maxPackedBytes = MAX_ROOT_BYTES;
        if (wasEmpty && fill.laterChanges.isEmpty()) {
            setContent(known);
        } else {
            RootEditor editor = startEdit();
            editor.addIntervals(known);
            fill.laterChanges.forEach(editor::applyChange);
            finishEdit(editor);
        }
        maxPackedBytes = Math.min(maxPackedBytes, 2 * packedBytes.length + GROWTH_ALLOWANCE_BYTES);
    }

    private RootEditor startEdit() {
        RootEditor editor = new RootEditor(new PackedRoot(packedBytes));
        if (queuedChanges != null) {
            queuedChanges.forEach(editor::applyChange);
        }
        return editor;
    }

    private void finishEdit(RootEditor editor) {
        setContent(editor.pack());
        if (packedBytes.length > maxPackedBytes) {
            clear();
        }
    }

    private void clear() {
        setContent(PackedRoot.EMPTY);
        maxPackedBytes = 0;
    }

    private void setContent(PackedRoot packed) {
        packedBytes = packed.bytes();
        queuedChanges = null;
        queuedBytes = 0;
    }
}
