package io.arcstore.protocol.write;

import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.format.Tag;
import org.jspecify.annotations.Nullable;

/** When the document that an {@link Operation} stores is to be deleted. */
public sealed interface Expiry {
    /** Returns null for {@link ExpiryTimes#NEVER}. */
    static @Nullable Expiry fromTime(long expiresAt) {
        return expiresAt == ExpiryTimes.NEVER ? null : new At(expiresAt);
    }

    /** The inverse of {@link #fromTime}. */
    static long getFixedTime(@Nullable Expiry expiry) {
        return expiry instanceof At at ? at.expiresAt() : ExpiryTimes.NEVER;
    }

    /** Returns the expiry time, as {@link ExpiryTimes} defines it, for a leader whose wall clock shows {@code nowMillis}. */
    long resolveTime(long nowMillis);

    /** Throws INVALID_REQUEST if the value is out of range. */
    void validateRange();

    /** Returns the name of the value in the HTTP API. */
    String getName();

    /** A time to live. It counts from the evaluation of the write, and ends at a whole second. */
    @Tag(7221)
    record After(long ttlSeconds) implements Expiry {
        private static final long MILLIS_PER_SECOND = 1000;

        @Override
        public long resolveTime(long nowMillis) {
            return (nowMillis + MILLIS_PER_SECOND - 1) / MILLIS_PER_SECOND + ttlSeconds;
        }

        @Override
        public void validateRange() {
            ExpiryTimes.validateTtl(ttlSeconds);
        }

        @Override
        public String getName() {
            return "ttl_seconds";
        }
    }

    /** A Unix time in seconds. If it has passed, the document is stored and then expires at once. */
    @Tag(7222)
    record At(long expiresAt) implements Expiry {
        @Override
        public long resolveTime(long nowMillis) {
            return expiresAt;
        }

        @Override
        public void validateRange() {
            ExpiryTimes.validateTime(expiresAt);
        }

        @Override
        public String getName() {
            return ExpiryTimes.MEMBER_NAME;
        }
    }
}
