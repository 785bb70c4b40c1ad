package io.arcstore.storage.space;

import static io.arcstore.storage.space.ContentionProbe.PROBE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ContentionProbeTest {
    private final ContentionProbe probe = new ContentionProbe(0);
    private long releasableBytes = 100 * PROBE_BYTES;
    private long freeBytes;
    private long nowMillis;

    @Test
    void contentionLastsUntilAProbeStaysFree() {
        measureUntil(4000, true);
        assertThat(probe.isContended()).isTrue();
        assertThat(releasableBytes).isEqualTo(97 * PROBE_BYTES);

        measureUntil(6000, false);
        assertThat(probe.isContended()).isFalse();
        assertThat(freeBytes).isEqualTo(PROBE_BYTES);
    }

    @Test
    void storeRunsForAWhileAfterALongContention() {
        measureUntil(16_000, true);
        assertThat(probe.isContended()).isFalse();

        measureUntil(32_000, true);
        assertThat(probe.isContended()).isTrue();
    }

    @Test
    void probeCountsAsLostFromItsObservationUntilSpaceStaysFree() {
        measureUntil(900, true);
        assertThat(probe.isProbeLost()).isFalse();

        measureUntil(20_000, true);
        assertThat(probe.isProbeLost()).isTrue();

        freeBytes = PROBE_BYTES;
        measureUntil(20_010, true);
        assertThat(probe.isProbeLost()).isFalse();
    }

    @Test
    void storeIsNotHeldWithoutBallastForAProbe() {
        releasableBytes = PROBE_BYTES - 1;

        measureUntil(100, true);

        assertThat(probe.isContended()).isFalse();
    }

    private void measureUntil(long endMillis, boolean isProbeTaken) {
        for (; nowMillis < endMillis; nowMillis += 5) {
            if (probe.recordMeasurement(freeBytes, releasableBytes, TimeUnit.MILLISECONDS.toNanos(nowMillis))) {
                releasableBytes -= PROBE_BYTES;
                freeBytes += isProbeTaken ? 0 : PROBE_BYTES;
            }
        }
    }
}
