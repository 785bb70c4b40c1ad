package io.arcstore.verification.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;

/** Runs the scenario of a {@link Defect} on rewritten classes. */
final class DefectScenarios {
    private DefectScenarios() {}

    static <T extends Enum<T> & Defect> void assertCaught(T bug) throws ClassNotFoundException {
        assertThatThrownBy(loadScenario(bug, bug.getChanges())::run).hasMessageFindingMatch(bug.getSymptom());
    }

    static <T extends Enum<T> & Defect> Runnable loadScenario(T bug, List<CodeChange> changes)
            throws ClassNotFoundException {
        Class<?> rewrittenType = new RewritingClassLoader(changes)
                .loadClass(bug.getDeclaringClass().getName());
        return (Runnable) Stream.of(rewrittenType.getEnumConstants())
                .filter(constant -> constant.toString().equals(bug.name()))
                .findFirst()
                .orElseThrow();
    }
}
