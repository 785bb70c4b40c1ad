package io.arcstore.server.net;

import java.util.concurrent.TimeUnit;

/**
 * Chooses how many I/O threads serve the clients. With none, the loop of the node does, which costs the least CPU. Every further thread
 * costs wake-ups, so one is added only when a loop is busy enough to delay pages. See journal/io-threads.md.
 */
final class IoThreadPolicy {
    /** The share of a core above which a loop gets relief. */
    private static final double MAX_UTILIZATION = 0.6;
    /** A thread is retired only if the others would stay below this. */
    private static final double MAX_MERGED_UTILIZATION = 0.45;

    /** The same for the last thread, without which the loop of the node needs a fifth less than the two. */
    private static final double MAX_MERGED_NODE_UTILIZATION = 0.55;

    private static final int GROWTH_SAMPLE_COUNT = 2;
    private static final long SHRINK_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The buffers that the allocator keeps for each thread are native memory, which follows the heap. */
    private static final long HEAP_BYTES_PER_THREAD = 128 << 20;

    private final int maxThreadCount;
    private int threadCount;
    private int busySampleCount;
    private long surplusNanos;

    IoThreadPolicy(int maxThreadCount) {
        this.maxThreadCount = maxThreadCount;
    }

    /** One core is left to the loop of the node. */
    static int computeMaxThreadCount(int coreCount, long heapBytes) {
        return (int) Math.min(coreCount - 1, heapBytes / HEAP_BYTES_PER_THREAD);
    }

    /**
     * Returns the thread count after one more sample.
     *
     * @param nodeUtilization the cores that the loop of the node has used
     * @param ioUtilization the cores that all I/O threads together have used
     */
    int updateThreadCount(double nodeUtilization, double ioUtilization, long sampleNanos) {
        boolean isBusy =
                threadCount == 0 ? nodeUtilization > MAX_UTILIZATION : ioUtilization > threadCount * MAX_UTILIZATION;
        boolean hasSurplus = threadCount == 1
                ? nodeUtilization + ioUtilization < MAX_MERGED_NODE_UTILIZATION
                : ioUtilization < (threadCount - 1) * MAX_MERGED_UTILIZATION;
        busySampleCount = isBusy ? busySampleCount + 1 : 0;
        surplusNanos = hasSurplus ? surplusNanos + sampleNanos : 0;
        if (busySampleCount >= GROWTH_SAMPLE_COUNT) {
            busySampleCount = 0;
            threadCount = Math.min(
                    maxThreadCount, Math.max(threadCount + 1, (int) Math.ceil(ioUtilization / MAX_UTILIZATION)));
        } else if (surplusNanos >= SHRINK_DELAY_NANOS) {
            surplusNanos = 0;
            threadCount = Math.clamp(
                    (int) Math.ceil(ioUtilization / MAX_MERGED_UTILIZATION),
                    Math.min(1, threadCount - 1),
                    threadCount - 1);
        }
        return threadCount;
    }
}
