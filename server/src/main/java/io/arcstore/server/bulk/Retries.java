package io.arcstore.server.bulk;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;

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
        return runStep(
                subject, failure -> System.err.println("Retrying " + subject + ": " + failure.getMessage()), step);
    }

    public static boolean isTransient(ErrorCode code) {
        return TRANSIENT_CODES.contains(code);
    }

    /** Waits for {@code firstAttempt}, and repeats it silently with {@code nextAttempt}. An interrupt ends it with an {@link UncheckedIOException}. */
    public static <T> T awaitCall(
            String subject, CompletableFuture<T> firstAttempt, Supplier<CompletableFuture<T>> nextAttempt) {
        try {
            return runStep(subject, _ -> {}, isRetry -> {
                try {
                    return (isRetry ? nextAttempt.get() : firstAttempt).get();
                } catch (ExecutionException failure) {
                    throw failure.getCause() instanceof ArcstoreException refusal
                            ? refusal
                            : new CompletionException(failure.getCause());
                }
            });
        } catch (IOException interrupt) {
            throw new UncheckedIOException(interrupt);
        }
    }

    private static <T> T runStep(String subject, Consumer<ArcstoreException> retryListener, Step<T> step)
            throws IOException {
        try {
            for (int attemptNumber = 1; ; attemptNumber++) {
                try {
                    return step.runAttempt(attemptNumber > 1);
                } catch (ArcstoreException failure) {
                    if (attemptNumber == MAX_ATTEMPTS || !isTransient(failure.getCode())) {
                        throw failure;
                    }
                    retryListener.accept(failure);
                    Thread.sleep(RETRY_DELAY_STEP.multipliedBy(attemptNumber));
                }
            }
        } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while processing " + subject);
        }
    }
}
