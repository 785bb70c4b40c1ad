package io.arcstore.server.monitoring;

import io.arcstore.model.Position;
import io.arcstore.protocol.CallReport;
import io.arcstore.protocol.LatencyHistogram;
import io.arcstore.protocol.NodeTelemetry.ReadRoot;
import io.arcstore.protocol.TrafficPeriod;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Counts the requests of a process, in total and for the last five minutes. Each thread writes only its own counters, with no
 * lock, atomic update or timer, and a reader adds those of all threads. All times are of one monotonic clock. See
 * journal/health-and-dashboard.md.
 */
final class TrafficRecorder {
    private static final long SLOT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int SLOTS_PER_PERIOD = 5;
    private static final long PERIOD_NANOS = SLOTS_PER_PERIOD * SLOT_NANOS;
    private static final int PERIOD_COUNT = 30;
    private static final int SLOT_COUNT = PERIOD_COUNT * SLOTS_PER_PERIOD;

    // The indexes of the counters. The first four are those of histograms.
    private static final int READS = 0;
    private static final int WRITES = LatencyHistogram.BUCKET_COUNT;
    private static final int REPORTED_PAGES = 2 * LatencyHistogram.BUCKET_COUNT;
    private static final int REPORTED_WRITES = 3 * LatencyHistogram.BUCKET_COUNT;
    private static final int REPORTED_FAILURES = 4 * LatencyHistogram.BUCKET_COUNT;
    private static final int REFUSALS = REPORTED_FAILURES + 1;
    private static final int READ_MICROS = REFUSALS + 1;
    private static final int WRITE_MICROS = READ_MICROS + 1;
    private static final int COUNTER_COUNT = WRITE_MICROS + 1;

    /** The caller passes one read in this many to {@link #recordReadRoot}. */
    static final int READS_PER_SAMPLE = 16;

    private static final int ROOT_SAMPLE_COUNT = 512;

    /** A root that occurs less often in a sample may be among the most frequent ones by chance. */
    private static final int MIN_ROOT_OCCURRENCES = 4;

    private static final int MAX_ROOT_COUNT = 10;

    private final long startNanos;
    private final List<ThreadCounters> allCounters = new CopyOnWriteArrayList<>();

    @SuppressWarnings("ThreadLocalUsage") // Tests run several nodes in one process.
    private final ThreadLocal<ThreadCounters> ownCounters = ThreadLocal.withInitial(this::claimCounters);

    private record Slot(long number, AtomicLongArray counts) {}

    private record RootSample(Position root, long nanos) {}

    private final class ThreadCounters {
        final AtomicLongArray totals = new AtomicLongArray(COUNTER_COUNT);
        final AtomicReferenceArray<Slot> slots = new AtomicReferenceArray<>(SLOT_COUNT);
        final AtomicReferenceArray<RootSample> roots = new AtomicReferenceArray<>(ROOT_SAMPLE_COUNT);
        Thread owner = Thread.currentThread();
        AtomicLongArray slotCounts = new AtomicLongArray(0);
        long slotEndNanos = startNanos;
        int nextRootIndex;

        void addCount(int index, long amount, long nowNanos) {
            if (nowNanos - slotEndNanos >= 0) {
                long number = (nowNanos - startNanos) / SLOT_NANOS;
                slotEndNanos = startNanos + (number + 1) * SLOT_NANOS;
                slotCounts = new AtomicLongArray(COUNTER_COUNT);
                slots.set((int) (number % SLOT_COUNT), new Slot(number, slotCounts));
            }
            slotCounts.setOpaque(index, slotCounts.getPlain(index) + amount);
            totals.setOpaque(index, totals.getPlain(index) + amount);
        }
    }

    TrafficRecorder(long startNanos) {
        this.startNanos = startNanos;
    }

    void recordDuration(boolean isWrite, long durationNanos, long nowNanos) {
        ThreadCounters counters = ownCounters.get();
        counters.addCount((isWrite ? WRITES : READS) + LatencyHistogram.findBucket(durationNanos), 1, nowNanos);
        counters.addCount(isWrite ? WRITE_MICROS : READ_MICROS, (durationNanos + 500) / 1000, nowNanos);
    }

    void recordRefusal(long nowNanos) {
        ownCounters.get().addCount(REFUSALS, 1, nowNanos);
    }

    void recordReport(CallReport report, long nowNanos) {
        ThreadCounters counters = ownCounters.get();
        for (int bucket = 0; bucket < LatencyHistogram.BUCKET_COUNT; bucket++) {
            counters.addCount(REPORTED_PAGES + bucket, report.pages().getCount(bucket), nowNanos);
            counters.addCount(REPORTED_WRITES + bucket, report.writes().getCount(bucket), nowNanos);
        }
        counters.addCount(REPORTED_FAILURES, report.failureCount(), nowNanos);
    }

    void recordReadRoot(Position root, long nowNanos) {
        ThreadCounters counters = ownCounters.get();
        counters.roots.setRelease(counters.nextRootIndex, new RootSample(root, nowNanos));
        counters.nextRootIndex = (counters.nextRootIndex + 1) % ROOT_SAMPLE_COUNT;
    }

    void addRequestTotals(MetricSamples samples) {
        long[] sums = sumTotals();
        TrafficPeriod total = createPeriod(sums, 0);
        samples.addHistogram(Metric.REQUEST_DURATION_SECONDS, total.reads(), (double) sums[READ_MICROS] / 1e6, "read")
                .addHistogram(
                        Metric.REQUEST_DURATION_SECONDS, total.writes(), (double) sums[WRITE_MICROS] / 1e6, "write");
    }

    void addReportTotals(MetricSamples samples) {
        CallReport total = createPeriod(sumTotals(), 0).calls();
        samples.addHistogram(Metric.REPORTED_CALL_DURATION_SECONDS, total.pages(), Double.NaN, "page")
                .addHistogram(Metric.REPORTED_CALL_DURATION_SECONDS, total.writes(), Double.NaN, "write")
                .addValue(Metric.REPORTED_CALL_FAILURES, total.failureCount());
    }

    /** Returns periods of 10 s, the newest first. That one has 8 to 10 s, and the oldest may be cut off by the start. */
    List<TrafficPeriod> collectPeriods(long nowNanos) {
        long elapsedNanos = nowNanos - startNanos;
        long newestNumber = elapsedNanos / SLOT_NANOS;
        long[][] sums = new long[(int) Math.min(PERIOD_COUNT, newestNumber / SLOTS_PER_PERIOD + 1)][COUNTER_COUNT];
        for (ThreadCounters counters : allCounters) {
            for (int index = 0; index < SLOT_COUNT; index++) {
                Slot slot = counters.slots.get(index);
                if (slot != null && slot.number <= newestNumber && newestNumber - slot.number < SLOT_COUNT) {
                    addCounts(slot.counts, sums[(int) (newestNumber - slot.number) / SLOTS_PER_PERIOD]);
                }
            }
        }
        List<TrafficPeriod> periods = new ArrayList<>();
        for (int age = 0; age < sums.length; age++) {
            long endNanos = (newestNumber + 1) * SLOT_NANOS - age * PERIOD_NANOS;
            periods.add(
                    createPeriod(sums[age], Math.min(endNanos, elapsedNanos) - Math.max(0, endNanos - PERIOD_NANOS)));
        }
        return periods;
    }

    /** Returns the most frequently read roots of the last 10 s, or of the shorter time that the samples of a busy thread cover. */
    List<ReadRoot> collectReadRoots(long nowNanos) {
        Map<Position, Double> rates = new HashMap<>();
        Map<Position, Integer> occurrences = new HashMap<>();
        for (ThreadCounters counters : allCounters) {
            List<RootSample> samples = new ArrayList<>();
            long maxAgeNanos = 1;
            for (int index = 0; index < ROOT_SAMPLE_COUNT; index++) {
                RootSample sample = counters.roots.get(index);
                if (sample != null && nowNanos - sample.nanos < PERIOD_NANOS) {
                    samples.add(sample);
                    maxAgeNanos = Math.max(maxAgeNanos, nowNanos - sample.nanos);
                }
            }
            double coveredSeconds = (double) (samples.size() == ROOT_SAMPLE_COUNT ? maxAgeNanos : PERIOD_NANOS) / 1e9;
            for (RootSample sample : samples) {
                rates.merge(sample.root, READS_PER_SAMPLE / coveredSeconds, Double::sum);
                occurrences.merge(sample.root, 1, Integer::sum);
            }
        }
        return rates.entrySet().stream()
                .filter(entry -> occurrences.getOrDefault(entry.getKey(), 0) >= MIN_ROOT_OCCURRENCES)
                .map(entry -> new ReadRoot(entry.getKey(), entry.getValue()))
                .sorted(Comparator.comparingDouble(ReadRoot::readsPerSecond).reversed())
                .limit(MAX_ROOT_COUNT)
                .toList();
    }

    /** A new thread continues the counters of one that has ended, so their number is that of the concurrent threads. */
    private synchronized ThreadCounters claimCounters() {
        for (ThreadCounters counters : allCounters) {
            if (!counters.owner.isAlive()) {
                counters.owner = Thread.currentThread();
                return counters;
            }
        }
        ThreadCounters counters = new ThreadCounters();
        allCounters.add(counters);
        return counters;
    }

    private long[] sumTotals() {
        long[] sums = new long[COUNTER_COUNT];
        allCounters.forEach(counters -> addCounts(counters.totals, sums));
        return sums;
    }

    private static void addCounts(AtomicLongArray counts, long[] sums) {
        for (int index = 0; index < COUNTER_COUNT; index++) {
            sums[index] += counts.getOpaque(index);
        }
    }

    private static TrafficPeriod createPeriod(long[] sums, long durationNanos) {
        return new TrafficPeriod(
                TimeUnit.NANOSECONDS.toMillis(durationNanos),
                LatencyHistogram.copyOf(sums, READS),
                LatencyHistogram.copyOf(sums, WRITES),
                sums[REFUSALS],
                new CallReport(
                        LatencyHistogram.copyOf(sums, REPORTED_PAGES),
                        LatencyHistogram.copyOf(sums, REPORTED_WRITES),
                        sums[REPORTED_FAILURES]));
    }
}
