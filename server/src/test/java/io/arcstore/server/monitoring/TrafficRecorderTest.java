package io.arcstore.server.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.arcstore.model.Position;
import io.arcstore.protocol.NodeTelemetry.ReadRoot;
import io.arcstore.protocol.TrafficPeriod;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TrafficRecorderTest {
    private static final long MILLI = 1_000_000;
    private static final long SECOND = 1000 * MILLI;

    /** The monotonic clock may be negative. */
    private static final long START_NANOS = -7 * SECOND;

    private final TrafficRecorder recorder = new TrafficRecorder(START_NANOS);

    @Test
    void periodsHaveTheRatesOfTheirTimeAndExpire() {
        for (long nanos = 0; nanos < 401 * SECOND; nanos += 100 * MILLI) {
            recorder.recordDuration(false, nanos < 392 * SECOND ? MILLI : 40 * MILLI, START_NANOS + nanos);
        }

        List<TrafficPeriod> periods = recorder.collectPeriods(START_NANOS + 401 * SECOND);

        assertThat(periods)
                .hasSize(30)
                .allMatch(period -> period.toRate(period.reads().countAll()) == 10);
        assertThat(periods.getFirst().durationMillis()).isEqualTo(9000);
        assertThat(periods.getFirst().reads().estimateQuantileMillis(0.99).orElseThrow())
                .isBetween(35.0, 50.0);
        assertThat(periods.get(1).reads().estimateQuantileMillis(0.99).orElseThrow())
                .isBetween(0.7, 1.0);
        assertThat(periods.get(1).writes().estimateQuantileMillis(0.99)).isEmpty();
        assertThat(recorder.collectPeriods(START_NANOS + 710 * SECOND))
                .allMatch(period -> period.reads().countAll() == 0);
    }

    @Test
    void noPeriodPrecedesTheStart() {
        assertThat(recorder.collectPeriods(START_NANOS + 13 * SECOND))
                .extracting(TrafficPeriod::durationMillis)
                .containsExactly(9000L, 4000L);
    }

    @Test
    void concurrentAndEndedThreadsLoseNoCount() throws InterruptedException {
        for (int round = 0; round < 3; round++) {
            List<Thread> threads = Stream.generate(() -> Thread.ofPlatform().start(() -> {
                        for (int count = 0; count < 10_000; count++) {
                            recorder.recordDuration(true, MILLI, START_NANOS);
                        }
                    }))
                    .limit(4)
                    .toList();
            for (Thread thread : threads) {
                thread.join();
            }
        }

        assertThat(recorder.collectPeriods(START_NANOS + SECOND)
                        .getFirst()
                        .writes()
                        .countAll())
                .isEqualTo(120_000);
    }

    @Test
    void rateOfARootHoldsWhenTheSampleCoversLessThanAPeriod() {
        Position hotRoot = Position.fromHash(-1);
        for (int index = 0; index < 5000; index++) {
            recorder.recordReadRoot(index % 4 == 0 ? hotRoot : Position.fromHash(index), START_NANOS + index * MILLI);
        }

        List<ReadRoot> roots = recorder.collectReadRoots(START_NANOS + 5 * SECOND);

        assertThat(roots).extracting(ReadRoot::root).containsExactly(hotRoot);
        assertThat(roots.getFirst().readsPerSecond()).isCloseTo(250.0 * TrafficRecorder.READS_PER_SAMPLE, within(20.0));
        assertThat(recorder.collectReadRoots(START_NANOS + 20 * SECOND)).isEmpty();
    }

    @Test
    void totalsAreAPrometheusHistogram() {
        ProcessMetrics metrics = new ProcessMetrics(null);
        for (long millis : new long[] {15, 16, 60_000}) {
            metrics.getTraffic().recordDuration(false, millis * MILLI, System.nanoTime());
        }

        assertThat(new String(metrics.renderText(new MetricSamples()), UTF_8))
                .contains(
                        "arcstore_request_duration_seconds_bucket{operation=\"read\",le=\"0.015\"} 1\n",
                        "arcstore_request_duration_seconds_bucket{operation=\"read\",le=\"5.0\"} 2\n",
                        "arcstore_request_duration_seconds_count{operation=\"read\"} 3\n",
                        "arcstore_request_duration_seconds_sum{operation=\"read\"} 60.031\n");
    }
}
