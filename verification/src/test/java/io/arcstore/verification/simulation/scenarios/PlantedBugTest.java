package io.arcstore.verification.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the scenarios can fail. Each of them also runs, and passes, on the unchanged code. */
class PlantedBugTest {
    @ParameterizedTest
    @EnumSource
    void plantedBugIsCaught(PlantedBug bug) throws ClassNotFoundException {
        Class<?> rewrittenType = new RewritingClassLoader(bug.getChanges()).loadClass(PlantedBug.class.getName());
        Runnable scenario = (Runnable) Stream.of(rewrittenType.getEnumConstants())
                .filter(constant -> constant.toString().equals(bug.name()))
                .findFirst()
                .orElseThrow();

        assertThatThrownBy(scenario::run).hasMessageFindingMatch(bug.getSymptom());
    }
}
