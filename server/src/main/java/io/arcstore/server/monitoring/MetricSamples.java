package io.arcstore.server.monitoring;

import io.arcstore.protocol.CounterValue;
import io.arcstore.protocol.LatencyHistogram;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Exemplars;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricMetadata;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The values of one scrape. An unknown value has no sample. */
public final class MetricSamples {
    /** A subset of the bounds of a {@link LatencyHistogram}. */
    private static final long[] BOUND_MICROS = {
        500, 1_000, 2_000, 5_000, 10_000, 15_000, 25_000, 50_000, 100_000, 250_000, 1_000_000, 5_000_000
    };

    private static final Map<String, Metric> METRICS_BY_NAME =
            Stream.of(Metric.values()).collect(Collectors.toMap(Metric::getName, Function.identity()));

    private final Map<Metric, List<Sample>> samplesByMetric = new EnumMap<>(Metric.class);
    private final List<CounterValue> eventCounters = new ArrayList<>();

    /** The {@code value} of a histogram is its sum. */
    private record Sample(Labels labels, double value, LatencyHistogram histogram) {}

    public MetricSamples addValue(Metric metric, long value, String... labelValues) {
        return addSample(metric, (double) value, LatencyHistogram.EMPTY, labelValues);
    }

    public MetricSamples addFlag(Metric metric, boolean isSet, String... labelValues) {
        return addValue(metric, isSet ? 1 : 0, labelValues);
    }

    MetricSamples addMicros(Metric metric, long micros, String... labelValues) {
        return addSample(metric, (double) micros / 1e6, LatencyHistogram.EMPTY, labelValues);
    }

    /** {@code sumSeconds} is NaN if it is unknown. */
    MetricSamples addHistogram(Metric metric, LatencyHistogram histogram, double sumSeconds, String... labelValues) {
        return addSample(metric, sumSeconds, histogram, labelValues);
    }

    /** Adds a counter of a node's status. It counts events, unless it is a {@link Metric}. */
    void addStatusCounter(CounterValue counter) {
        Metric metric = METRICS_BY_NAME.get(Metric.PREFIX + counter.name());
        if (metric == null) {
            eventCounters.add(counter);
        } else {
            addValue(metric, counter.value());
        }
    }

    Stream<MetricSnapshot> createSnapshots() {
        return Stream.concat(
                samplesByMetric.entrySet().stream().map(entry -> createSnapshot(entry.getKey(), entry.getValue())),
                eventCounters.stream()
                        .map(counter -> new CounterSnapshot(
                                new MetricMetadata(
                                        Metric.PREFIX + counter.name(),
                                        "The counter " + counter.name() + " of 'arcstore status'."),
                                List.of(new CounterDataPointSnapshot(
                                        (double) counter.value(), Labels.EMPTY, null, 0)))));
    }

    private MetricSamples addSample(Metric metric, double value, LatencyHistogram histogram, String[] labelValues) {
        samplesByMetric
                .computeIfAbsent(metric, _ -> new ArrayList<>())
                .add(new Sample(Labels.of(metric.getLabelNames(), List.of(labelValues)), value, histogram));
        return this;
    }

    private static MetricSnapshot createSnapshot(Metric metric, List<Sample> samples) {
        MetricMetadata metadata = new MetricMetadata(metric.getName(), metric.getHelp());
        return switch (metric.getType()) {
            case COUNTER ->
                new CounterSnapshot(
                        metadata,
                        samples.stream()
                                .map(sample -> new CounterDataPointSnapshot(sample.value, sample.labels, null, 0))
                                .toList());
            case GAUGE ->
                new GaugeSnapshot(
                        metadata,
                        samples.stream()
                                .map(sample -> new GaugeDataPointSnapshot(sample.value, sample.labels, null))
                                .toList());
            case HISTOGRAM ->
                new HistogramSnapshot(
                        metadata,
                        samples.stream()
                                .map(sample -> new HistogramDataPointSnapshot(
                                        createBuckets(sample.histogram),
                                        sample.value,
                                        sample.labels,
                                        Exemplars.EMPTY,
                                        0))
                                .toList());
        };
    }

    private static ClassicHistogramBuckets createBuckets(LatencyHistogram histogram) {
        double[] boundSeconds = new double[BOUND_MICROS.length + 1];
        long[] counts = new long[boundSeconds.length];
        Arrays.fill(boundSeconds, Double.POSITIVE_INFINITY);
        long remainingCount = histogram.countAll();
        for (int index = 0; index < BOUND_MICROS.length; index++) {
            boundSeconds[index] = (double) BOUND_MICROS[index] / 1e6;
            counts[index] = remainingCount - histogram.countAbove(BOUND_MICROS[index]);
            remainingCount -= counts[index];
        }
        counts[BOUND_MICROS.length] = remainingCount;
        return ClassicHistogramBuckets.of(boundSeconds, counts);
    }
}
