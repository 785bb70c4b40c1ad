package io.arcstore.server.security;

import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rereads the credentials of a process once per second. Polling also follows replaced symbolic links and mounted secrets. */
public final class CredentialReloader {
    private static final Logger LOGGER = LoggerFactory.getLogger(CredentialReloader.class);
    private static final int FAILURES_PER_WARNING = 60;
    /** Files are copied one by one, so they can disagree for a moment. */
    private static final int FAILURES_BEFORE_WARNING = 3;

    private final Reload reload;
    private int failureCount;

    /** Takes the credentials from their files, or throws and keeps the previous ones. */
    public interface Reload {
        void reloadCredentials() throws IOException;
    }

    private CredentialReloader(Reload reload) {
        this.reload = reload;
    }

    /** Runs {@code reload} on a daemon thread until the process exits. */
    public static void startPolling(Reload reload) {
        var _ = Executors.newScheduledThreadPool(
                        1,
                        Thread.ofPlatform()
                                .name("arcstore-credentials")
                                .daemon()
                                .factory())
                .scheduleWithFixedDelay(new CredentialReloader(reload)::attemptReload, 1, 1, TimeUnit.SECONDS);
    }

    private void attemptReload() {
        try {
            reload.reloadCredentials();
            failureCount = 0;
        } catch (IOException | RuntimeException failure) {
            if (++failureCount % FAILURES_PER_WARNING == FAILURES_BEFORE_WARNING) {
                LOGGER.warn("Cannot reload the credentials, so the previous ones stay in use: {}", failure.toString());
            }
        }
    }
}
