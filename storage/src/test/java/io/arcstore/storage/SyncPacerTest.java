package io.arcstore.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SyncPacerTest {
    private final SyncPacer pacer = new SyncPacer(0);
    private long nowNanos;

    @Test
    void sparseAppendsAreNotDelayed() {
        recordSyncs(2_000_000, 1);
        assertThat(pacer.getDelayNanos(nowNanos + 2_000_000)).isZero();
    }

    @Test
    void busyLogWaitsForTheMaximumIntervalAndRecoversWhenIdle() {
        recordSyncs(1_000_000, 17);
        assertThat(pacer.getDelayNanos(nowNanos)).isEqualTo(SyncPacer.MAX_INTERVAL_NANOS);
        assertThat(pacer.getDelayNanos(nowNanos + SyncPacer.MAX_INTERVAL_NANOS)).isZero();
        recordSyncs(10_000_000, 1);
        assertThat(pacer.getDelayNanos(nowNanos)).isLessThan(200_000);
    }

    private void recordSyncs(long intervalNanos, int recordCount) {
        for (int index = 0; index < 100; index++) {
            nowNanos += intervalNanos;
            pacer.recordSync(nowNanos, recordCount);
        }
    }
}
