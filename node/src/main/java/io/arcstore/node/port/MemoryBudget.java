package io.arcstore.node.port;

import io.arcstore.model.Limits;

/**
 * Every byte limit of a node, derived from its {@code --memory}. The launcher makes half of that the heap, but leaves at least
 * 296 MiB for the store, the socket buffers and the JVM. The measurements are in journal/memory-budget.md.
 *
 * @param cacheBytes the cache of recently read roots
 * @param retainedLogBytes the applied entries that stay in memory for replicas that are behind
 * @param deduplicationBytes the recorded write results, and again the idempotency keys
 * @param bufferBytes the unit in which requests, results and frames in progress are limited
 * @param smallReplyBytes the largest result that never waits for a larger one
 * @param storeBytes the native memory of the store's memtables and block cache
 */
public record MemoryBudget(
        long cacheBytes,
        long retainedLogBytes,
        long deduplicationBytes,
        long bufferBytes,
        int smallReplyBytes,
        long storeBytes) {
    /** The smallest {@code --memory} that holds the JVM and requests of the sizes in {@link Limits}. */
    public static final long MIN_PROCESS_BYTES = 512 << 20;

    private static final long MIN_RESULT_VALUE_BYTES = 16 << 10;

    /** The heap at {@link #MIN_PROCESS_BYTES}. */
    public static final long MIN_HEAP_BYTES = 216 << 20;

    /** The heap that the largest requests need beyond their proportional share. Caches get none of it. */
    private static final long FIXED_HEAP_BYTES = 192 << 20;

    /** What the JVM's code, metadata and stacks need beyond their proportional share. It is taken from the store. */
    private static final long FIXED_NATIVE_BYTES = 128 << 20;

    private static final int CONNECTION_BYTES = 32 << 10;
    private static final int MAX_CONNECTION_COUNT = 16_384;
    private static final long MIN_CACHE_BYTES = 16 << 20;
    private static final long MIN_STORE_BYTES = 32 << 20;

    /** Returns the budget of a process whose heap is {@code heapBytes}. */
    public static MemoryBudget ofHeap(long heapBytes) {
        long cacheBytes = Math.max(MIN_CACHE_BYTES, (heapBytes - FIXED_HEAP_BYTES) * 2 / 5);
        return new MemoryBudget(
                cacheBytes,
                heapBytes / 8,
                Math.min(heapBytes / 8, cacheBytes / 2),
                Math.max(Limits.MAX_REPLY_BYTES, heapBytes / 32),
                256 << 10,
                Math.max(MIN_STORE_BYTES, heapBytes / 2 - FIXED_NATIVE_BYTES));
    }

    public MemoryBudget withCacheAndLogBytes(long newCacheBytes, long newRetainedLogBytes) {
        return new MemoryBudget(
                newCacheBytes, newRetainedLogBytes, newRetainedLogBytes, bufferBytes, smallReplyBytes, storeBytes);
    }

    public MemoryBudget withSmallReplyBytes(int newSmallReplyBytes) {
        return new MemoryBudget(
                cacheBytes, retainedLogBytes, deduplicationBytes, bufferBytes, newSmallReplyBytes, storeBytes);
    }

    /** Returns the limit of log records that wait for a sync: at least two of the largest writes. */
    public long getUnsyncedLogBytes() {
        return Math.max(2L * Limits.MAX_BATCH_BYTES, retainedLogBytes / 2);
    }

    /** Returns the limit of applied changes that the store has not written. */
    public long getUnwrittenBytes() {
        return Math.max(Limits.MAX_DOCUMENT_BYTES, retainedLogBytes / 4);
    }

    /** Returns the size of the unapplied entries of all arcs above which only small ones are accepted. */
    public long getUnappliedLogBytes() {
        return Math.max(bufferBytes, retainedLogBytes / 2);
    }

    /** Returns the size of the open cross-arc transactions above which only small ones begin. */
    public long getOpenTransactionBytes() {
        return bufferBytes / 2;
    }

    /** Returns the limit of decoded small entries, and of the documents that they wait for. */
    public long getApplyRunBytes() {
        return retainedLogBytes / 4;
    }

    /** Returns the limit for validating and evaluating large writes. It admits at most three evaluations, each on a reader thread. */
    public long getLargeWriteBytes() {
        return Math.min(retainedLogBytes, 8L * Limits.MAX_BATCH_BYTES);
    }

    /** Returns the size of recorded write results above which they expire early. Above twice that they are trimmed. */
    public long getWriteResultBytes() {
        return deduplicationBytes;
    }

    /** Returns the limit of the counter values and documents that are kept for retries. */
    public long getResultValueBytes() {
        return Math.max(MIN_RESULT_VALUE_BYTES, deduplicationBytes / 2);
    }

    public long getIdempotencyKeyBytes() {
        return deduplicationBytes;
    }

    /** Returns the limit of unanswered client requests. */
    public long getRequestBytes() {
        return 2 * bufferBytes;
    }

    /** Returns the limit of small results under construction, once for scans and once for reads across arcs. */
    public long getSmallReadBytes() {
        return bufferBytes;
    }

    /** Returns the limit of the other results under construction, once for scans and once for reads across arcs. */
    public long getLargeReadBytes() {
        return bufferBytes;
    }

    /** Returns the limit of each of: unsent responses, unsent peer frames and partly received peer frames. */
    public long getFrameBytes() {
        return 2 * bufferBytes;
    }

    /** Returns the unsent output, to clients or to peers, at which a node builds no further large result for them. */
    public long getLargeOutputBytes() {
        return retainedLogBytes / 4;
    }

    /** Returns the limit of open connections, whose buffers and TLS state are outside the heap. */
    public int getConnectionCount() {
        return (int) Math.min(MAX_CONNECTION_COUNT, 2 * retainedLogBytes / CONNECTION_BYTES);
    }
}
