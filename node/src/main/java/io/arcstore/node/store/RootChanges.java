package io.arcstore.node.store;

import io.arcstore.storage.api.StoreOperation;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one batch to the documents of one root hash, as an immutable list that any thread may read.
 *
 * @param count the length of the list
 */
record RootChanges(
        long batchNumber,
        StoreOperation.DocumentChange last,
        @Nullable RootChanges earlier,
        int count) {
    static RootChanges append(@Nullable RootChanges earlier, long batchNumber, StoreOperation.DocumentChange change) {
        return new RootChanges(batchNumber, change, earlier, earlier == null ? 1 : earlier.count + 1);
    }
}
