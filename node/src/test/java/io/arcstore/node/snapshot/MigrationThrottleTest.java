package io.arcstore.node.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.arcstore.protocol.Response;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class MigrationThrottleTest {
    private static final long CHUNK_BYTES = 64 << 10;

    private long nanos;
    private boolean isDraining;
    private long limit = 256 << 20;
    private final MigrationThrottle throttle = new MigrationThrottle(() -> nanos, () -> limit, () -> isDraining);
    private final ReadLatencyMonitor monitor = new ReadLatencyMonitor(() -> nanos);

    @Test
    void theRateRisesToTheLimitAndFallsToItsFloorWhileReadsAreSlow() {
        measureRate(false);
        assertThat(measureRate(false)).isCloseTo(limit, withinPercentage(2));

        measureRate(true);
        assertThat(measureRate(true)).isCloseTo(limit / 12, withinPercentage(2));
    }

    @Test
    void slowReadsDoNotLowerTheRateDuringADrain() {
        isDraining = true;
        measureRate(true);

        assertThat(measureRate(true)).isCloseTo(limit, withinPercentage(2));
    }

    @Test
    void aNewLimitAppliesAtOnceEvenAfterALargeChunk() {
        limit = 1024;
        throttle.recordChunk(4 << 20, false);
        assertThat(throttle.getDelayNanos()).isEqualTo(10_000_000_000L);

        limit = 2 << 20;
        assertThat(measureRate(false)).isCloseTo(limit, withinPercentage(5));
    }

    @Test
    void readsAreSlowAboveOnePercentOfOutliersWhateverTheRoundTrip() {
        assertThat(monitor.areReadsSlow()).isFalse();
        for (int index = 0; index < 1000; index++) {
            observeRead(index % 200 == 0 ? 20_000_000 : 1_500_000);
            assertThat(monitor.areReadsSlow()).isFalse();
        }
        for (int index = 0; index < 100; index++) {
            observeRead(index % 20 == 0 ? 20_000_000 : 1_500_000);
        }
        assertThat(monitor.areReadsSlow()).isTrue();

        nanos += 1_000_000_000;
        assertThat(monitor.areReadsSlow()).isFalse();
    }

    /** Returns the mean rate over the next two seconds. */
    private long measureRate(boolean areReadsSlow) {
        long byteCount = 0;
        for (long endNanos = nanos + 2_000_000_000; nanos < endNanos; byteCount += CHUNK_BYTES) {
            long delayNanos = throttle.getDelayNanos();
            nanos += delayNanos;
            throttle.recordChunk(CHUNK_BYTES, areReadsSlow);
        }
        return byteCount / 2;
    }

    private void observeRead(long latencyNanos) {
        Consumer<Response> responder = monitor.observeRead(_ -> {});
        nanos += latencyNanos;
        responder.accept(new Response.Done());
    }
}
