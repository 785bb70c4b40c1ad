package io.arcstore.server.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InFlightWindowTest {
    private static final long BATCH_BYTES = 32 << 10;

    @Test
    void fastWritesDoNotRaiseTheLimitAboveItsMaximum() {
        int maxBatchCount = 12;
        InFlightWindow window = new InFlightWindow(maxBatchCount * BATCH_BYTES);
        for (int index = 0; index < 100; index++) {
            assertThat(window.tryAcquire(BATCH_BYTES)).isTrue();
            window.releaseBytes(BATCH_BYTES, 0);
        }

        for (int index = 0; index < maxBatchCount; index++) {
            assertThat(window.tryAcquire(BATCH_BYTES)).isTrue();
        }
        assertThat(window.tryAcquire(BATCH_BYTES)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 20, 1000})
    void batchesWaitForTheLinkLessThanAThirdOfTheWriteTimeout(int megabitsPerSecond) {
        InFlightWindow window = new InFlightWindow();
        Queue<Long> sendTimesNanos = new ArrayDeque<>();
        long nowNanos = 0;
        for (int index = 0; index < 2000; index++) {
            while (window.tryAcquire(BATCH_BYTES)) {
                sendTimesNanos.add(nowNanos);
            }
            nowNanos += TimeUnit.MICROSECONDS.toNanos(BATCH_BYTES * Byte.SIZE / megabitsPerSecond);
            long latencyNanos = nowNanos - sendTimesNanos.remove();
            assertThat(latencyNanos).isLessThan(TimeUnit.SECONDS.toNanos(3));
            window.releaseBytes(BATCH_BYTES, latencyNanos);
        }
    }
}
