package io.arcstore.protocol;

import io.arcstore.model.format.Tag;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link Request.Read} one step of a read across partitions that the client coordinates. Its scans must lie in the
 * addressed partition, and its result has a {@link State}.
 *
 * @param splitEpoch identifies the extent of the partition, whose boundaries a client may not know. Any other extent refuses the
 *     read with STALE_EPOCH.
 * @param commitPauseNanos for {@link Kind#SCAN}, how long a leader then commits nothing on behalf of {@code commitPauseId}, or 0
 * @param rank the same in all steps of a read, and higher for later reads. It decides only which reads share a commit pause.
 * @param maxBytes results above this size are refused with TOO_LARGE
 * @param needsLeader whether the step starts or ends a commit pause, so that a follower should forward it to its leader
 */
public record PartitionStep(
        Kind kind,
        long splitEpoch,
        long commitPauseId,
        long commitPauseNanos,
        long rank,
        long maxBytes,
        boolean needsLeader) {
    public static final int FORMAT_VERSION = 5;

    /** A node shortens a longer commit pause to this. */
    public static final long MAX_COMMIT_PAUSE_NANOS = 128_000_000;

    /** Returns this step as a follower sends it to its leader, which does not forward it again. */
    public PartitionStep createForwardedCopy(long maxResultBytes) {
        return new PartitionStep(
                kind, splitEpoch, commitPauseId, commitPauseNanos, rank, Math.min(maxBytes, maxResultBytes), false);
    }

    public enum Kind {
        /** Not linearizable: the result counts once a later {@link #VALIDATE} has returned the same version. */
        @Tag(1)
        SCAN,
        /** Linearizable. */
        @Tag(2)
        READ,
        /** Linearizable, and ends the commit pause. The scans only authorize the request, and have no results. */
        @Tag(3)
        VALIDATE
    }

    /**
     * What a partition reports beside the results of a step.
     *
     * @param lastVersion the version of the last write of the partition before the scans
     * @param leaderHint where to send the next scan, because only the leader can pause commits
     */
    public record State(long lastVersion, @Nullable String leaderHint) {}
}
