package io.arcstore.verification.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.verification.simulation.ChangeSetRollout;
import io.arcstore.verification.simulation.PowerCutSimulation;
import io.arcstore.verification.simulation.SeedRunner;
import io.arcstore.verification.simulation.Simulation;
import java.util.function.LongPredicate;

/** Searches for a seed that finds a planted bug without a script. */
final class SeedSensitivity {
    private static final int MAX_SEED = 1000;

    private SeedSensitivity() {}

    public static final class FailureCheck implements LongPredicate {
        @Override
        public boolean test(long seed) {
            return Simulation.runSeed(seed).failure() != null;
        }
    }

    public static final class PowerCutFailureCheck implements LongPredicate {
        @Override
        public boolean test(long seed) {
            return PowerCutSimulation.runSeed(seed, ChangeSetRollout.START, null)
                            .failure()
                    != null;
        }
    }

    static void assertFound(Defect bug, LongPredicate check) throws ReflectiveOperationException {
        LongPredicate failsWithBug = new RewritingClassLoader(bug.getChanges())
                .loadClass(check.getClass().getName())
                .asSubclass(LongPredicate.class)
                .getConstructor()
                .newInstance();

        assertThat(SeedRunner.runSeeds(MAX_SEED, seed -> failsWithBug.test(seed) && !check.test(seed))
                        .anyMatch(Boolean::booleanValue))
                .as("one of seeds 1 to %d fails only with the bug %s", MAX_SEED, bug)
                .isTrue();
    }
}
