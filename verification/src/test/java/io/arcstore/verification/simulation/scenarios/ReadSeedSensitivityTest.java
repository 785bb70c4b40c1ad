package io.arcstore.verification.simulation.scenarios;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the seeded runs find bugs of reads without a script. */
class ReadSeedSensitivityTest {
    @ParameterizedTest
    @EnumSource(
            names = {
                "IGNORE_PROBED_LOG",
                "IGNORE_READER_LOG",
                "PUBLISH_BOUND_LATE",
                "SKIP_CAPTURE_VALIDATION",
                "FILL_CACHE_WITHOUT_LATER_CHANGES",
                "SKIP_CLIENT_VALIDATION"
            })
    void seedFindsThePlantedBug(PlantedBug bug) throws ReflectiveOperationException {
        SeedSensitivity.assertFound(bug, new SeedSensitivity.FailureCheck());
    }
}
