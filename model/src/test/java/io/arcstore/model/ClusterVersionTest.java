package io.arcstore.model;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterVersionTest {
    @ParameterizedTest
    @CsvSource({
        "4, 4, 4,",
        "4, 4, 5,",
        "4, 4, 6,",
        "4, 5, 4, finalized at version 5",
        "4, 5, 5,",
        "4, 5, 6,",
        "5, 5, 4, finalized at version 5",
        "5, 5, 6,"
    })
    void onlyReleasesFromTheRequiredVersionOnRun(int enabled, int required, int formatVersion, String expectedMessage) {
        var check = assertThatCode(
                () -> new ClusterVersion(enabled, required).checkRelease(new Release("test", formatVersion)));

        if (expectedMessage == null) {
            check.doesNotThrowAnyException();
        } else {
            check.hasMessageContaining(expectedMessage);
        }
    }
}
