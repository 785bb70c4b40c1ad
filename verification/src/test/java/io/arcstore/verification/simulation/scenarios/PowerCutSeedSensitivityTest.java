package io.arcstore.verification.simulation.scenarios;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the seeded runs find bugs of the recovery from a power cut without a script. */
class PowerCutSeedSensitivityTest {
    @ParameterizedTest
    @EnumSource(names = {"NEVER_RECOVER_PROVISIONALLY", "TRUST_MAJORITY_BY_DEFAULT"})
    void seedFindsThePlantedBug(PlantedPowerCutBug bug) throws ReflectiveOperationException {
        SeedSensitivity.assertFound(bug, new SeedSensitivity.PowerCutFailureCheck());
    }
}
