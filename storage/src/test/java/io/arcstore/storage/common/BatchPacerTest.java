package io.arcstore.storage.common;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchPacerTest {
    private final BatchPacer pacer = new BatchPacer(2_000_000, 0, 2000, 0);
    private long nowNanos;

    @Test
    void sparseAppendsAreNotDelayed() {
        recordBatches(2_000_000, 1);
        assertThat(pacer.getDelayNanos(nowNanos + 2_000_000)).isZero();
    }

    @Test
    void busyLogWaitsForTheMaximumIntervalAndRecoversWhenIdle() {
        recordBatches(1_000_000, 17);
        assertThat(pacer.getDelayNanos(nowNanos)).isEqualTo(2_000_000);
        assertThat(pacer.getDelayNanos(nowNanos + 2_000_000)).isZero();
        recordBatches(10_000_000, 1);
        assertThat(pacer.getDelayNanos(nowNanos)).isLessThan(200_000);
    }

    private void recordBatches(long intervalNanos, int recordCount) {
        for (int index = 0; index < 100; index++) {
            nowNanos += intervalNanos;
            pacer.recordBatch(nowNanos, recordCount);
        }
    }
}
