package io.arcstore.model;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;

/** An expiry time is a Unix time in whole seconds, or {@link #NEVER}. Its text form is RFC 3339, in the member {@link #MEMBER_NAME}. */
public final class ExpiryTimes {
    public static final long NEVER = 0;

    /** The end of the year 9999, beyond which RFC 3339 has no form. */
    public static final long MAX_SECOND = 253_402_300_799L;

    /** 100 years. */
    public static final long MAX_TTL_SECONDS = 3_155_760_000L;

    public static final String MEMBER_NAME = "expires_at";

    private ExpiryTimes() {}

    /** Returns null for {@link #NEVER}. */
    public static @Nullable Instant toInstant(long expiresAt) {
        return expiresAt == NEVER ? null : Instant.ofEpochSecond(expiresAt);
    }

    /** Returns the text of a time other than {@link #NEVER}. */
    public static String formatTime(long expiresAt) {
        return Instant.ofEpochSecond(expiresAt).toString();
    }

    /** Rounds up, so that no document expires before {@code time}. */
    public static long fromInstant(Instant time) {
        return validateTime(time.getEpochSecond() + (time.getNano() == 0 ? 0 : 1));
    }

    public static long parseTime(String text) {
        try {
            return fromInstant(OffsetDateTime.parse(text).toInstant());
        } catch (DateTimeParseException failure) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    MEMBER_NAME + " is '" + text + "'; expected an RFC 3339 time such as 2030-01-31T12:00:00Z");
        }
    }

    public static long validateTime(long expiresAt) {
        if (expiresAt <= NEVER || expiresAt > MAX_SECOND) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    MEMBER_NAME + " is the Unix time " + expiresAt
                            + "; expected a time after 1970-01-01T00:00:00Z and up to " + formatTime(MAX_SECOND));
        }
        return expiresAt;
    }

    public static long validateTtl(long ttlSeconds) {
        if (ttlSeconds < 1 || ttlSeconds > MAX_TTL_SECONDS) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST, "ttl_seconds is " + ttlSeconds + "; expected 1 to " + MAX_TTL_SECONDS);
        }
        return ttlSeconds;
    }
}
