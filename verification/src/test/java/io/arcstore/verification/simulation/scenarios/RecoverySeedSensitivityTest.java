package io.arcstore.verification.simulation.scenarios;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the seeded runs find bugs of recovery without a script. */
class RecoverySeedSensitivityTest {
    @ParameterizedTest
    @EnumSource(
            names = {
                "FORGET_RECOVERY_TERM",
                "FORGET_TERM_OF_EMPTY_REPLICA",
                "DELETE_BY_STALE_TOPOLOGY",
                "DESTROY_BEFORE_FLUSH"
            })
    void seedFindsThePlantedBug(PlantedBug bug) throws ReflectiveOperationException {
        SeedSensitivity.assertFound(bug, new SeedSensitivity.FailureCheck());
    }
}
