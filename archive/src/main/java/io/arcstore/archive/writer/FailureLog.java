package io.arcstore.archive.writer;

import io.arcstore.model.ArcstoreException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The current failure of an activity that is retried forever. One thread records, and any thread reads. */
public final class FailureLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(FailureLog.class);

    /** A failover or a split makes an attempt fail, so only a failure that lasts is logged. */
    private static final Duration FIRST_WARNING_DELAY = Duration.ofSeconds(10);

    private static final Duration WARNING_INTERVAL = Duration.ofMinutes(1);

    private final String activity;
    private volatile @Nullable String failure;
    private long nextWarningNanos;

    FailureLog(String activity) {
        this.activity = activity;
    }

    /** Returns a text for operators. The message of a {@link FileSystemException} can be only a path. */
    public static String describeFailure(Exception exception) {
        boolean isSelfDescribing = exception instanceof ArcstoreException
                || (exception instanceof IOException && !(exception instanceof FileSystemException));
        return (isSelfDescribing ? "" : exception.getClass().getSimpleName() + ": ") + exception.getMessage();
    }

    @Nullable
    String findFailure() {
        return failure;
    }

    void recordFailure(Exception exception) {
        long nowNanos = System.nanoTime();
        if (failure == null) {
            nextWarningNanos = nowNanos + FIRST_WARNING_DELAY.toNanos();
        }
        failure = "cannot " + activity + ": " + describeFailure(exception);
        if (nowNanos - nextWarningNanos >= 0) {
            nextWarningNanos = nowNanos + WARNING_INTERVAL.toNanos();
            boolean isExpected = exception instanceof IOException || exception instanceof ArcstoreException;
            LOGGER.atWarn().setCause(isExpected ? null : exception).log("The archive {}", failure);
        }
    }

    void recordSuccess() {
        failure = null;
    }
}
