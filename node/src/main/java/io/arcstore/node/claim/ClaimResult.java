package io.arcstore.node.claim;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Position;
import io.arcstore.model.index.GlobalEntry;
import java.util.List;

/** How the addition of a global entry has ended. */
public sealed interface ClaimResult {
    /** Its row lists the document. The {@code previousHolders} still have the values, which the same request takes from them. */
    record Claimed(List<Position> previousHolders) implements ClaimResult {}

    /** The document at {@code holder} has the unique values of {@code entry}. */
    record Duplicate(GlobalEntry entry, Position holder) implements ClaimResult {}

    /** Another unfinished request adds or removes the same unique values. */
    record Conflict(String message) implements ClaimResult {}

    /** An arc has refused a call, or has not answered. */
    record Failed(ErrorCode code, String message) implements ClaimResult {}
}
