package io.arcstore.protocol;

import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Release;
import io.arcstore.model.TopologyDelta;
import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link Request}. A {@code topologyEpoch} above the caller's own means that it should fetch a delta. */
public sealed interface Response
        permits Response.ReadResult,
                Response.TentativeResult,
                Response.ProbeResult,
                Response.WriteResult,
                Response.ErrorResponse,
                Response.TopologyResult,
                Response.NodeStatus,
                Response.Done,
                StatisticsResponse,
                ControllerResponse,
                CredentialResponse,
                RepairResponse,
                Response.NodeDescription,
                Response.PartitionResult,
                Response.PrepareResponse {
    /** Returns this response as a {@code type}, or throws a {@link ErrorResponse} as an {@link ArcstoreException}. */
    default <T extends Response> T requireType(Class<T> type) {
        if (this instanceof ErrorResponse errorResponse) {
            throw new ArcstoreException(errorResponse.code(), errorResponse.message());
        }
        return type.cast(this);
    }

    /**
     * One result per scan.
     *
     * @param appliedIndex a log index of the addressed arc, for the low watermark of later writes
     * @param nodes every node that took part
     */
    @Tag(46858)
    record ReadResult(long topologyEpoch, long appliedIndex, List<String> nodes, List<ScanResult> results)
            implements Response {}

    /**
     * A result that may be stale. It is linearizable only together with a {@link ProbeResult} for the same arc that was requested
     * after the read began, has {@code confirmingVoterIncarnationId}, and has a term of at most {@code leaderTerm}.
     */
    @Tag(42069)
    record TentativeResult(ReadResult result, long leaderTerm, long confirmingVoterIncarnationId) implements Response {}

    /** The replica instance on a confirming voter, and its term. The incarnation id is 0 if the node has no replica. */
    @Tag(20830)
    record ProbeResult(long incarnationId, long term) implements Response {}

    /** The write is durable. Every document that it stored has {@code version}. */
    @Tag(42419)
    record WriteResult(long topologyEpoch, long appliedIndex, long version) implements Response {}

    /**
     * This attempt had no effect, unless {@code code} is OUTCOME_UNKNOWN.
     *
     * @param isFinal whether no attempt of the request has had, or ever will have, an effect
     * @param appliedIndex a log index of the addressed arc, or 0
     * @param leaderHint the node believed to lead the addressed arc
     * @param routes descriptors that may be newer than those of the caller, and than any topology
     */
    @Tag(6608)
    record ErrorResponse(
            ErrorCode code,
            String message,
            boolean isFinal,
            long topologyEpoch,
            long appliedIndex,
            @Nullable String leaderHint,
            List<Arc> routes)
            implements Response {
        /** Creates a refusal of this attempt only, without routing information. */
        public static ErrorResponse of(ErrorCode code, String message) {
            return new ErrorResponse(code, message, false, 0, 0, null, List.of());
        }
    }

    /** A topology, or a part of one. */
    @Tag(22705)
    record TopologyResult(TopologyDelta delta) implements Response {}

    /**
     * The current state of one node. {@code clusterId} is null, and {@code epoch} 0, before it belongs to a cluster.
     *
     * @param durableRequiredVersion the format version below which a release refuses the disk of the node
     */
    @Tag(33726)
    record NodeStatus(
            String nodeId,
            @Nullable String clusterId,
            long epoch,
            long backlogRecords,
            List<CounterValue> counters,
            List<ReplicaStatus> replicas,
            @OptionalField(1) @Nullable Release release,
            @OptionalField(2) int durableRequiredVersion,
            @OptionalField(11) @Nullable StalenessEvidence stalenessEvidence,
            @OptionalField(3) @Nullable DiskSpace diskSpace)
            implements Response {}

    /** Success without a result. */
    @Tag(38786)
    record Done() implements Response {}

    /** The configuration of a node. {@code clusterId} is null before it belongs to a cluster. */
    @Tag(16530)
    record NodeDescription(Member member, @Nullable String clusterId) implements Response {}

    /**
     * The part of one partition in a read. {@code lastVersion} changes with every write that its arc applies.
     *
     * @param leaderHint where to send the next read, because only the leader can pause commits
     */
    @Tag(43448)
    record PartitionResult(
            long lastVersion,
            List<String> nodes,
            List<ScanResult> results,
            @Nullable String leaderHint) implements Response {}

    /** The partition is prepared. */
    @Tag(22319)
    record PrepareResponse(PrepareResult prepareResult) implements Response {}
}
