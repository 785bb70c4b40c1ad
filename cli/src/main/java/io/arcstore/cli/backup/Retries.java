package io.arcstore.cli.backup;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;

/** Repeats an idempotent step of a long command after a transient failure of the cluster. */
public final class Retries {
    private static final int MAX_ATTEMPTS = 10;
    private static final Duration RETRY_DELAY_STEP = Duration.ofMillis(500);
    private static final Set<ErrorCode> TRANSIENT_CODES =
            EnumSet.of(ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN, ErrorCode.OVERLOADED, ErrorCode.NOT_FOUND);

    /** The work that is repeated. */
    @FunctionalInterface
    public interface Step<T> {
        T runAttempt(boolean isRetry) throws IOException, InterruptedException;
    }

    private Retries() {}

    /** Reports each retry on standard error, under the name {@code subject}. */
    public static <T> T runStep(String subject, Step<T> step) throws IOException {
        try {
            for (int attemptNumber = 1; ; attemptNumber++) {
                try {
                    return step.runAttempt(attemptNumber > 1);
                } catch (ArcstoreException failure) {
                    if (attemptNumber == MAX_ATTEMPTS || !TRANSIENT_CODES.contains(failure.getCode())) {
                        throw failure;
                    }
                    System.err.println("Retrying " + subject + ": " + failure.getMessage());
                    Thread.sleep(RETRY_DELAY_STEP.multipliedBy(attemptNumber));
                }
            }
        } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while processing " + subject);
        }
    }
}
