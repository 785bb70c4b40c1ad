package io.arcstore.node.store;

import io.arcstore.model.Stripe;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import io.arcstore.storage.api.StoreOperation;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The cache of recently read roots, with second-chance eviction. It always agrees with the applied state. */
final class RootCache {
    private final long capacityBytes;
    private final Long2ObjectOpenHashMap<CachedRoot> roots = new Long2ObjectOpenHashMap<>();
    private final Deque<CachedRoot> evictionQueue = new ArrayDeque<>();
    private long byteCount;

    RootCache(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    @Nullable
    List<ScanResult> scan(Keyspace keyspace, long rootHash, List<Scan> scans) {
        CachedRoot root = roots.get(getKey(keyspace, rootHash));
        if (root == null) {
            return null;
        }
        root.isReferenced = true;
        int previousBytes = root.getByteCount();
        List<ScanResult> results = root.runScans(scans);
        addBytes(root.getByteCount() - previousBytes);
        return results;
    }

    void prefetchRoot(Keyspace keyspace, long rootHash) {
        CachedRoot root = roots.get(getKey(keyspace, rootHash));
        if (root != null) {
            root.prefetchBytes(1);
        }
    }

    void apply(Keyspace keyspace, long rootHash, StoreOperation.DocumentChange change) {
        CachedRoot root = roots.get(getKey(keyspace, rootHash));
        if (root != null) {
            int previousBytes = root.getByteCount();
            root.applyChange(change);
            addBytes(root.getByteCount() - previousBytes);
        }
    }

    /** Prepares to cache a store read that will see every change so far. The returned consumer takes its outcome. */
    Consumer<PackedRoot> startFill(Keyspace keyspace, long rootHash) {
        CachedRoot root = getOrCreateRoot(getKey(keyspace, rootHash));
        CachedRoot.Fill fill = root.startFill();
        return known -> {
            if (root.equals(roots.get(root.key))) {
                int previousBytes = root.getByteCount();
                root.finishFill(fill, known);
                addBytes(root.getByteCount() - previousBytes);
            }
        };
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

    /** For one root hash, distinct cache ids give distinct keys. Distinct roots that share a key hold disjoint intervals. */
    private static long getKey(Keyspace keyspace, long rootHash) {
        return rootHash + keyspace.cacheId() * (Stripe.MAX_COUNT + 1) + keyspace.keyPrefix();
    }
}
