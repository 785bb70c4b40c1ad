package io.arcstore.protocol;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;
import java.util.List;

/**
 * A request from the coordinator of a split root to one of its pieces. Only nodes may send it. It is refused with
 * STALE_EPOCH unless the arc has exactly {@link #extent}, so the coordinator knows which positions it has covered.
 */
public sealed interface PieceRequest extends Request {
    long arcId();

    Extent extent();

    /**
     * A read, answered with a {@link Response.PieceResult}. It is linearizable only without scans: the results of scans
     * count once a later read without scans has returned the same version.
     *
     * @param holdNanos how long a leader then commits nothing on behalf of {@code holdId}; 0 releases that hold
     * @param stopBytes with {@code maxBytes}, the {@link ScanLimit}
     */
    @Tag(56035)
    record ReadPiece(
            long arcId,
            Extent extent,
            Position root,
            List<Scan> scans,
            long holdId,
            long holdNanos,
            @OptionalField(1) long stopBytes,
            @OptionalField(2) long maxBytes)
            implements PieceRequest {}

    /** A linearizable read of one piece, without a hold. It is answered with a {@link Response.PieceResult}. */
    @Tag(36571)
    record ReadSinglePiece(
            long arcId,
            Extent extent,
            Position root,
            List<Scan> scans,
            @OptionalField(1) long stopBytes,
            @OptionalField(2) long maxBytes)
            implements PieceRequest {}

    /**
     * The first phase of a transaction. The answer is a {@link Response.VoteResult}, or {@link Response.Done} while the piece
     * is evaluating. Without {@code writes}, it only asks for the answer to an earlier request, and may get NOT_FOUND.
     */
    @Tag(32328)
    record PreparePiece(long arcId, Extent extent, TransactionId id, List<List<Mutation>> writes)
            implements PieceRequest {}

    /** The second phase of a transaction. */
    @Tag(11027)
    record FinishPiece(long arcId, Extent extent, TransactionId id, Decision decision) implements PieceRequest {}

    /** Seals {@code interval} of a piece. The answer is {@link Response.Done} if it is empty and now sealed. */
    @Tag(62710)
    record SealPiece(long arcId, Extent extent, Position root, Interval interval) implements PieceRequest {}

    /** From a sealed piece to the home arc: opens the transaction that unseals the piece at {@code position}. */
    @Tag(15978)
    record UnsealPiece(long arcId, Extent extent, Position root, Position position) implements PieceRequest {}
}
