package io.arcstore.protocol;

import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feature;
import io.arcstore.model.Member;
import io.arcstore.model.Release;
import io.arcstore.model.Since;
import io.arcstore.model.TopologyDelta;
import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;
import io.arcstore.protocol.write.OperationResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link Request}. A {@code topologyEpoch} above the caller's own means that it should fetch a delta. */
public sealed interface Response
        permits Response.ReadResult,
                LookupResult,
                IndexProgress,
                Response.TentativeResult,
                Response.ProbeResult,
                Response.WriteResult,
                Response.ErrorResponse,
                Response.PositionRefusal,
                Response.TopologyResult,
                Response.NodeStatus,
                Response.Done,
                StatisticsResponse,
                ControllerResponse,
                CredentialResponse,
                DictionaryRequest.Chunk,
                RepairResponse,
                ChangeResponse,
                ArchiveResponse,
                RestoreProgress,
                ControllerLog,
                CommitResponse,
                Response.NodeDescription,
                Response.PartitionResult,
                Response.CaptureResult,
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
     * @param partitionState present exactly if the read had a {@link PartitionStep}
     * @param position that of the addressed arc, for the {@link Request.Read#seenPosition} of later requests
     * @param witnesses one for each partition that the node has read, if it has coordinated the read
     */
    @Tag(46858)
    record ReadResult(
            long topologyEpoch,
            long appliedIndex,
            List<String> nodes,
            List<ScanResult> results,
            @OptionalField(1) PartitionStep.@Nullable State partitionState,
            @OptionalField(5) @Nullable ArcPosition position,
            @OptionalField(6) List<PartitionWitness> witnesses)
            implements Response {
        public ReadResult(
                long topologyEpoch,
                long appliedIndex,
                List<String> nodes,
                List<ScanResult> results,
                PartitionStep.@Nullable State partitionState) {
            this(topologyEpoch, appliedIndex, nodes, results, partitionState, null, List.of());
        }

        public ReadResult(long topologyEpoch, long appliedIndex, List<String> nodes, List<ScanResult> results) {
            this(topologyEpoch, appliedIndex, nodes, results, null);
        }

        public ReadResult withNodes(List<String> newNodes) {
            return new ReadResult(topologyEpoch, appliedIndex, newNodes, results, partitionState, position, witnesses);
        }

        public ReadResult withResults(List<ScanResult> newResults) {
            return new ReadResult(topologyEpoch, appliedIndex, nodes, newResults, partitionState, position, witnesses);
        }

        public ReadResult withPosition(ArcPosition newPosition) {
            return new ReadResult(topologyEpoch, appliedIndex, nodes, results, partitionState, newPosition, witnesses);
        }
    }

    /**
     * A result that may be stale. It is linearizable only if it {@link #isConfirmedBy} a probe of the same arc and root that was
     * sent after the read began. The order of the two answers does not matter.
     *
     * <p>From a leader: a quorum had no higher term after the read began, so no later leader had committed anything by then.
     *
     * <p>From another voter: suppose that entries above {@code coveredIndex} which affect the root or change the arc were committed
     * before the read began, and take the first. No membership lies between the two, so every quorum of the reader's applied
     * membership has a voter that held this entry. The reader has applied all such entries that it held, so that is the probed
     * voter, whose required index is then above {@code coveredIndex}.
     *
     * @param leaderTerm the term in which the reader leads and has committed an entry, or 0
     * @param confirmingVoterIncarnationId the instance on the requested node that forms a quorum with the reader
     * @param otherVoterIncarnationId another instance that does so, for a hedged probe, or 0
     * @param coveredIndex if {@code leaderTerm} is 0, the applied index before the scan, at which no transaction locked the root
     * @param isNodeSlow whether the node considers itself slower than its peers
     */
    @Tag(42069)
    record TentativeResult(
            ReadResult result,
            long leaderTerm,
            long confirmingVoterIncarnationId,
            @OptionalField(1) long otherVoterIncarnationId,
            @OptionalField(2) long coveredIndex,
            @OptionalField(3) boolean isNodeSlow)
            implements Response {
        public TentativeResult withResult(ReadResult newResult) {
            return new TentativeResult(
                    newResult,
                    leaderTerm,
                    confirmingVoterIncarnationId,
                    otherVoterIncarnationId,
                    coveredIndex,
                    isNodeSlow);
        }

        public boolean isConfirmedBy(ProbeResult probe) {
            return formsQuorumWith(probe)
                    && (leaderTerm != 0
                            ? probe.term() <= leaderTerm
                            : probe.hasSearchedLog() && probe.requiredIndex() <= coveredIndex);
        }

        public boolean formsQuorumWith(ProbeResult probe) {
            return probe.hasReplica()
                    && (probe.incarnationId() == confirmingVoterIncarnationId
                            || probe.incarnationId() == otherVoterIncarnationId);
        }
    }

    /**
     * The replica instance on a confirming voter, and its term.
     *
     * @param incarnationId 0 if the node has no replica
     * @param requiredIndex a positive upper bound of the entries in its log, committed or not, that affect the root or change the
     *     arc. It is 0 for a probe without a position, and from a node of protocol 4.
     * @param isNodeSlow whether the node considers itself slower than its peers
     * @param leaderHint for a leader query, the leader if the node reaches it. A node before protocol 6 names none.
     */
    @Tag(20830)
    record ProbeResult(
            long incarnationId,
            long term,
            @OptionalField(1) long requiredIndex,
            @OptionalField(2) boolean isNodeSlow,
            @OptionalField(3) @Nullable String leaderHint)
            implements Response {
        public ProbeResult(long incarnationId, long term, long requiredIndex, boolean isNodeSlow) {
            this(incarnationId, term, requiredIndex, isNodeSlow, null);
        }

        boolean hasReplica() {
            return incarnationId != 0;
        }

        boolean hasSearchedLog() {
            return requiredIndex != 0;
        }
    }

    /**
     * The write is durable. Every document that it stored has {@code version}.
     *
     * @param partPositions of a transaction, those of its other arcs, as far as the decider knows them
     */
    @Tag(42419)
    record WriteResult(
            long topologyEpoch,
            long appliedIndex,
            long version,
            @OptionalField(9) List<OperationResult> results,
            @OptionalField(5) @Nullable SignedPosition position,
            @OptionalField(10) List<SignedPosition> partPositions)
            implements Response {
        public WriteResult(long topologyEpoch, long appliedIndex, long version) {
            this(topologyEpoch, appliedIndex, version, List.of(), null, List.of());
        }

        public WriteResult withPosition(SignedPosition newPosition) {
            return new WriteResult(topologyEpoch, appliedIndex, version, results, newPosition, partPositions);
        }

        public WriteResult withPartPositions(List<SignedPosition> newPositions) {
            return new WriteResult(topologyEpoch, appliedIndex, version, results, position, newPositions);
        }
    }

    /**
     * The replica lacks the {@code seenPosition} of the request. It is behind, or the arc has continued from old disks.
     *
     * @param isApplied whether the request is a write that the arc has applied nevertheless
     * @param partArcId the arc that lacks its position, if that is another arc of a transaction
     */
    @Tag(1321)
    @Since(Feature.ARC_POSITIONS)
    record PositionRefusal(
            boolean isApplied, @OptionalField(1) @Nullable Long partArcId) implements Response {
        public PositionRefusal(boolean isApplied) {
            this(isApplied, null);
        }
    }

    /**
     * This attempt had no effect, unless {@code code} is OUTCOME_UNKNOWN.
     *
     * @param isFinal whether no attempt of the request has had, or ever will have, an effect
     * @param appliedIndex a log index of the addressed arc, or 0
     * @param leaderHint the node believed to lead the addressed arc
     * @param routes descriptors that may be newer than those of the caller, and than any topology
     * @param nodes for a read, the nodes that took part before the refusal
     * @param operationIndex for a write, the operation that has failed, if one is the cause
     */
    @Tag(6608)
    record ErrorResponse(
            ErrorCode code,
            String message,
            boolean isFinal,
            long topologyEpoch,
            long appliedIndex,
            @Nullable String leaderHint,
            List<Arc> routes,
            @OptionalField(1) List<String> nodes,
            @OptionalField(9) @Nullable Integer operationIndex)
            implements Response {
        public ErrorResponse(
                ErrorCode code,
                String message,
                boolean isFinal,
                long topologyEpoch,
                long appliedIndex,
                @Nullable String leaderHint,
                List<Arc> routes) {
            this(code, message, isFinal, topologyEpoch, appliedIndex, leaderHint, routes, List.of(), null);
        }

        public ErrorResponse withNodes(List<String> newNodes) {
            return new ErrorResponse(
                    code, message, isFinal, topologyEpoch, appliedIndex, leaderHint, routes, newNodes, operationIndex);
        }

        public ErrorResponse withCode(ErrorCode newCode) {
            return new ErrorResponse(
                    newCode, message, isFinal, topologyEpoch, appliedIndex, leaderHint, routes, nodes, operationIndex);
        }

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
     * @param hasUnflushedTokens whether a crash would undo a change of the tokens up to {@code epoch}
     * @param isDiskStalled whether its disk makes no progress, so that its peers count it as unreachable
     * @param unreachablePeerIds the nodes that share an arc with it and that it does not reach. Release 0.3.1 reports none.
     * @param telemetry null from release 0.3.1, and between nodes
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
            @OptionalField(3) @Nullable DiskSpace diskSpace,
            @OptionalField(12) boolean hasUnflushedTokens,
            @OptionalField(21) boolean isDiskStalled,
            @OptionalField(22) List<String> unreachablePeerIds,

            @Since(Feature.CALL_REPORTS) @OptionalField(30) @Nullable
            NodeTelemetry telemetry)
            implements Response {
        public NodeStatus(
                String nodeId,
                @Nullable String clusterId,
                long epoch,
                long backlogRecords,
                List<CounterValue> counters,
                List<ReplicaStatus> replicas,
                @Nullable Release release,
                int durableRequiredVersion,
                @Nullable StalenessEvidence stalenessEvidence,
                @Nullable DiskSpace diskSpace) {
            this(
                    nodeId,
                    clusterId,
                    epoch,
                    backlogRecords,
                    counters,
                    replicas,
                    release,
                    durableRequiredVersion,
                    stalenessEvidence,
                    diskSpace,
                    false,
                    false,
                    List.of(),
                    null);
        }

        /** Returns this status with what only the process of the node can measure. */
        public NodeStatus withMeasurements(List<CounterValue> allCounters, @Nullable NodeTelemetry newTelemetry) {
            return new NodeStatus(
                    nodeId,
                    clusterId,
                    epoch,
                    backlogRecords,
                    allCounters,
                    replicas,
                    release,
                    durableRequiredVersion,
                    stalenessEvidence,
                    diskSpace,
                    hasUnflushedTokens,
                    isDiskStalled,
                    unreachablePeerIds,
                    newTelemetry);
        }
    }

    /** Success without a result. */
    @Tag(38786)
    record Done() implements Response {}

    /** The configuration of a node. {@code clusterId} is null before it belongs to a cluster. */
    @Tag(16530)
    record NodeDescription(Member member, @Nullable String clusterId) implements Response {}

    /**
     * The part of one partition in a read. {@code lastVersion} is its validation number, or in a backup the version of its last write.
     *
     * @param leaderHint where to send the next read, because only the leader can pause commits
     * @param witness present in a linearizable read, once the cluster has {@link Feature#ARC_POSITIONS}
     */
    @Tag(43448)
    record PartitionResult(
            long lastVersion,
            List<String> nodes,
            List<ScanResult> results,
            @Nullable String leaderHint,
            @OptionalField(1) @Nullable PartitionWitness witness,
            @OptionalField(2) @Nullable IntentReport intents,
            @OptionalField(3) @Nullable CapturedIntents capturedIntents)
            implements Response {
        public PartitionResult(
                long lastVersion, List<String> nodes, List<ScanResult> results, @Nullable String leaderHint) {
            this(lastVersion, nodes, results, leaderHint, null, null, null);
        }

        /** Returns what a {@link PartitionStep} or a {@link PartitionRequest} has read. */
        public static PartitionResult ofScans(
                long validationNumber,
                List<String> nodes,
                List<ScanResult> results,
                @Nullable String leaderHint,
                @Nullable IntentReport intents) {
            return new PartitionResult(validationNumber, nodes, results, leaderHint, null, intents, null);
        }
    }

    /** The retained snapshots of all arcs of a {@link BackupRequest.CaptureInterval}. */
    @Tag(61184)
    record CaptureResult(List<Snapshot> snapshots) implements Response {
        /** The node {@code nodeId} serves it to a {@link BackupRequest.ReadCapturedArc}. */
        public record Snapshot(
                Arc arc,
                long snapshotId,
                long lastVersion,
                String nodeId,
                @OptionalField(1) List<VisibleIntent> visibleIntents,
                @OptionalField(2) boolean hasWriteIntent) {}
    }

    /**
     * The partition is prepared.
     *
     * @param keyFailures a failure for each write whose idempotency key another request has used, whatever the writes before it do
     */
    @Tag(22319)
    record PrepareResponse(
            PrepareResult prepareResult, @OptionalField(1) List<PrepareResult.Failure> keyFailures)
            implements Response {}
}
