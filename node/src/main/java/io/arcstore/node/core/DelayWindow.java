package io.arcstore.node.core;

import io.arcstore.protocol.DelayReport.Tail;
import java.util.Arrays;

/** The longest delay of each of the last rounds of heartbeats. A single stall fills one or two of them, however long it is. */
final class DelayWindow {
    private static final int ROUND_COUNT = 20;
    private static final int RARE_ROUND_COUNT = 2;
    private static final int FREQUENT_ROUND_COUNT = 6;

    private final long[] samples = new long[ROUND_COUNT];
    private final long[] sortedSamples = new long[ROUND_COUNT];
    private int nextIndex;

    void addSample(long micros) {
        samples[nextIndex] = micros;
        nextIndex = (nextIndex + 1) % ROUND_COUNT;
        System.arraycopy(samples, 0, sortedSamples, 0, ROUND_COUNT);
        Arrays.sort(sortedSamples);
    }

    /** Returns the longest delays that {@code frequencyRatio} times the usual numbers of rounds have reached. */
    Tail getTail(int frequencyRatio) {
        return new Tail(
                sortedSamples[ROUND_COUNT - frequencyRatio * RARE_ROUND_COUNT],
                sortedSamples[ROUND_COUNT - frequencyRatio * FREQUENT_ROUND_COUNT]);
    }
}
