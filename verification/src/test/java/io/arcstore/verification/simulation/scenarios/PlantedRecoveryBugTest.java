package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.scenarios.DefectScenarios.assertCaught;
import static io.arcstore.verification.simulation.scenarios.DefectScenarios.loadScenario;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the scenarios of power cuts and snapshot deltas can fail. Each of them also runs, and passes, on the unchanged code. */
class PlantedRecoveryBugTest {
    @ParameterizedTest
    @EnumSource
    void plantedPowerCutBugIsCaught(PlantedPowerCutBug bug) throws ClassNotFoundException {
        assertCaught(bug);
    }

    @ParameterizedTest
    @EnumSource
    void plantedDeltaBugIsCaught(PlantedDeltaBug bug) throws ClassNotFoundException {
        assertCaught(bug);
    }

    @Test
    void collidingFingerprintsAloneAreHarmless() throws ClassNotFoundException {
        Runnable scenario =
                loadScenario(PlantedDeltaBug.TRUST_FINGERPRINTS, List.of(PlantedDeltaBug.COLLIDING_FINGERPRINTS));

        assertThatCode(scenario::run).doesNotThrowAnyException();
    }
}
