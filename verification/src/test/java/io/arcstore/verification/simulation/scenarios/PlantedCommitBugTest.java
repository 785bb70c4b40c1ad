package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.scenarios.DefectScenarios.assertCaught;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the scenarios of commits, pages and selections can fail. Each of them also runs, and passes, on the unchanged code. */
class PlantedCommitBugTest {
    @ParameterizedTest
    @EnumSource
    void plantedCommitBugIsCaught(PlantedCommitBug bug) throws ClassNotFoundException {
        assertCaught(bug);
    }

    @ParameterizedTest
    @EnumSource
    void plantedPageBugIsCaught(PlantedPageBug bug) throws ClassNotFoundException {
        assertCaught(bug);
    }

    @ParameterizedTest
    @EnumSource
    void plantedSelectionBugIsCaught(PlantedSelectionBug bug) throws ClassNotFoundException {
        assertCaught(bug);
    }
}
