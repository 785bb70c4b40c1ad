package io.arcstore.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalInt;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateSearchTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 300, 4999, 5000, 183_000})
    void searchEndsWithinFivePercentOfTheCapacity(int capacity) {
        var search = new RateSearch(5000);
        int highestPassedRate = 0;
        int trialCount = 0;
        for (var next = OptionalInt.of(5000); next.isPresent() && trialCount < 20; trialCount++) {
            int rate = next.getAsInt();
            highestPassedRate = rate <= capacity ? rate : highestPassedRate;
            next = search.recordTrial(rate, rate <= capacity);
        }

        assertThat(highestPassedRate).isBetween((int) (capacity / 1.05), capacity);
        assertThat(trialCount).isLessThan(20);
    }
}
