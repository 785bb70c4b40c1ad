package io.arcstore.protocol;

import io.arcstore.model.AccessToken;
import io.arcstore.model.Arc;
import io.arcstore.model.ArchiveSettings;
import io.arcstore.model.Feature;
import io.arcstore.model.Feed;
import io.arcstore.model.IndexDefinition;
import io.arcstore.model.Interval;
import io.arcstore.model.Member;
import io.arcstore.model.Release;
import io.arcstore.model.RestoreRun;
import io.arcstore.model.Since;
import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request to the leader of the arc {@link Arc#CONTROLLER_ID}. Other nodes answer NOT_OWNER, with a hint if they can.
 *
 * <p>Every request is idempotent: after NOT_OWNER, UNAVAILABLE, OUTCOME_UNKNOWN or a timeout, the caller repeats it.
 * INVALID_REQUEST and FORBIDDEN mean that it cannot be met and has had no effect.
 *
 * <p>So several copies of a request can be in progress. One that names an epoch is refused only once the cluster state has
 * changed after that epoch, which the controller commits if necessary. No copy takes effect after that, under any leader.
 * An earlier copy may have taken effect, so the router reports a stale epoch after an unanswered attempt as OUTCOME_UNKNOWN.
 */
public sealed interface ControllerRequest extends Request {
    /** The epoch of a change that is not fenced: a join, or a request of an earlier release. */
    long ANY_EPOCH = 0;

    /** Asks for a {@link Response.TopologyResult} that includes every epoch committed before this request. */
    @Tag(49754)
    record ConfirmTopology(long baseEpoch) implements ControllerRequest {}

    /** Delivers the reports of a node and of those that it relays for. The answer is {@link Response.Done}. */
    @Tag(27753)
    record SubmitReports(List<EncodedReport> reports) implements ControllerRequest {}

    /**
     * Changes the members and answers {@link ControllerResponse.Committed} while data has still to move. A dry run
     * changes nothing and answers {@link ControllerResponse.PlanPreview}.
     *
     * @param epoch as in {@link Drain}, or {@link #ANY_EPOCH}
     */
    @Tag(56059)
    record ChangeMembers(
            MemberChange change,
            boolean isDryRun,
            @OptionalField(1) long epoch) implements ControllerRequest {
        public ChangeMembers(MemberChange change, boolean isDryRun) {
            this(change, isDryRun, ANY_EPOCH);
        }
    }

    /**
     * Replaces the settings that are not null, and answers {@link ControllerResponse.Committed}.
     *
     * @param epoch as in {@link Drain}, or {@link #ANY_EPOCH}
     */
    @Tag(22743)
    record ChangeSettings(
            @Nullable Long migrationBytesPerSecond,
            @Nullable Long maxArcBytes,
            @Nullable Long rebuildDelayMillis,
            @OptionalField(1) @Nullable Integer replicationFactor,
            @OptionalField(2) long epoch,

            @OptionalField(22) @Since(Feature.PROVISIONAL_RECOVERY) @Nullable
            Long autoRecoveryDelayMillis)
            implements ControllerRequest {
        public ChangeSettings(
                @Nullable Long migrationBytesPerSecond,
                @Nullable Long maxArcBytes,
                @Nullable Long rebuildDelayMillis,
                @Nullable Integer replicationFactor,
                long epoch) {
            this(migrationBytesPerSecond, maxArcBytes, rebuildDelayMillis, replicationFactor, epoch, null);
        }

        public static ChangeSettings ofAutoRecoveryDelay(long millis) {
            return new ChangeSettings(null, null, null, null, ANY_EPOCH, millis);
        }

        public ChangeSettings(
                @Nullable Long migrationBytesPerSecond,
                @Nullable Long maxArcBytes,
                @Nullable Long rebuildDelayMillis,
                @Nullable Integer replicationFactor) {
            this(migrationBytesPerSecond, maxArcBytes, rebuildDelayMillis, replicationFactor, ANY_EPOCH);
        }

        /** Creates a change that keeps the replication factor. */
        public ChangeSettings(
                @Nullable Long migrationBytesPerSecond, @Nullable Long maxArcBytes, @Nullable Long rebuildDelayMillis) {
            this(migrationBytesPerSecond, maxArcBytes, rebuildDelayMillis, null);
        }
    }

    /**
     * Adds {@code nodeIds} to the drained nodes, then proceeds like {@link AwaitFences}.
     *
     * @param epoch the latest epoch that the caller has seen. If the members, the settings or the drain state changed
     *     later, a request that would have an effect gets CONDITION_FAILED, so a delayed copy cannot undo a later request.
     */
    @Tag(35371)
    record Drain(long epoch, List<String> nodeIds) implements ControllerRequest {}

    /**
     * Answers {@link ControllerResponse.ResumeRefused}, or ends the drain and proceeds like {@link AwaitFences}.
     *
     * @param epoch as in {@link Drain}
     */
    @Tag(9727)
    record Resume(long epoch) implements ControllerRequest {}

    /**
     * Asks for the {@link ControllerResponse.FenceProgress} of {@code epoch} or a later one. The answer comes when no
     * fence is pending, or after about a second.
     */
    @Tag(53311)
    record AwaitFences(long epoch) implements ControllerRequest {}

    /** Asks every member for its status, and answers {@link ControllerResponse.DrainReport} for the drain of {@code epoch}. */
    @Tag(13215)
    record CheckDrain(long epoch) implements ControllerRequest {}

    /**
     * Takes the next step of a split and answers {@link ControllerResponse.SplitProgress}. It is repeated until complete.
     *
     * @param epoch as in {@link Drain}, or {@link #ANY_EPOCH}
     */
    @Tag(40311)
    record SplitRoot(
            String coordinate,
            SplitLayout layout,
            @OptionalField(1) long epoch) implements ControllerRequest {
        public SplitRoot(String coordinate, SplitLayout layout) {
            this(coordinate, layout, ANY_EPOCH);
        }
    }

    /** Asks for the {@link ControllerResponse.RootRanking}. */
    @Tag(27292)
    record RankRoots() implements ControllerRequest {}

    /** The partitions that a {@link SplitRoot} asks for. */
    sealed interface SplitLayout {}

    /** Stripes above the highest child of a collection. */
    @Tag(45737)
    record Stripes(int count) implements SplitLayout {}

    /** At least {@code count} partitions of a root, by cutting its largest partition into equal ranges. */
    @Tag(25146)
    record EqualPartitions(int count) implements SplitLayout {}

    /** Ranges that start at {@code children}, which need not exist. */
    @Tag(7115)
    record Boundaries(List<String> children) implements SplitLayout {}

    /**
     * Adds an access token, and answers {@link ControllerResponse.Committed}.
     *
     * @param epoch as in {@link Drain}, or {@link #ANY_EPOCH}
     */
    @Tag(19292)
    record CreateToken(AccessToken token, @OptionalField(1) long epoch) implements ControllerRequest {
        public CreateToken(AccessToken token) {
            this(token, ANY_EPOCH);
        }
    }

    /** Revokes the token with {@code digest}, if there is one, and answers {@link ControllerResponse.Committed}. */
    @Tag(50979)
    record RevokeToken(String digest) implements ControllerRequest {}

    /**
     * Enables the formats of {@code release} and answers {@link ControllerResponse.Committed}, or CONDITION_FAILED unless every
     * member runs it.
     *
     * @param epoch as in {@link Drain}, or {@link #ANY_EPOCH}. A CONDITION_FAILED for another reason than this epoch is marked as final.
     */
    @Tag(31207)
    record FinalizeUpgrade(
            Release release, @OptionalField(1) long epoch) implements ControllerRequest {
        public FinalizeUpgrade(Release release) {
            this(release, ANY_EPOCH);
        }
    }

    /**
     * Starts or renews the maintenance of members, and answers {@link ControllerResponse.Committed} while they may still lead arcs.
     *
     * @param epoch as in {@link Drain}
     */
    @Tag(44021)
    @Since(Feature.MAINTENANCE)
    record StartMaintenance(long epoch, List<String> nodeIds, long durationMillis) implements ControllerRequest {}

    /**
     * Ends the maintenance of those nodes that have one, and answers {@link ControllerResponse.Committed}.
     *
     * @param epoch as in {@link Drain}
     */
    @Tag(44022)
    @Since(Feature.MAINTENANCE)
    record EndMaintenance(long epoch, List<String> nodeIds) implements ControllerRequest {}

    /**
     * Rebuilds the replicas of members that are down, without a delay, and answers {@link ControllerResponse.Committed} while data has still to move.
     *
     * @param epoch as in {@link Drain}
     */
    @Tag(44023)
    @Since(Feature.MAINTENANCE)
    record RebuildNodes(long epoch, List<String> nodeIds) implements ControllerRequest {}

    /**
     * Adds a feed, and answers {@link ControllerResponse.Committed}. Its first {@link ChangeRequest.ReadFeed} starts it.
     *
     * @param epoch as in {@link Drain}, or {@link #ANY_EPOCH}
     */
    @Tag(8404)
    @Since(Feature.FEEDS)
    record CreateFeed(Feed feed, long epoch) implements ControllerRequest {}

    /** From a node: sets the {@link Feed#startSecond} of a feed that has none, and answers {@link ControllerResponse.Committed}. */
    @Tag(8405)
    @Since(Feature.FEEDS)
    record StartFeed(long feedId, long startSecond) implements ControllerRequest {}

    /** Removes the feed with {@code feedId}, if there is one, and answers {@link ControllerResponse.Committed}. */
    @Tag(8406)
    @Since(Feature.FEEDS)
    record DeleteFeed(long feedId) implements ControllerRequest {}

    /**
     * Adds the archive, or changes its credentials and durations, and answers {@link ControllerResponse.Committed}.
     *
     * @param epoch as in {@link Drain}, or {@link #ANY_EPOCH}
     */
    @Tag(9405)
    @Since(Feature.ARCHIVES)
    record StartArchive(ArchiveSettings settings, long epoch) implements ControllerRequest {}

    /** From a node: sets {@link ArchiveSettings#isConfirmed}, and answers {@link ControllerResponse.Committed}. */
    @Tag(9406)
    @Since(Feature.ARCHIVES)
    record ConfirmArchive(long createdEpoch) implements ControllerRequest {}

    /** Removes the archive with {@code createdEpoch}, if there is one, and answers {@link ControllerResponse.Committed}. */
    @Tag(9407)
    @Since(Feature.ARCHIVES)
    record StopArchive(long createdEpoch) implements ControllerRequest {}

    /**
     * Adds an index unless one with this definition exists, and answers {@link ControllerResponse.Committed}. The arcs then build it.
     *
     * @param indexId a random number
     * @param epoch as in {@link Drain}, or {@link #ANY_EPOCH}
     */
    @Tag(9103)
    @Since(Feature.INDEXES)
    record CreateIndex(IndexDefinition definition, long indexId, long epoch) implements ControllerRequest {}

    /** Removes the index with {@code indexId}, if there is one, and answers {@link ControllerResponse.Committed}. */
    @Tag(9104)
    @Since(Feature.INDEXES)
    record DeleteIndex(long indexId) implements ControllerRequest {}

    /** Asks for a {@link ControllerResponse.IndexList}. */
    @Tag(9107)
    @Since(Feature.INDEXES)
    record ListIndexes() implements ControllerRequest {}

    /** Changes the restores of the topology, and answers {@link ControllerResponse.Committed}. */
    sealed interface RestoreChange extends ControllerRequest {
        default long epoch() {
            return ANY_EPOCH;
        }
    }

    /**
     * Adds {@code run} with a new id, and removes those that it overlaps, whose writes are then refused.
     *
     * @param epoch as in {@link Drain}
     */
    @Tag(9401)
    @Since(Feature.RESTORE_RUNS)
    record BeginRestore(RestoreRun run, long epoch) implements RestoreChange {}

    /** Sets {@link RestoreRun#completed}, if there is a run with {@code id}. */
    @Tag(9402)
    @Since(Feature.RESTORE_RUNS)
    record RecordRestoreProgress(long id, List<Interval> completed) implements RestoreChange {}

    /** Removes the run with {@code id}, if there is one. */
    @Tag(9403)
    @Since(Feature.RESTORE_RUNS)
    record EndRestore(long id) implements RestoreChange {}

    /** What a {@link ChangeMembers} does. */
    sealed interface MemberChange {}

    /**
     * Adds members. One that is already a member at the same address is left as it is.
     *
     * @param clusterId the cluster that the data directories of the nodes belong to, or null if they belong to none
     */
    @Tag(62351)
    record AddNodes(@Nullable String clusterId, List<Member> members) implements MemberChange {}

    /** Moves every replica off the nodes, then bans their ids. */
    @Tag(54421)
    record RemoveNodes(List<String> nodeIds) implements MemberChange {}

    /** Removes {@code oldNodeId} and gives its weight to the member {@code newNodeId}. */
    @Tag(32701)
    record ReplaceNode(String oldNodeId, String newNodeId) implements MemberChange {}

    /** Sets the share of bytes and leaderships of a node, relative to the other weights. */
    @Tag(6613)
    record SetWeight(String nodeId, double weight) implements MemberChange {}
}
