package io.arcstore.protocol;

import io.arcstore.model.AccessToken;
import io.arcstore.model.Arc;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Extent;
import io.arcstore.model.Feature;
import io.arcstore.model.History;
import io.arcstore.model.Position;
import io.arcstore.model.RestoreRun;
import io.arcstore.model.Since;
import io.arcstore.model.TopologyDelta;
import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;
import io.arcstore.protocol.write.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call from a client, or from a node that acts as one. It gets at most one {@link Response}. */
public sealed interface Request
        permits Request.Read,
                Request.TentativeRead,
                Request.CancelRead,
                Request.Probe,
                Request.Write,
                BackupRequest,
                Request.GetTopology,
                Request.ReportHistory,
                Request.ReportPosition,
                Request.GetNodeStatus,
                CallReport,
                Request.Initialize,
                Request.PrepareCreation,
                Request.CompleteCreation,
                Request.DeclareNodesLost,
                Request.RelayReports,
                StatisticsRequest,
                ControllerRequest,
                CredentialRequest,
                DictionaryRequest,
                RepairRequest,
                RecoveryRequest,
                ScrubRequest,
                ChangeRequest,
                ArchiveRequest,
                RestoreRequest,
                Request.DescribeNode,
                Request.GetIndexProgress,
                Request.LookUp,
                Request.ExpireBulkWrites,
                CommitRequest,
                PartitionRequest {
    /**
     * One linearizable snapshot of several scans; any voting owner answers with a {@link Response.ReadResult}.
     *
     * <p>With a {@code root}, all scans lie in its subtree. The request goes to the arc that encloses all scans or, if
     * none does, to any partition of {@code root}, which coordinates the others.
     *
     * <p>Without a root, the scans are clipped to the arc, and are refused unless {@code arcEpoch} is exactly its epoch.
     *
     * @param arcEpoch {@link Arc#getEpoch} of the descriptor that the sender routed by
     * @param cancellationId identifies this attempt in a {@link CancelRead}, or is 0
     * @param remainingTimeoutNanos how long the sender still waits for the result, or 0 if it does not say
     * @param seenPosition the latest that the sender has seen of the arc; see {@link Response.PositionRefusal}
     */
    @Tag(52624)
    record Read(
            long arcId,
            long arcEpoch,
            @Nullable Position root,
            List<Scan> scans,

            @OptionalField(1) @Nullable PartitionStep partitionStep,

            @OptionalField(2) long cancellationId,
            @OptionalField(3) long remainingTimeoutNanos,
            @OptionalField(5) @Nullable ArcPosition seenPosition)
            implements Request {
        public Read(
                long arcId,
                long arcEpoch,
                @Nullable Position root,
                List<Scan> scans,
                @Nullable PartitionStep partitionStep,
                long cancellationId,
                long remainingTimeoutNanos) {
            this(arcId, arcEpoch, root, scans, partitionStep, cancellationId, remainingTimeoutNanos, null);
        }

        public Read(
                long arcId,
                long arcEpoch,
                @Nullable Position root,
                List<Scan> scans,
                @Nullable PartitionStep partitionStep) {
            this(arcId, arcEpoch, root, scans, partitionStep, 0, 0);
        }

        public Read(long arcId, long arcEpoch, @Nullable Position root, List<Scan> scans) {
            this(arcId, arcEpoch, root, scans, null);
        }

        public Read withSeenPosition(ArcPosition position) {
            return new Read(
                    arcId, arcEpoch, root, scans, partitionStep, cancellationId, remainingTimeoutNanos, position);
        }
    }

    /**
     * A read whose sender also sends a {@link Probe} to {@code confirmingVoterId}. A voter that forms a quorum with that node may answer with a
     * {@link Response.TentativeResult}. Otherwise it is treated as {@code read}.
     *
     * @param isLogProbed whether the probe names the root. If not, only a leader answers tentatively.
     */
    @Tag(43475)
    record TentativeRead(
            Read read,
            String confirmingVoterId,
            @OptionalField(1) boolean isLogProbed) implements Request {}

    /** Ends the work on a {@link Read} of this connection whose result is no longer needed. Both get {@link Response.Done}. */
    @Tag(52625)
    record CancelRead(long cancellationId) implements Request {}

    /**
     * Asks a confirming voter for a {@link Response.ProbeResult}.
     *
     * @param position any position that the read scans, if the voter is to search its log for the root of that position
     * @param isLeaderQuery whether the probe asks for the leader on behalf of a write, and confirms no read
     */
    @Tag(54028)
    record Probe(
            long arcId,
            @OptionalField(1) @Nullable Position position,
            @OptionalField(2) boolean isLeaderQuery) implements Request {
        public Probe(long arcId, @Nullable Position position) {
            this(arcId, position, false);
        }
    }

    /**
     * An atomic write inside the subtree of {@code root}; the leader answers with a {@link Response.WriteResult}.
     *
     * <p>If one arc encloses all mutations, it goes there. Otherwise it has {@code isCrossArc} and goes to the arc that
     * contains {@code root}. But after a single-arc attempt without an answer, the write keeps going, as a single-arc
     * write, to the arc that contains its first mutation, until that arc answers SPANS_ARCS: this proves that no
     * single-arc attempt has been or will be applied.
     *
     * @param lowWatermark a log index of the arc that the sender saw before the first unanswered attempt, or {@link #NO_LOW_WATERMARK}. Whenever
     *     an attempt goes to a different arc than the one before, the sender lowers it to that arc's
     *     {@link Arc#firstIndex} at most. On STALE_FLOOR the sender takes the index of the refusal and retries, unless
     *     {@code isRetry}, in which case the outcome is unknown.
     * @param statements replace {@code mutations}, which are then empty, if one of them has no form as a mutation
     * @param isRetry whether an earlier attempt may have been applied: it had no answer, or OUTCOME_UNKNOWN. From then
     *     on the sender reports only a result, a final refusal or OUTCOME_UNKNOWN.
     * @param timing null if the call has just started. It is never logged.
     * @param deadlineMillis the time of the node's clock for this connection from which the attempt must not be proposed, because its
     *     call may have ended; or {@link #NO_DEADLINE}. It is never logged.
     * @param seenPosition as in a {@link Read}. It is never logged.
     * @param unreachableLeaderId a leader that the sender cannot reach, and to which its followers are to relay the write. It is never logged.
     * @param transaction present in a transaction, which always goes to the arc of its decider. {@code root} is then the root of that.
     * @param restoreId the {@link RestoreRun} that sends it, or {@link RestoreRun#NO_ID}
     */
    @Tag(25408)
    record Write(
            long arcId,
            long arcEpoch,
            RequestId id,
            long lowWatermark,
            boolean isRetry,
            boolean isCrossArc,
            Position root,
            List<Mutation> mutations,

            @OptionalField(9) @Since(Feature.CHANGE_SETS) List<Statement> statements,

            @OptionalField(1) @Nullable CallTiming timing,

            @OptionalField(2) long deadlineMillis,

            @OptionalField(5) @Since(Feature.ARC_POSITIONS) @Nullable
            ArcPosition seenPosition,

            @OptionalField(6) @Since(Feature.WRITE_RELAY) @Nullable
            String unreachableLeaderId,

            @OptionalField(10) @Since(Feature.CHANGE_SETS) @Nullable
            TransactionHeader transaction,

            @OptionalField(11) @Since(Feature.RESTORE_RUNS) long restoreId)
            implements Request {
        /** Is below the evicted index of every arc, so the attempt is never applied, and its refusal supplies a log index. */
        public static final long NO_LOW_WATERMARK = -1;

        public static final long NO_DEADLINE = 0;

        public Write(
                long arcId,
                long arcEpoch,
                RequestId id,
                long lowWatermark,
                boolean isRetry,
                boolean isCrossArc,
                Position root,
                List<Mutation> mutations) {
            this(arcId, arcEpoch, id, lowWatermark, isRetry, isCrossArc, root, mutations, null, NO_DEADLINE);
        }

        public Write(
                long arcId,
                long arcEpoch,
                RequestId id,
                long lowWatermark,
                boolean isRetry,
                boolean isCrossArc,
                Position root,
                List<Mutation> mutations,
                @Nullable CallTiming timing,
                long deadlineMillis) {
            this(
                    arcId,
                    arcEpoch,
                    id,
                    lowWatermark,
                    isRetry,
                    isCrossArc,
                    root,
                    mutations,
                    List.of(),
                    timing,
                    deadlineMillis,
                    null,
                    null,
                    null,
                    RestoreRun.NO_ID);
        }

        public Write withSeenPosition(@Nullable ArcPosition position) {
            return new Write(
                    arcId,
                    arcEpoch,
                    id,
                    lowWatermark,
                    isRetry,
                    isCrossArc,
                    root,
                    mutations,
                    statements,
                    timing,
                    deadlineMillis,
                    position,
                    unreachableLeaderId,
                    transaction,
                    restoreId);
        }

        public Write withUnreachableLeader(@Nullable String leaderId) {
            return new Write(
                    arcId,
                    arcEpoch,
                    id,
                    lowWatermark,
                    isRetry,
                    isCrossArc,
                    root,
                    mutations,
                    statements,
                    timing,
                    deadlineMillis,
                    seenPosition,
                    leaderId,
                    transaction,
                    restoreId);
        }

        public Write withDeadline(long newDeadlineMillis) {
            return new Write(
                    arcId,
                    arcEpoch,
                    id,
                    lowWatermark,
                    isRetry,
                    isCrossArc,
                    root,
                    mutations,
                    statements,
                    timing,
                    newDeadlineMillis,
                    seenPosition,
                    unreachableLeaderId,
                    transaction,
                    restoreId);
        }

        /** Removes the fields that are never logged. */
        public Write withoutTiming() {
            return timing == null
                            && deadlineMillis == NO_DEADLINE
                            && seenPosition == null
                            && unreachableLeaderId == null
                    ? this
                    : new Write(
                            arcId,
                            arcEpoch,
                            id,
                            lowWatermark,
                            isRetry,
                            isCrossArc,
                            root,
                            mutations,
                            statements,
                            null,
                            NO_DEADLINE,
                            null,
                            null,
                            transaction,
                            restoreId);
        }

        public boolean isRestore() {
            return restoreId != RestoreRun.NO_ID;
        }

        public boolean canTakeEffect() {
            return lowWatermark != NO_LOW_WATERMARK;
        }

        /** Returns the operations, whichever form they were sent in. */
        public List<Statement> listStatements() {
            return statements.isEmpty() ? Mutation.toStatements(mutations) : statements;
        }

        public Position getFirstPosition() {
            return getPosition(0);
        }

        /** Returns the position whose arc decides the write and records its result. */
        public Position getDeciderPosition() {
            return transaction != null
                    ? getPosition(transaction.deciderIndex())
                    : isCrossArc ? root : getFirstPosition();
        }

        public boolean canSpanArcs() {
            return isCrossArc || transaction != null;
        }

        private Position getPosition(int index) {
            return statements.isEmpty()
                    ? mutations.get(index).position()
                    : statements.get(index).position();
        }

        /** Returns the size of the positions and arguments. */
        public long countBytes() {
            return Mutation.countBytes(mutations) + Statement.countBytes(statements);
        }

        public boolean isEnclosedBy(Extent extent) {
            for (Mutation mutation : mutations) {
                if (!extent.encloses(mutation.getInterval())) {
                    return false;
                }
            }
            for (Statement statement : statements) {
                if (!extent.encloses(statement.getInterval())) {
                    return false;
                }
            }
            return true;
        }
    }

    /**
     * Asks any node for a {@link Response.TopologyResult} since {@code baseEpoch}. Its epoch may be older than that.
     *
     * @param recoveryId that of the sender's {@link History}, or null. A node on another history answers with its whole topology.
     * @param includesSecrets whether the sender is a node, which needs those of the archive. Only the root token gets them.
     */
    @Tag(328)
    record GetTopology(
            long baseEpoch,
            @OptionalField(1) @Nullable Long recoveryId,
            @OptionalField(2) boolean includesSecrets) implements Request {
        /** What a node asks through a client connection, if it will adopt the answer. */
        public static final GetTopology FOR_NODE = new GetTopology(0, null, true);

        public GetTopology(long baseEpoch, @Nullable Long recoveryId) {
            this(baseEpoch, recoveryId, false);
        }

        public GetTopology(long baseEpoch) {
            this(baseEpoch, null);
        }
    }

    /**
     * Tells a node of a history that the sender has seen, and that the node is behind or diverges from.
     *
     * @param signature that of the {@link SignedHistory}. An administrator needs none.
     * @param isSuperseded whether the sender is a node that quarantines its stores of {@code history} for the history of the receiver
     */
    @Tag(1320)
    record ReportHistory(
            String clusterId,
            History history,
            @OptionalField(1) @Nullable String signature,
            @OptionalField(2) boolean isSuperseded)
            implements Request {
        public ReportHistory(String clusterId, History history, @Nullable String signature) {
            this(clusterId, history, signature, /* isSuperseded= */ false);
        }

        public ReportHistory(String clusterId, History history) {
            this(clusterId, history, null);
        }
    }

    /**
     * Tells a node of an acknowledged write whose arc has answered with a {@link Response.PositionRefusal}.
     *
     * @param isVerified whether the sender is a node that knows the write to be lost
     */
    @Tag(1321)
    @Since(Feature.ARC_POSITIONS)
    record ReportPosition(SignedPosition write, boolean isVerified) implements Request {}

    /** Asks a node for its own {@link Response.NodeStatus}. */
    @Tag(11890)
    record GetNodeStatus() implements Request {}

    /** Asks a node to pass reports on towards the controller. {@link Response.Done} means only that it has queued them. */
    @Tag(18942)
    record RelayReports(List<EncodedReport> reports) implements Request {}

    /**
     * Creates the cluster on a node that belongs to none. Its id must be new: a node that has lost its disk would create its arcs
     * again, without their documents. So this goes to one node, after all others have had a {@link PrepareCreation}.
     */
    @Tag(3341)
    record Initialize(TopologyDelta topology) implements Request {}

    /** Makes a node that belongs to no cluster create its arcs of {@code topology} once it learns that the cluster exists. */
    @Tag(3342)
    record PrepareCreation(TopologyDelta topology) implements Request {}

    /** Tells a node that {@code clusterId} exists. It has no effect on a node that was not prepared for that cluster. */
    @Tag(3343)
    record CompleteCreation(String clusterId) implements Request {}

    /**
     * For one minute, lets the arcs of the node recover without {@code nodeIds} and without the controller.
     *
     * @param acceptsLogLoss whether they may also recover without entries that a majority of their owners has lost
     */
    @Tag(41201)
    record DeclareNodesLost(
            List<String> nodeIds, @OptionalField(1) boolean acceptsLogLoss) implements Request {
        public DeclareNodesLost(List<String> nodeIds) {
            this(nodeIds, false);
        }

        /** Returns whether the request declares the present disks the valid history, which an accepted log loss alone does not. */
        public boolean overridesEvidence() {
            return !acceptsLogLoss || !nodeIds.isEmpty();
        }
    }

    /**
     * Asks the process of a node to end the deadlines of all writes that bulk writers have sent to it, also of those in transit. It
     * answers with {@link Response.Done}, unless it cannot ensure that, or the sender may not know every member.
     *
     * @param clusterEpoch the epoch in which the members that the sender asks were last updated
     */
    @Tag(37519)
    @Since(Feature.BULK_WRITE_EXPIRY)
    record ExpireBulkWrites(long clusterEpoch) implements Request {
        /** That of every bulk writer. */
        public static final long WRITE_TIMEOUT_MILLIS = 10_000;
    }

    /** Asks the process of a node for its {@link Response.NodeDescription}. */
    @Tag(45327)
    record DescribeNode() implements Request {}

    /** From the controller: asks a node for its {@link IndexProgress}. */
    @Tag(9105)
    @Since(Feature.INDEXES)
    record GetIndexProgress() implements Request {}

    /**
     * Asks any node for one page of the query of a global index, as a {@link LookupResult}.
     *
     * @param permittedPrefixes limit the result unless there are none. The node replaces those with the prefixes of the token.
     */
    @Tag(9129)
    @Since(Feature.GLOBAL_INDEXES)
    record LookUp(
            String index,
            List<String> equalsJson,
            int limit,
            Selection selection,
            @Nullable String cursor,
            List<Coordinate> permittedPrefixes)
            implements Request {
        /** Returns the request as {@code token} may make it, or throws FORBIDDEN. */
        public LookUp restrictTo(AccessToken token) {
            permittedPrefixes.forEach(token::requireSubtree);
            return permittedPrefixes.isEmpty()
                    ? new LookUp(index, equalsJson, limit, selection, cursor, token.prefixes())
                    : this;
        }
    }
}
