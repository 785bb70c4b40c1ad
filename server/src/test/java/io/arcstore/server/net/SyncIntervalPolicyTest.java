package io.arcstore.server.net;

import static io.arcstore.server.net.SyncIntervalPolicy.BUSY_INTERVAL_NANOS;
import static io.arcstore.server.net.SyncIntervalPolicy.MAX_INTERVAL_NANOS;
import static io.arcstore.server.net.SyncIntervalPolicy.computeIntervalNanos;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SyncIntervalPolicyTest {
    @Test
    void onlyLightLoadOfMostlyReadsGetsTheLongInterval() {
        assertThat(computeIntervalNanos(1650, 800)).isEqualTo(MAX_INTERVAL_NANOS);
        assertThat(computeIntervalNanos(6600, 2250)).isEqualTo(BUSY_INTERVAL_NANOS);
        assertThat(computeIntervalNanos(500, 2000)).isZero();
        assertThat(computeIntervalNanos(0, 0)).isZero();
    }
}
