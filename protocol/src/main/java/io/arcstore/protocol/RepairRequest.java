package io.arcstore.protocol;

import io.arcstore.model.Extent;
import io.arcstore.model.Feature;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.Since;
import io.arcstore.model.format.Tag;
import io.arcstore.raft.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request of one replica of an arc to another, to compare or repair documents. Only nodes may send it. */
public sealed interface RepairRequest extends Request {
    /**
     * Asks for the {@link RepairResponse.IntervalContents} of ascending {@code intervals}, once the receiver knows that the entry
     * {@code minIndex} of the term {@code minTerm} is committed.
     *
     * @param isUnused is false; it remains because it is a required component
     */
    @Tag(1300)
    record ReadIntervals(long arcId, long minIndex, long minTerm, List<Interval> intervals, boolean isUnused)
            implements RepairRequest {}

    /**
     * Asks for the {@link RepairResponse.Checksum} of the documents from {@code start}, as they were when the entry
     * {@code index} of the term {@code term} was applied.
     *
     * @param end null lets the receiver end after a chunk of documents
     */
    @Tag(1301)
    record ComputeChecksum(
            long arcId,
            long index,
            long term,
            Position start,
            @Nullable Position end) implements RepairRequest {}

    /** Tells a replica that its documents in {@code interval}, or for null its state, differ from those of a majority. */
    @Tag(1302)
    record ReportDivergence(long arcId, @Nullable Interval interval) implements RepairRequest {}

    /**
     * Like {@link ComputeChecksum}, for the {@link RepairResponse.RowChecksum} of the hidden rows between two encoded keys.
     *
     * @param endKey null lets the receiver end after a chunk of rows
     */
    @SuppressWarnings("ArrayRecordComponent")
    @Tag(1340)
    @Since(Feature.CHANGE_SETS)
    record ComputeRowChecksum(long arcId, long index, long term, byte[] startKey, byte @Nullable [] endKey)
            implements RepairRequest {}

    /** Tells a replica that its hidden rows of the positions in {@code owners} differ from those of a majority. */
    @Tag(1341)
    @Since(Feature.CHANGE_SETS)
    record ReportRowDivergence(long arcId, Interval owners) implements RepairRequest {}

    /** Makes the receiver's replica apply nothing until a snapshot replaces it. {@link Response.Done} follows once that is durable. */
    @Tag(1304)
    record FreezeReplica(long arcId) implements RepairRequest {}

    /**
     * Asks an owner for its {@link RepairResponse.RetainedRange} of an arc, or {@link Response.Done} if it has none. It refuses if it
     * has or may get a state of the arc, or if its placement of the arc is not that of {@code placementEpoch}.
     */
    @Tag(50854)
    record FindRetainedRange(long arcId, long placementEpoch) implements RepairRequest {}

    /** Makes the receiver append every document that it can read in {@code intervals} to its saved file {@code fileId}. */
    @Tag(1305)
    record SaveIntervals(long arcId, long fileId, int keyPrefix, List<Interval> intervals) implements RepairRequest {}

    /**
     * Makes the receiver save its logged writes in {@code lostIntervals}, and all unapplied ones from the first that reads those. The
     * answer is the {@link RepairResponse.OutcomeList} of its unapplied entries.
     */
    @Tag(1306)
    record PrepareReplay(long arcId, long fileId, List<Interval> lostIntervals) implements RepairRequest {}

    /** Makes the receiver's frozen replica apply the entries that {@code outcomes} decides, if its log has them all. */
    @Tag(1307)
    record CatchUpReplica(long arcId, AppliedOutcomes outcomes) implements RepairRequest {}

    /**
     * Asks the leader to log the salvage of the sender's replica, directly after the entry {@code applied}. CONDITION_FAILED says
     * that the arc has continued without that salvage.
     */
    @Tag(1308)
    record LogSalvage(long arcId, LogPosition applied, long salvageId, List<Interval> lostIntervals)
            implements RepairRequest {}

    /**
     * Makes the receiver save the mutations in {@code extent} of all batches across partitions that its log still holds, except those
     * up to {@code lastFinished}. The partition {@code arcId} may have lost them.
     */
    @Tag(1309)
    record SaveBatchParts(
            long arcId, Extent extent, @Nullable TransactionId lastFinished) implements RepairRequest {}

    /**
     * Says that the sender's replica may depend on the rolled-back process {@code incarnation}. CONDITION_FAILED answers that the
     * receiver's log is after {@code logEnd}, and {@link Response.Done} that the receiver has no replica, or no longer one, that can
     * contradict the sender's.
     */
    @Tag(12381)
    @Since(Feature.REPLICA_RECONCILIATION)
    record ReconcileReplica(long arcId, String senderId, long incarnation, LogPosition logEnd)
            implements RepairRequest {}
}
