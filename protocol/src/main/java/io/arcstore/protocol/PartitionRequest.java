package io.arcstore.protocol;

import io.arcstore.model.Extent;
import io.arcstore.model.Feature;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.Since;
import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;
import java.util.List;

/**
 * A request from the coordinator of a split root to one of its partitions. Only nodes may send it. It is refused with
 * STALE_EPOCH unless the arc has exactly {@link #extent}, so the coordinator knows which positions it has covered.
 */
public sealed interface PartitionRequest extends Request {
    long arcId();

    Extent extent();

    /**
     * A read, answered with a {@link Response.PartitionResult}. It is linearizable only without scans: the results of scans
     * count once a later read without scans has returned the same version.
     *
     * @param commitPauseNanos how long a leader then commits nothing on behalf of {@code commitPauseId}; 0 ends that commit pause
     * @param putIntentIds as in a {@link PartitionStep}. A read with them is linearizable.
     * @param stopBytes with {@code maxBytes}, the {@link ScanLimit}
     * @param skipTimeoutNanos if positive, long scans are allowed, and a node of release 0.3.1 suspends them after this time. With 0
     *     they are refused with TOO_LARGE unless {@code maxBytes} has room for any document.
     * @param conflictCount the number of earlier attempts of the read that have found a partition changed. It lowers the work limit.
     */
    @Tag(56035)
    record ReadPartition(
            long arcId,
            Extent extent,
            Position root,
            List<Scan> scans,
            long commitPauseId,
            long commitPauseNanos,
            @OptionalField(1) long stopBytes,
            @OptionalField(2) long maxBytes,
            @OptionalField(3) long skipTimeoutNanos,
            @OptionalField(8) int conflictCount,
            @OptionalField(9) List<Long> putIntentIds)
            implements PartitionRequest {
        public ReadPartition(
                long arcId,
                Extent extent,
                Position root,
                List<Scan> scans,
                long commitPauseId,
                long commitPauseNanos,
                long stopBytes,
                long maxBytes,
                long skipTimeoutNanos) {
            this(
                    arcId,
                    extent,
                    root,
                    scans,
                    commitPauseId,
                    commitPauseNanos,
                    stopBytes,
                    maxBytes,
                    skipTimeoutNanos,
                    0,
                    List.of());
        }

        /** Returns the scans of a read that needs only the commit rows of {@code root}. They select nothing. */
        public static List<Scan> createCommitRowScans(Position root) {
            return List.of(Scan.ofInterval(new Interval(root, root)));
        }
    }

    /** A linearizable read of one partition, without a commit pause. It is answered with a {@link Response.PartitionResult}. */
    @Tag(36571)
    record ReadSinglePartition(
            long arcId,
            Extent extent,
            Position root,
            List<Scan> scans,
            @OptionalField(1) long stopBytes,
            @OptionalField(2) long maxBytes,
            @OptionalField(3) long skipTimeoutNanos)
            implements PartitionRequest {}

    /**
     * The first phase of a transaction. The answer is a {@link Response.PrepareResponse}, or {@link Response.Done} while the partition
     * is evaluating. Without {@code writes}, it only asks for the answer to an earlier request, and may get NOT_FOUND.
     */
    @Tag(32328)
    record PrepareParticipant(
            long arcId,
            Extent extent,
            TransactionId id,
            List<List<Mutation>> writes,
            @OptionalField(1) List<TransactionKey> keys)
            implements PartitionRequest {}

    /** The second phase of a transaction. */
    @Tag(11027)
    record FinishParticipant(long arcId, Extent extent, TransactionId id, Decision decision)
            implements PartitionRequest {}

    /** Seals {@code interval} of a partition. The answer is {@link Response.Done} if it is empty and now sealed. */
    @Tag(62710)
    record SealPartition(long arcId, Extent extent, Position root, Interval interval) implements PartitionRequest {}

    /** From a sealed partition to the coordinator arc. After the answer {@link Response.Done}, no reader relies on an earlier seal. */
    @Tag(7853)
    @Since(Feature.CHANGE_SETS)
    record InvalidateSeals(long arcId, Extent extent, Position root) implements PartitionRequest {}

    /** From a sealed partition to the coordinator arc: opens the transaction that unseals the partition at {@code position}. */
    @Tag(15978)
    record UnsealPartition(long arcId, Extent extent, Position root, Position position) implements PartitionRequest {}
}
