package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.scenarios.DefectScenarios.assertCaught;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the scenarios can fail. Each of them also runs, and passes, on the unchanged code. */
class PlantedBugTest {
    @ParameterizedTest
    @EnumSource
    void plantedBugIsCaught(PlantedBug bug) throws ClassNotFoundException {
        assertCaught(bug);
    }
}
