package io.arcstore.bench;

import io.arcstore.bench.check.WrongAnswerException;
import io.arcstore.model.ArcstoreException;
import java.io.PrintWriter;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the wrong answers of all phases, and prints the first wrong answers and errors. Thread-safe. */
final class Problems {
    private static final int MAX_PRINTED_COUNT = 10;

    private final PrintWriter progress;
    private final AtomicLong wrongAnswerCount = new AtomicLong();
    private final AtomicLong errorCount = new AtomicLong();

    Problems(PrintWriter progress) {
        this.progress = progress;
    }

    static Throwable unwrap(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }

    static String getErrorCode(Throwable failure) {
        Throwable cause = unwrap(failure);
        return cause instanceof ArcstoreException refusal
                ? refusal.getCode().name()
                : cause.getClass().getSimpleName();
    }

    /** Runs {@code check} and records the wrong answer that it throws, if any. */
    void runCheck(Runnable check) {
        try {
            check.run();
        } catch (WrongAnswerException wrongAnswer) {
            if (wrongAnswerCount.incrementAndGet() <= MAX_PRINTED_COUNT) {
                progress.println("wrong answer: " + wrongAnswer.getMessage());
            }
        }
    }

    void logError(Throwable failure) {
        if (errorCount.incrementAndGet() <= MAX_PRINTED_COUNT) {
            progress.println("error: " + unwrap(failure));
        }
    }

    long getWrongAnswerCount() {
        return wrongAnswerCount.get();
    }
}
