package io.arcstore.node.port;

import io.arcstore.controller.MemberTree;
import java.util.concurrent.TimeUnit;

/**
 * The local tuning of a node. None of these values affects correctness; the simulator shrinks them to reach rare paths.
 *
 * @param checkpointBytes how many bytes are logged between two truncations of the shared log
 * @param maxDeduplicationEntries how many write results an arc keeps for retries; equal on all nodes
 * @param demotionNanos how long a voter is unreachable before it is demoted, and a node inactive before it is idle
 * @param treeFanOut the children of a node in the tree of members; equal on all nodes.
 */
public record NodeOptions(
        MemoryBudget memory,
        long checkpointBytes,
        int snapshotChunkBytes,
        int maxDeduplicationEntries,
        long demotionNanos,
        int treeFanOut) {

    /** Creates the options of a node with the smallest memory, apart from {@code cacheBytes} and {@code retainedLogBytes}. */
    public NodeOptions(
            long cacheBytes,
            long retainedLogBytes,
            long checkpointBytes,
            int snapshotChunkBytes,
            int maxDeduplicationEntries,
            long demotionNanos,
            int treeFanOut) {
        this(
                MemoryBudget.ofHeap(MemoryBudget.MIN_HEAP_BYTES).withCacheAndLogBytes(cacheBytes, retainedLogBytes),
                checkpointBytes,
                snapshotChunkBytes,
                maxDeduplicationEntries,
                demotionNanos,
                treeFanOut);
    }

    public NodeOptions withMemory(MemoryBudget newMemory) {
        return new NodeOptions(
                newMemory, checkpointBytes, snapshotChunkBytes, maxDeduplicationEntries, demotionNanos, treeFanOut);
    }

    /** Returns the production values for a process with {@code heapBytes} of heap. */
    public static NodeOptions createDefault(long heapBytes) {
        return new NodeOptions(
                MemoryBudget.ofHeap(heapBytes),
                Math.min(heapBytes / 4, 256 << 20),
                512 << 10,
                32_768,
                TimeUnit.SECONDS.toNanos(10),
                MemberTree.DEFAULT_FAN_OUT);
    }
}
