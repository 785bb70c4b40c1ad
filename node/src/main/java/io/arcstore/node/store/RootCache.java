package io.arcstore.node.store;

import io.arcstore.model.Stripe;
import io.arcstore.model.compression.DictionarySet;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import io.arcstore.storage.api.StoreOperation;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The cache of recently read roots. It agrees with the applied state, apart from the change that the event loop is making. It is
 * thread-safe, and scans hold no lock.
 */
final class RootCache {
    /** Room for 32 of the largest roots. */
    private static final long MIN_SHARD_BYTES = 8 << 20;

    private static final int MAX_SHARD_COUNT = 64;

    private final CacheShard[] shards;

    RootCache(long capacityBytes) {
        shards = new CacheShard[Integer.highestOneBit(Math.clamp(capacityBytes / MIN_SHARD_BYTES, 1, MAX_SHARD_COUNT))];
        Arrays.setAll(shards, _ -> new CacheShard(capacityBytes / shards.length));
    }

    /** Returns the results of {@code scans}, or null if they are large, depend on positions that are not cached, or need other dictionaries. */
    @Nullable
    List<ScanResult> scan(Keyspace keyspace, long rootHash, List<Scan> scans, DictionarySet dictionaries) {
        long key = getKey(keyspace, rootHash);
        PackedRoot content = getShard(key).readContent(key);
        return content == null ? null : content.runScans(scans, dictionaries);
    }

    void prefetchRoot(Keyspace keyspace, long rootHash) {
        long key = getKey(keyspace, rootHash);
        getShard(key).prefetchRoot(key);
    }

    void apply(Keyspace keyspace, long rootHash, StoreOperation.DocumentChange change) {
        long key = getKey(keyspace, rootHash);
        getShard(key).applyChange(key, change);
    }

    /** Prepares to cache a store read that will see every change so far. The returned consumer takes its outcome, on any thread. */
    Consumer<PackedRoot> startFill(Keyspace keyspace, long rootHash) {
        long key = getKey(keyspace, rootHash);
        return getShard(key).startFill(key);
    }

    /** The map of a shard uses the low bits of the same hash. */
    private CacheShard getShard(long key) {
        return shards[(int) (HashCommon.mix(key) >>> 56) & (shards.length - 1)];
    }

    /** For one root hash, distinct cache ids give distinct keys. Distinct roots that share a key hold disjoint intervals. */
    private static long getKey(Keyspace keyspace, long rootHash) {
        return rootHash + keyspace.cacheId() * (Stripe.MAX_COUNT + 1) + keyspace.keyPrefix();
    }
}
