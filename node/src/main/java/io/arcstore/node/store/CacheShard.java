package io.arcstore.node.store;

import io.arcstore.storage.api.StoreOperation;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A part of the {@link RootCache} under one lock, with second-chance eviction. */
final class CacheShard {
    private final long capacityBytes;
    private final Long2ObjectOpenHashMap<CachedRoot> roots = new Long2ObjectOpenHashMap<>();
    private final Deque<CachedRoot> evictionQueue = new ArrayDeque<>();
    private long byteCount;

    CacheShard(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    synchronized @Nullable PackedRoot readContent(long key) {
        CachedRoot root = roots.get(key);
        if (root == null) {
            return null;
        }
        root.isReferenced = true;
        int previousBytes = root.getByteCount();
        PackedRoot content = root.readContent();
        addBytes(root.getByteCount() - previousBytes);
        return content;
    }

    synchronized void prefetchRoot(long key) {
        CachedRoot root = roots.get(key);
        if (root != null) {
            root.prefetchBytes(1);
        }
    }

    synchronized void applyChange(long key, StoreOperation.DocumentChange change) {
        CachedRoot root = roots.get(key);
        if (root != null) {
            int previousBytes = root.getByteCount();
            root.applyChange(change);
            addBytes(root.getByteCount() - previousBytes);
        }
    }

    synchronized Consumer<PackedRoot> startFill(long key) {
        CachedRoot root = getOrCreateRoot(key);
        CachedRoot.Fill fill = root.startFill();
        return known -> finishFill(root, fill, known);
    }

    /** An evicted root has stopped recording changes, so its fills are discarded. */
    private synchronized void finishFill(CachedRoot root, CachedRoot.Fill fill, PackedRoot known) {
        if (root.equals(roots.get(root.key))) {
            int previousBytes = root.getByteCount();
            root.finishFill(fill, known);
            addBytes(root.getByteCount() - previousBytes);
        }
    }

    private CachedRoot getOrCreateRoot(long key) {
        CachedRoot root = roots.get(key);
        if (root == null) {
            root = new CachedRoot(key);
            roots.put(key, root);
            evictionQueue.addLast(root);
            byteCount += root.getByteCount();
        }
        return root;
    }

    private void addBytes(int delta) {
        byteCount += delta;
        while (byteCount > capacityBytes && !evictionQueue.isEmpty()) {
            CachedRoot oldest = evictionQueue.removeFirst();
            if (oldest.isReferenced) {
                oldest.isReferenced = false;
                evictionQueue.addLast(oldest);
            } else {
                roots.remove(oldest.key);
                byteCount -= oldest.getByteCount();
            }
        }
    }
}
