package io.arcstore.node.state;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Bounds the age of the results of one replica from below, by its monotonic clock. A result was committed before the replica first
 * saw it. This is not replicated state: a restart, a snapshot or a split loses it, which only delays an eviction.
 */
final class ResultAges {
    private final Deque<Sample> samples = new ArrayDeque<>();

    /** The results up to {@code index} existed at {@code nanos}. */
    private record Sample(long index, long nanos) {}

    /** Takes note of the newest result, and forgets the evicted ones. */
    void addSample(long newestIndex, long evictedIndex, long nowNanos) {
        while (!samples.isEmpty() && samples.getFirst().index() <= evictedIndex) {
            samples.removeFirst();
        }
        if (newestIndex > (samples.isEmpty() ? evictedIndex : samples.getLast().index())) {
            samples.addLast(new Sample(newestIndex, nowNanos));
        }
    }

    /** Returns the log index up to which the results are at least {@code ageNanos} old, or 0. */
    long findIndexOlderThan(long ageNanos, long nowNanos) {
        long index = 0;
        for (Sample sample : samples) {
            if (nowNanos - sample.nanos() < ageNanos) {
                break;
            }
            index = sample.index();
        }
        return index;
    }
}
