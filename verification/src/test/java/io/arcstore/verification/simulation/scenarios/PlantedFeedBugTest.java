package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.scenarios.DefectScenarios.assertCaught;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the scenarios of the change feed can fail. Each of them also runs, and passes, on the unchanged code. */
class PlantedFeedBugTest {
    @ParameterizedTest
    @EnumSource
    void plantedFeedBugIsCaught(PlantedFeedBug bug) throws ClassNotFoundException {
        assertCaught(bug);
    }
}
