package io.arcstore.model;

import java.util.concurrent.TimeUnit;

/**
 * The archive that a cluster writes.
 *
 * @param location lacks its secrets in the topology of a client
 * @param archiveId that of the archive at {@code location}, so that a node notices a directory which is not the shared one
 * @param retentionSeconds how far back a restore must reach
 * @param maxLagSeconds how long the arcs keep their change rows for it
 * @param createdEpoch the epoch that has added it, or 0 before that
 * @param isConfirmed whether all arcs are known to record their changes for it
 */
public record ArchiveSettings(
        ArchiveLocation location,
        long archiveId,
        boolean isEncrypted,
        long retentionSeconds,
        long maxLagSeconds,
        long createdEpoch,
        boolean isConfirmed) {
    public static final long DEFAULT_RETENTION_SECONDS = TimeUnit.DAYS.toSeconds(7);
    public static final long DEFAULT_MAX_LAG_SECONDS = TimeUnit.HOURS.toSeconds(2);

    private static final long MIN_SECONDS = 10;
    private static final long MAX_RETENTION_SECONDS = TimeUnit.DAYS.toSeconds(366);

    /** Returns the settings for a request to start an archive. */
    public static ArchiveSettings define(
            ArchiveLocation location, long archiveId, long retentionSeconds, long maxLagSeconds) {
        return new ArchiveSettings(
                location, archiveId, location.key() != null, retentionSeconds, maxLagSeconds, 0, false);
    }

    /** Throws INVALID_REQUEST unless the location is well-formed and the durations are within their limits. */
    public void checkLimits() {
        location.checkFields();
        checkDuration("the retention", retentionSeconds, MAX_RETENTION_SECONDS);
        checkDuration("the maximum lag", maxLagSeconds, Feed.MAX_RETENTION_SECONDS);
    }

    private static void checkDuration(String name, long seconds, long maxSeconds) {
        if (seconds < MIN_SECONDS || seconds > maxSeconds) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    name + " is " + seconds + " s; expected " + MIN_SECONDS + " s to "
                            + TimeUnit.SECONDS.toDays(maxSeconds) + " days");
        }
    }

    /** Throws INVALID_REQUEST unless {@code url} is that of this archive. */
    public void requireUrl(String url) {
        if (!location.url().equals(url)) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "the cluster writes an archive to " + location.url() + "; run 'arcstore archive stop' first");
        }
    }

    /** Returns the time between the starts of two bases. */
    public long getBaseIntervalSeconds() {
        return Math.min(retentionSeconds, TimeUnit.DAYS.toSeconds(1));
    }

    public ArchiveSettings withProgress(long newCreatedEpoch, boolean newIsConfirmed) {
        return new ArchiveSettings(
                location, archiveId, isEncrypted, retentionSeconds, maxLagSeconds, newCreatedEpoch, newIsConfirmed);
    }

    ArchiveSettings withoutSecrets() {
        return new ArchiveSettings(
                new ArchiveLocation(location.url(), location.endpoint(), location.region(), null, null),
                archiveId,
                isEncrypted,
                retentionSeconds,
                maxLagSeconds,
                createdEpoch,
                isConfirmed);
    }
}
