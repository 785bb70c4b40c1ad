package io.arcstore.protocol;

import io.arcstore.model.Extent;
import java.util.ArrayList;
import java.util.List;

/**
 * The idempotency key of the write at {@code writeIndex} of a transaction. The partition of its first mutation checks and records it,
 * because every other request with that key goes there.
 *
 * @param mutationIndex the index of that mutation, counted over all writes
 */
public record TransactionKey(int writeIndex, int mutationIndex, IdempotencyKey key) {
    /** Returns the keys of those {@code writes} whose first mutation lies in {@code extent}. */
    public static List<TransactionKey> listKeys(List<Request.Write> writes, Extent extent) {
        List<TransactionKey> keys = new ArrayList<>();
        int mutationIndex = 0;
        for (int writeIndex = 0; writeIndex < writes.size(); writeIndex++) {
            Request.Write write = writes.get(writeIndex);
            IdempotencyKey key = write.id().key();
            if (key != null && extent.contains(write.mutations().get(0).position())) {
                keys.add(new TransactionKey(writeIndex, mutationIndex, key));
            }
            mutationIndex += write.mutations().size();
        }
        return keys;
    }
}
