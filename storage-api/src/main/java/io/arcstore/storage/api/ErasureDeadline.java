package io.arcstore.storage.api;

import java.time.Duration;

/** The time within which deleted and overwritten documents leave every file of a running node. */
public final class ErasureDeadline {
    public static final Duration DURATION = Duration.ofSeconds(
            Long.getLong("arcstore.erasureSeconds", Duration.ofDays(2).toSeconds()));

    private ErasureDeadline() {}
}
