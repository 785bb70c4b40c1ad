package io.arcstore.verification.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.lang.ArchRule;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Checks the rules against fixtures, whose bytecode is analyzed but never executed. */
class DeterminismRulesTest {
    @Test
    void ioIsReported() {
        assertThat(findViolations(DeterminismRules.NO_IO, Nondeterministic.class))
                .contains("java.io.File", "java.nio.file.Path", "java.net.InetAddress", "System.out");
    }

    @Test
    void threadsAreReported() {
        assertThat(findViolations(DeterminismRules.NO_THREADS, Nondeterministic.class))
                .contains("Thread.currentThread", "Executors.newCachedThreadPool", "parallelStream", "supplyAsync");
    }

    @Test
    void systemClocksAreReported() {
        assertThat(findViolations(DeterminismRules.NO_CLOCKS, Nondeterministic.class))
                .contains("nanoTime", "currentTimeMillis", "Instant.now", "Clock.systemUTC");
    }

    @Test
    void unseededRandomnessIsReported() {
        assertThat(findViolations(DeterminismRules.NO_UNSEEDED_RANDOMNESS, Nondeterministic.class))
                .contains("util.Random.<init>", "Math.random", "randomUUID", "ThreadLocalRandom", "getDefault");
    }

    @Test
    void deterministicCodeIsAccepted() {
        assertThat(List.of(
                        DeterminismRules.NO_IO,
                        DeterminismRules.NO_THREADS,
                        DeterminismRules.NO_CLOCKS,
                        DeterminismRules.NO_UNSEEDED_RANDOMNESS))
                .allSatisfy(rule ->
                        assertThat(findViolations(rule, Deterministic.class)).isEmpty());
    }

    private static String findViolations(ArchRule rule, Class<?> fixture) {
        var result = rule.evaluate(new ClassFileImporter().importClasses(fixture));
        return String.join("\n", result.getFailureReport().getDetails());
    }

    interface Nondeterministic {
        static List<Object> performIo() {
            return List.of(new File("a"), Path.of("a"), InetAddress.getLoopbackAddress(), System.out);
        }

        static List<Object> useThreads() {
            return List.of(
                    Thread.currentThread(),
                    Executors.newCachedThreadPool(),
                    List.of(1).parallelStream(),
                    CompletableFuture.supplyAsync(() -> 1));
        }

        static List<Object> readClocks() {
            return List.of(
                    (LongSupplier) System::nanoTime, System.currentTimeMillis(), Instant.now(), Clock.systemUTC());
        }

        static List<Object> useUnseededRandomness() {
            return List.of(
                    new Random(),
                    Math.random(),
                    UUID.randomUUID(),
                    ThreadLocalRandom.current(),
                    RandomGenerator.getDefault());
        }
    }

    interface Deterministic {
        static List<Object> createValues(long seed) {
            return List.of(
                    new Random(seed),
                    new SplittableRandom(seed),
                    new ByteArrayOutputStream(),
                    Duration.ofMillis(1),
                    TimeUnit.SECONDS.toNanos(1));
        }
    }
}
