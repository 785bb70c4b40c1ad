package io.arcstore.node.store;

import io.arcstore.model.Stripe;
import io.arcstore.node.port.StoreOperation;
import io.arcstore.node.store.ScanExecutor.KnownInterval;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The cache of recently read roots, with second-chance eviction. It always agrees with the applied state. */
final class RootCache {
    private static final long MAX_ROOT_BYTES = 256 << 10;
    /** A root is dropped when writes have made it this much larger than twice what reads asked for. */
    private static final long GROWTH_ALLOWANCE_BYTES = 16 << 10;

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
        return root.scan(scans);
    }

    void apply(Keyspace keyspace, long rootHash, StoreOperation change) {
        CachedRoot root = roots.get(getKey(keyspace, rootHash));
        if (root != null) {
            long previousBytes = root.getByteCount();
            root.pendingFills.forEach(changes -> changes.add(change));
            root.apply(change);
            updateSize(root, previousBytes);
        }
    }

    /**
     * Prepares to cache a store read that will see every change so far, and perhaps later ones. The returned consumer
     * takes its outcome and repeats the later changes on top, which is harmless for those that the read has seen.
     */
    Consumer<List<KnownInterval>> startFill(Keyspace keyspace, long rootHash) {
        CachedRoot root = getOrCreateRoot(getKey(keyspace, rootHash));
        List<StoreOperation> changes = new ArrayList<>(0);
        root.pendingFills.add(changes);
        return knownIntervals -> {
            root.pendingFills.removeIf(other -> isSameObject(other, changes));
            if (isSameObject(roots.get(root.key), root)) {
                long previousBytes = root.getByteCount();
                knownIntervals.forEach(root::fill);
                changes.forEach(root::apply);
                root.filledBytes = root.getByteCount();
                updateSize(root, previousBytes);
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

    private void updateSize(CachedRoot root, long previousBytes) {
        if (root.getByteCount() > Math.min(MAX_ROOT_BYTES, 2 * root.filledBytes + GROWTH_ALLOWANCE_BYTES)) {
            root.clear();
        }
        byteCount += root.getByteCount() - previousBytes;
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
        return rootHash + keyspace.cacheId() * (Stripe.MAX_COUNT + 1) + keyspace.lane();
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean isSameObject(@Nullable Object first, Object second) {
        return first == second;
    }
}
