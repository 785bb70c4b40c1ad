package io.arcstore.protocol;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Counts of durations. The bounds of the buckets are part of the wire format.
 *
 * @param counts by bucket. Empty buckets at the end are omitted.
 */
public record LatencyHistogram(List<Long> counts) {
    public static final LatencyHistogram EMPTY = new LatencyHistogram(List.of());

    /** The target for the 99th percentile of pages. It is the upper bound of a bucket. */
    public static final long PAGE_BUDGET_MICROS = 15_000;

    /** The inclusive upper bounds. One further bucket has the longer durations. */
    private static final long[] BOUND_MICROS = {
        100,
        200,
        500,
        700,
        1_000,
        1_500,
        2_000,
        3_000,
        4_000,
        5_000,
        7_000,
        10_000,
        12_000,
        15_000,
        20_000,
        25_000,
        35_000,
        50_000,
        70_000,
        100_000,
        150_000,
        250_000,
        500_000,
        1_000_000,
        2_000_000,
        5_000_000,
        10_000_000
    };

    public static final int BUCKET_COUNT = BOUND_MICROS.length + 1;

    /** Takes {@link #BUCKET_COUNT} elements of {@code source} from {@code offset} on. */
    public static LatencyHistogram copyOf(long[] source, int offset) {
        int end = offset + BUCKET_COUNT;
        while (end > offset && source[end - 1] == 0) {
            end--;
        }
        return new LatencyHistogram(Arrays.stream(source, offset, end).boxed().toList());
    }

    public static int findBucket(long durationNanos) {
        int bucket = 0;
        while (bucket < BOUND_MICROS.length && durationNanos > BOUND_MICROS[bucket] * 1000) {
            bucket++;
        }
        return bucket;
    }

    public long getCount(int bucket) {
        return bucket < counts.size() ? counts.get(bucket) : 0;
    }

    public long countAll() {
        return streamCounts(0).sum();
    }

    /** Counts the durations above {@code boundMicros}, which is the upper bound of a bucket. */
    public long countAbove(long boundMicros) {
        return streamCounts(findBucket(boundMicros * 1000) + 1).sum();
    }

    public LatencyHistogram add(LatencyHistogram other) {
        if (counts.isEmpty() || other.counts.isEmpty()) {
            return counts.isEmpty() ? other : this;
        }
        long[] sums = new long[BUCKET_COUNT];
        Arrays.setAll(sums, bucket -> getCount(bucket) + other.getCount(bucket));
        return copyOf(sums, 0);
    }

    /** Interpolates within a bucket, and rounds to microseconds. It is at most the highest bound, and empty without durations. */
    public OptionalDouble estimateQuantileMillis(double quantile) {
        double remainingCount = quantile * (double) countAll();
        if (remainingCount == 0) {
            return OptionalDouble.empty();
        }
        for (int bucket = 0; bucket < BOUND_MICROS.length; bucket++) {
            double count = (double) getCount(bucket);
            if (remainingCount <= count) {
                double lowerMicros = bucket == 0 ? 0 : (double) BOUND_MICROS[bucket - 1];
                double micros = lowerMicros + ((double) BOUND_MICROS[bucket] - lowerMicros) * remainingCount / count;
                return OptionalDouble.of(Math.rint(micros) / 1000);
            }
            remainingCount -= count;
        }
        return OptionalDouble.of((double) BOUND_MICROS[BOUND_MICROS.length - 1] / 1000);
    }

    private LongStream streamCounts(int firstBucket) {
        return IntStream.range(firstBucket, BUCKET_COUNT).mapToLong(this::getCount);
    }
}
