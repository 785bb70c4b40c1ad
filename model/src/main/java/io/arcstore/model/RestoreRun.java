package io.arcstore.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A restore that has begun to write and has not ended. Leaders accept its writes only while the topology lists it, and a repeated command
 * resumes from it.
 *
 * @param id the epoch that has added it
 * @param nonce identifies the process of the command
 * @param fingerprint a hash of the source and the options, which equal commands share
 * @param target the coordinate below which it writes, or null for the whole cluster
 * @param timeMicros the moment that it restores, or 0 for a backup directory
 * @param completed the positions of the source that are restored
 */
public record RestoreRun(
        long id, long nonce, String fingerprint, @Nullable String target, long timeMicros, List<Interval> completed) {
    /** The id in a write that belongs to no restore. */
    public static final long NO_ID = 0;

    public static final int MAX_COMPLETED_INTERVALS = 2048;

    public RestoreRun withProgress(long newId, List<Interval> newCompleted) {
        return new RestoreRun(newId, nonce, fingerprint, target, timeMicros, newCompleted);
    }

    /** Returns whether both can write one coordinate. */
    public boolean overlaps(RestoreRun other) {
        return target == null
                || other.target == null
                || (target + "/").startsWith(other.target + "/")
                || (other.target + "/").startsWith(target + "/");
    }
}
