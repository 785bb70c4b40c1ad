package io.arcstore.verification.faults;

import io.arcstore.model.ArcstoreException;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** Blocking waits. The harness interrupts no thread, so an interrupt is an error. */
final class Waits {
    /** The time that a cluster without faults has to reach any required state. */
    static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private Waits() {}

    static void sleep(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted during a wait of " + duration, exception);
        }
    }

    /** Polls {@code findBlockers} until it returns no unmet condition. */
    static void waitUntilEmpty(String goal, Supplier<List<String>> findBlockers) {
        long startNanos = System.nanoTime();
        for (List<String> blockers = findBlockers.get(); !blockers.isEmpty(); blockers = findBlockers.get()) {
            waitForNextAttempt(
                    startNanos,
                    goal,
                    blockers.size() + " blockers: "
                            + blockers.stream().limit(12).toList());
        }
    }

    /** Repeats {@code call} until the cluster does not fail it. */
    static <T> T retryUntilSuccess(String goal, Supplier<T> call) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return call.get();
            } catch (ArcstoreException failure) {
                waitForNextAttempt(startNanos, goal, failure.getCode() + ": " + failure.getMessage());
            }
        }
    }

    private static void waitForNextAttempt(long startNanos, String goal, String lastFailure) {
        if (System.nanoTime() - startNanos > PROGRESS_TIMEOUT.toNanos()) {
            throw new NoProgressException(
                    "timeout after " + PROGRESS_TIMEOUT.toSeconds() + " s waiting for " + goal + "; " + lastFailure);
        }
        sleep(POLL_INTERVAL);
    }
}
