package io.arcstore.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link Request.Write} a transaction, whose statements can lie in several roots and arcs.
 *
 * @param deciderIndex the statement whose arc decides. It is the same in all attempts, because only that arc records the result.
 * @param seenPositions what the sender has seen of the other arcs, as in {@link Request.Write#seenPosition}
 */
public record TransactionHeader(int deciderIndex, List<SeenPosition> seenPositions) {
    /** {@code position} can be that of an arc from which {@code arcId} was split. */
    public record SeenPosition(long arcId, ArcPosition position) {}

    public @Nullable ArcPosition findSeenPosition(long arcId) {
        for (SeenPosition seen : seenPositions) {
            if (seen.arcId() == arcId) {
                return seen.position();
            }
        }
        return null;
    }
}
