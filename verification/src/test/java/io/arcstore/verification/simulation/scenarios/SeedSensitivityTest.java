package io.arcstore.verification.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.verification.simulation.Simulation;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the seeded runs find bugs of recovery and of reads without a script. */
class SeedSensitivityTest {
    private static final int MAX_SEED = 1000;

    public static final class FailureCheck implements LongPredicate {
        @Override
        public boolean test(long seed) {
            return Simulation.runSeed(seed).failure() != null;
        }
    }

    @ParameterizedTest
    @EnumSource(
            names = {
                "FORGET_RECOVERY_TERM",
                "FORGET_TERM_OF_EMPTY_REPLICA",
                "DELETE_BY_STALE_TOPOLOGY",
                "DESTROY_BEFORE_FLUSH",
                "IGNORE_PROBED_LOG",
                "IGNORE_READER_LOG",
                "SKIP_CLIENT_VALIDATION"
            })
    void seedFindsThePlantedBug(PlantedBug bug) throws ReflectiveOperationException {
        LongPredicate failsWithBug = new RewritingClassLoader(bug.getChanges())
                .loadClass(FailureCheck.class.getName())
                .asSubclass(LongPredicate.class)
                .getConstructor()
                .newInstance();

        assertThat(LongStream.rangeClosed(1, MAX_SEED)
                        .filter(failsWithBug)
                        .filter(new FailureCheck().negate())
                        .findFirst())
                .as("a seed that fails only with the bug")
                .isPresent();
    }
}
