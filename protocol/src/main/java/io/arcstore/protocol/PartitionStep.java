package io.arcstore.protocol;

import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;
import java.util.List;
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
 * @param needsLeader whether the step starts or ends a commit pause, or needs the recent changes of a written partition, so that a follower should forward it to its leader
 * @param appliesIntents whether the client reads {@link State#intents}. If not, a result that depends on an intent is refused with
 *     TOO_LARGE, after which a client of release 0.3.1 lets a node coordinate.
 * @param isForCommitRows whether the client reads no document here. The scans then only authorize the step, and can lie in any partition of the root.
 * @param putIntentIds in a {@link Kind#VALIDATE}, none or one for each scan. Its result is then the put of that intent at the start of the
 *     scan, or is empty if the intent has ended.
 * @param snapshotQuery only in a {@link Kind#READ}
 */
public record PartitionStep(
        Kind kind,
        long splitEpoch,
        long commitPauseId,
        long commitPauseNanos,
        long rank,
        long maxBytes,
        boolean needsLeader,
        @OptionalField(1) boolean appliesIntents,
        @OptionalField(2) boolean isForCommitRows,
        @OptionalField(3) List<Long> putIntentIds,
        @OptionalField(4) PrimarySnapshot.@Nullable Query snapshotQuery) {

    /** A node shortens a longer commit pause to this. */
    public static final long MAX_COMMIT_PAUSE_NANOS = 128_000_000;

    public PartitionStep(
            Kind kind,
            long splitEpoch,
            long commitPauseId,
            long commitPauseNanos,
            long rank,
            long maxBytes,
            boolean needsLeader,
            boolean appliesIntents,
            boolean isForCommitRows,
            List<Long> putIntentIds) {
        this(
                kind,
                splitEpoch,
                commitPauseId,
                commitPauseNanos,
                rank,
                maxBytes,
                needsLeader,
                appliesIntents,
                isForCommitRows,
                putIntentIds,
                null);
    }

    /** Returns this step as it is sent to a believed leader, which does not forward it. */
    public PartitionStep createCopyForLeader(long maxResultBytes) {
        return new PartitionStep(
                kind,
                splitEpoch,
                commitPauseId,
                commitPauseNanos,
                rank,
                Math.min(maxBytes, maxResultBytes),
                false,
                appliesIntents,
                isForCommitRows,
                putIntentIds,
                snapshotQuery);
    }

    public PartitionStep withPutIntentIds(List<Long> intentIds) {
        return new PartitionStep(
                kind,
                splitEpoch,
                commitPauseId,
                commitPauseNanos,
                rank,
                maxBytes,
                needsLeader,
                appliesIntents,
                isForCommitRows,
                intentIds,
                snapshotQuery);
    }

    public enum Kind {
        /** Not linearizable: the result counts once a later {@link #VALIDATE} has returned the same version. */
        @Tag(1)
        SCAN,
        /** Linearizable. */
        @Tag(2)
        READ,
        /** Linearizable, and ends the commit pause. The scans only authorize the request, unless it has {@link #putIntentIds}. */
        @Tag(3)
        VALIDATE
    }

    /**
     * What a partition reports beside the results of a step.
     *
     * @param lastVersion the validation number of the partition before the scans, which changes with every entry that a page depends on
     * @param leaderHint where to send the next scan, because only the leader can pause commits
     */
    public record State(
            long lastVersion,
            @Nullable String leaderHint,
            @OptionalField(1) @Nullable IntentReport intents,
            @OptionalField(2) PrimarySnapshot.@Nullable Answer snapshotAnswer) {

        public State(long lastVersion, @Nullable String leaderHint, @Nullable IntentReport intents) {
            this(lastVersion, leaderHint, intents, null);
        }
    }
}
