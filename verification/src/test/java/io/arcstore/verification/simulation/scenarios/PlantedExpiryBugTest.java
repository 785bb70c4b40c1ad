package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.scenarios.DefectScenarios.assertCaught;

import io.arcstore.verification.simulation.Simulation;
import java.util.function.LongPredicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the scenarios and the seeds of expiry can fail. Each scenario also runs, and passes, on the unchanged code. */
class PlantedExpiryBugTest {
    public static final class FailureCheck implements LongPredicate {
        @Override
        public boolean test(long seed) {
            return Simulation.runExpirySeed(seed, null).failure() != null;
        }
    }

    @ParameterizedTest
    @EnumSource
    void plantedExpiryBugIsCaught(PlantedExpiryBug bug) throws ClassNotFoundException {
        assertCaught(bug);
    }

    @ParameterizedTest
    @EnumSource(names = {"TRUST_STALE_ROW", "FORGET_TIME_AT_PATCH"})
    void seedsFindThePlantedBugWithoutAScript(PlantedExpiryBug bug) throws ReflectiveOperationException {
        SeedSensitivity.assertFound(bug, new FailureCheck());
    }
}
