package io.arcstore.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Periods of 10 ns, in each of which the budget refuses another request. */
class UploadRateTest {
    private final UploadRate rate = new UploadRate(10, 0, 0);

    @Test
    void bodyIsTooSlowOnceAPeriodAddsLessThanASixteenth() {
        assertThat(rate.recordProgress(15_000, 10, 1)).isTrue();
        assertThat(rate.recordProgress(15_001, 19, 2)).isTrue();
        assertThat(rate.recordProgress(16_000, 20, 2)).isTrue();
        assertThat(rate.recordProgress(16_900, 30, 3)).isFalse();
    }
}
