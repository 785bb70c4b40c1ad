package io.arcstore.node.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ScrubberTest {
    @Test
    void dailyVerificationIsSlowerWhileTheNodeServesPages() {
        assertThat(Scrubber.computeVerificationRate(20L << 30, true)).isEqualTo(1 << 20);
        assertThat(Scrubber.computeVerificationRate(20L << 30, false)).isEqualTo(8 << 20);
    }

    @Test
    void dailyVerificationOfALargeStoreEndsWithinTwelveHours() {
        long storedBytes = 2L << 40;
        for (boolean isBusy : new boolean[] {true, false}) {
            assertThat(storedBytes / Scrubber.computeVerificationRate(storedBytes, isBusy))
                    .isLessThanOrEqualTo(TimeUnit.HOURS.toSeconds(12));
        }
    }
}
