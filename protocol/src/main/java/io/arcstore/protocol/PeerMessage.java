package io.arcstore.protocol;

import io.arcstore.model.Feature;
import io.arcstore.model.Position;
import io.arcstore.model.Since;
import io.arcstore.model.TopologyDelta;
import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;
import io.arcstore.raft.RaftMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A one-way message between nodes. */
public sealed interface PeerMessage {
    /**
     * Liveness of a node pair, which stands in for the heartbeats of all their arcs.
     *
     * @param isPeriodic whether the sender is active and shares an arc with the receiver, and so expects heartbeats in return
     * @param isReceiving whether the sender has recently heard from the receiver
     * @param leadershipDigest a hash of the arcs and terms in which the sender leads the receiver
     */
    @Tag(5047)
    record Heartbeat(
            boolean isPeriodic,
            boolean isReceiving,
            NodeHealth health,
            long leadershipDigest,
            @OptionalField(1) @Nullable DelayReport delays,
            @OptionalField(7) @Nullable LogLineage lineage,
            @OptionalField(8) @Nullable HeartbeatEcho echo)
            implements PeerMessage {}

    /** Sent when the digest of a heartbeat does not match; answered with {@link LedArcs}. */
    @Tag(38637)
    record LeadershipQuery() implements PeerMessage {}

    /** The arcs in which the sender leads the receiver. */
    @Tag(59071)
    record LedArcs(List<Long> arcIds) implements PeerMessage {}

    /** A consensus message of one arc. */
    @Tag(4398)
    record Consensus(long arcId, RaftMessage message) implements PeerMessage {}

    /** Asks a confirming voter about reads that have already arrived at the sender. {@code round} never repeats. */
    @Tag(8154)
    record ReadProbe(long round, List<ProbeQuery> queries) implements PeerMessage {}

    /** One answer for each query of the probe, in order. */
    @Tag(63696)
    record ReadProbeReply(long round, List<ProbeAnswer> answers) implements PeerMessage {}

    /**
     * Asks for the next chunk of a snapshot. The first request of a transfer has no {@code after}.
     *
     * @param minIndex 0, or the index of a committed entry of the term {@code minTerm} that the snapshot must include
     * @param maxBytes 0 ends the transfer
     * @param rowKey the encoded key from which the hidden rows continue, once all documents have arrived
     * @param base asks for a {@link SnapshotChunk#delta}; all requests of a transfer have one, or none has
     */
    @SuppressWarnings("ArrayRecordComponent")
    @Tag(9623)
    record SnapshotRequest(
            long arcId,
            long transferId,
            long minIndex,
            long minTerm,
            int maxBytes,
            @Nullable Position after,
            @OptionalField(2) @Since(Feature.CHANGE_SETS) byte @Nullable [] rowKey,

            @OptionalField(4) @Since(Feature.SNAPSHOT_DELTAS) @Nullable
            SnapshotBase base)
            implements PeerMessage {}

    /**
     * Answers the request with the same {@code after}. Only the first chunk has the encoded arc state in its header.
     *
     * @param areReadsSlow whether the reads of clients on the source are slow, so that the receiver should yield
     * @param isUrgent whether the receiver must not yield, because the source could not keep the log tail for that long
     * @param arcBytes the current size of the arc on the source
     * @param delta the compressed difference from {@link SnapshotRequest#base}. It replaces the write results of the header, and the
     *     documents and rows of the other fields.
     */
    @SuppressWarnings("ArrayRecordComponent")
    @Tag(62353)
    record SnapshotChunk(
            long arcId,
            long transferId,
            long snapshotIndex,
            @Nullable Position after,
            byte[] header,
            ScanResult content,
            boolean areReadsSlow,
            boolean isUrgent,
            @OptionalField(1) long arcBytes,

            @OptionalField(3) @Since(Feature.CHANGE_SETS) @Nullable
            SnapshotRows rows,

            @OptionalField(4) @Since(Feature.SNAPSHOT_DELTAS)
            byte @Nullable [] delta)
            implements PeerMessage {}

    /** Asks for a {@link TopologyUpdate}. */
    @Tag(40781)
    record TopologyQuery(long baseEpoch) implements PeerMessage {}

    /**
     * Committed changes of the topology.
     *
     * @param supersededIds the forks that the history of the sender supersedes, and that its topology does not record yet
     */
    @Tag(54487)
    record TopologyUpdate(
            TopologyDelta delta, @OptionalField(1) List<Long> supersededIds) implements PeerMessage {
        public TopologyUpdate(TopologyDelta delta) {
            this(delta, List.of());
        }
    }

    /**
     * Asks a node and its descendants in the tree of members for their statuses. {@code pollId} is random.
     *
     * @param expectedEpoch a node below this epoch answers a second time when it has reached it
     */
    @Tag(2640)
    record StatusQuery(long pollId, long expectedEpoch) implements PeerMessage {}

    /** Some of the answers to a {@link StatusQuery}. */
    @Tag(51937)
    record StatusBatch(long pollId, List<EncodedStatus> statuses) implements PeerMessage {}

    /** The process {@code incarnation} resumed a log of which the sender has seen a later state. */
    @Tag(1401)
    record RollbackDetected(long incarnation) implements PeerMessage {}

    /** The sender has learned that it is rolled back, and is about to give up its stores. The values describe its final state. */
    @Tag(1402)
    @Since(Feature.REPLICA_RECONCILIATION)
    record RollbackNotice(LogLineage lineage, HeartbeatEcho echo) implements PeerMessage {}

    /** A request that one node makes of another. */
    @Tag(61025)
    record Call(long callId, Request request) implements PeerMessage {}

    /** The response to a {@link Call}. */
    @Tag(43862)
    record CallReply(long callId, Response response) implements PeerMessage {}
}
