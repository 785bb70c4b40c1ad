package io.arcstore.bench.workload;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/**
 * The fingerprints of recently verified documents, so that identical bytes at the same root and key are not regenerated.
 *
 * <p>Thread-safe without locks: a race can lose or duplicate a fingerprint, but cannot add one that was never verified.
 */
final class VerifiedDocuments {
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    /** One page and four replaced documents, in two cache lines. */
    private static final int BUCKET_LENGTH = 16;

    /** 32 MiB. It is prime, so that the roots of any shard use all buckets. */
    private static final int MAX_BUCKET_COUNT = 262_139;

    private final Dataset dataset;
    private final int bucketCount;
    private final long[] fingerprints;

    VerifiedDocuments(Dataset dataset) {
        this.dataset = dataset;
        this.bucketCount = Math.min(dataset.shopperCount() + dataset.getSellerCount(), MAX_BUCKET_COUNT);
        this.fingerprints = new long[bucketCount * BUCKET_LENGTH];
    }

    /** Returns a 64-bit hash of {@code root}, {@code key} and every byte of {@code json}. */
    long computeFingerprint(Root root, long key, byte[] json) {
        return HASHER.hashBytesToLong(json) + dataset.hash(root, key);
    }

    boolean contains(Root root, long fingerprint) {
        int start = getBucketStart(root);
        for (int index = start; index < start + BUCKET_LENGTH; index++) {
            if (fingerprints[index] == fingerprint) {
                return true;
            }
        }
        return false;
    }

    /** Evicts the oldest fingerprint of the bucket. */
    void add(Root root, long fingerprint) {
        int start = getBucketStart(root);
        System.arraycopy(fingerprints, start, fingerprints, start + 1, BUCKET_LENGTH - 1);
        fingerprints[start] = fingerprint;
    }

    private int getBucketStart(Root root) {
        int ordinal = root.index() + (root.isSeller() ? dataset.shopperCount() : 0);
        return ordinal % bucketCount * BUCKET_LENGTH;
    }
}
