package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.scenarios.DefectScenarios.assertCaught;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the scenarios of indexes can fail. Each of them also runs, and passes, on the unchanged code. */
class PlantedIndexBugTest {
    @ParameterizedTest
    @EnumSource
    void plantedIndexBugIsCaught(PlantedIndexBug bug) throws ClassNotFoundException {
        assertCaught(bug);
    }

    @ParameterizedTest
    @EnumSource
    void plantedGlobalIndexBugIsCaught(PlantedGlobalIndexBug bug) throws ClassNotFoundException {
        assertCaught(bug);
    }
}
