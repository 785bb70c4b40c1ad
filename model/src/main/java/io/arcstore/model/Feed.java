package io.arcstore.model;

import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The definition of a change feed. The cluster stores nothing about its consumers.
 *
 * @param id random, so that the cursors of a deleted feed do not fit a new one with its name
 * @param prefix null for all coordinates
 * @param createdEpoch the epoch that has added it, or 0 before that
 * @param startSecond the feed has every change from this second on. It is 0 until all arcs are known to record them.
 */
public record Feed(
        String name,
        long id,
        @Nullable Coordinate prefix,
        int shardCount,
        long retentionSeconds,
        boolean hasPrevious,
        long createdEpoch,
        long startSecond) {
    public static final int MAX_SHARD_COUNT = 64;
    public static final long DEFAULT_RETENTION_SECONDS = TimeUnit.DAYS.toSeconds(1);
    public static final long MAX_RETENTION_SECONDS = TimeUnit.DAYS.toSeconds(30);

    private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
    private static final long MIN_GRACE_SECONDS = 3;
    private static final long MAX_GRACE_SECONDS = 600;

    /** Returns a definition for a request to create it. */
    public static Feed define(
            String name,
            long id,
            @Nullable Coordinate prefix,
            int shardCount,
            long retentionSeconds,
            boolean hasPrevious) {
        return new Feed(name, id, prefix, shardCount, retentionSeconds, hasPrevious, 0, 0);
    }

    /** Throws INVALID_REQUEST unless a feed can have {@code name}. */
    public static void checkName(String name) {
        if (!NAME_PATTERN.matcher(name).matches()) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "a feed name has 1 to 64 ASCII letters, digits, '.', '_' or '-', and starts with a letter or digit");
        }
    }

    /** Returns how long changes outlast {@code retentionSeconds}, so that a consumer can start at the oldest one. */
    public static long getGraceSeconds(long retentionSeconds) {
        return Math.max(MIN_GRACE_SECONDS, Math.min(retentionSeconds / 8, MAX_GRACE_SECONDS));
    }

    /** Throws INVALID_REQUEST unless the name, the shard count and the retention are within their limits. */
    public void checkLimits() {
        checkName(name);
        if (shardCount < 1 || shardCount > MAX_SHARD_COUNT) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "the feed has " + shardCount + " shards; expected 1 to " + MAX_SHARD_COUNT);
        }
        if (retentionSeconds < 1 || retentionSeconds > MAX_RETENTION_SECONDS) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST, "the retention is " + retentionSeconds + " s; expected 1 s to 30 days");
        }
    }

    public boolean isStarted() {
        return startSecond != 0;
    }

    public Feed withCreatedEpoch(long epoch) {
        return new Feed(name, id, prefix, shardCount, retentionSeconds, hasPrevious, epoch, 0);
    }

    public Feed withStartSecond(long second) {
        return new Feed(name, id, prefix, shardCount, retentionSeconds, hasPrevious, createdEpoch, second);
    }

    /** Returns the age from which a cursor is refused. */
    public long getExpirySeconds() {
        return retentionSeconds + getGraceSeconds(retentionSeconds);
    }

    /** Shards are equal ranges of the root hash. */
    public ChangeFilter createFilter(int shard, RootDepths rootDepths) {
        long width = Long.divideUnsigned(-1, shardCount);
        return new ChangeFilter(
                shard * width,
                shard == shardCount - 1 ? -1 : (shard + 1) * width - 1,
                encodePrefix(rootDepths),
                prefix != null && !rootDepths.isAboveRoot(prefix));
    }

    @Nullable
    Position encodePrefix(RootDepths rootDepths) {
        return prefix == null ? null : PositionCodec.encode(prefix, rootDepths);
    }
}
