package io.arcstore.protocol;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Since;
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
     * @param stopBytes with {@code maxBytes}, the {@link ScanLimit}
     * @param skipTimeoutNanos the time after which long scans end with a {@link ScanResult.Suspension}. With 0 they are never
     *     suspended, and are refused with TOO_LARGE unless {@code maxBytes} has room for any document.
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
            @OptionalField(3) long skipTimeoutNanos)
            implements PartitionRequest {}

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
            @OptionalField(1) @Since(6) List<TransactionKey> keys)
            implements PartitionRequest {}

    /** The second phase of a transaction. */
    @Tag(11027)
    record FinishParticipant(long arcId, Extent extent, TransactionId id, Decision decision)
            implements PartitionRequest {}

    /** Seals {@code interval} of a partition. The answer is {@link Response.Done} if it is empty and now sealed. */
    @Tag(62710)
    record SealPartition(long arcId, Extent extent, Position root, Interval interval) implements PartitionRequest {}

    /** From a sealed partition to the coordinator arc: opens the transaction that unseals the partition at {@code position}. */
    @Tag(15978)
    record UnsealPartition(long arcId, Extent extent, Position root, Position position) implements PartitionRequest {}
}
