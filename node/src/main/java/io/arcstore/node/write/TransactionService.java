package io.arcstore.node.write;

import io.arcstore.model.Position;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestId;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** What the admission of writes needs from the transactions of split roots. */
public interface TransactionService {
    /** Starts to remove the seals of the arc {@code arcId}, in which a put waits at {@code position}. */
    void requestUnsealing(long arcId, Position root, Position position);

    /** Supplies, for each write that the arc {@code arcId} proposes for its next transaction, whether its deadline has passed. */
    void setExpiryChecks(long arcId, Map<RequestId, BooleanSupplier> expiryChecks);

    /** Returns whether the cross-arc {@code write} addresses a partition that has not answered the finish of an earlier one. */
    boolean hasUnavailableParticipant(Request.Write write);
}
