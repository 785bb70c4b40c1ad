package io.arcstore.node.transaction;

import io.arcstore.model.Limits;

/**
 * Bounds the heap of the results that the deciders of a node hold, from a vote until their answer. The size is known only when a vote has
 * arrived, so an attempt is admitted while the others hold less than the budget. It ends otherwise, and so the last one always continues.
 */
final class ResultMemory {
    /** The limit of one request, which is that of a batch in one arc. */
    static final long MAX_REQUEST_BYTES = Limits.MAX_BATCH_BYTES + Limits.MAX_DOCUMENT_BYTES;

    private static final long MAX_SMALL_REQUEST_BYTES = 64 << 10;

    private final long maxLargeBytes;

    /** It leaves small results a budget of their own beside the largest ones. */
    private final long maxTotalBytes;

    private long totalBytes;

    ResultMemory(long budgetBytes) {
        this.maxLargeBytes = budgetBytes;
        this.maxTotalBytes = 2 * budgetBytes + MAX_REQUEST_BYTES;
    }

    /** The share of one attempt. */
    final class Share {
        private long heldBytes;

        boolean canAddBytes(long byteCount) {
            long limitBytes = heldBytes + byteCount <= MAX_SMALL_REQUEST_BYTES ? maxTotalBytes : maxLargeBytes;
            return byteCount == 0 || totalBytes - heldBytes < limitBytes;
        }

        void addBytes(long byteCount) {
            heldBytes += byteCount;
            totalBytes += byteCount;
        }

        void release() {
            addBytes(-heldBytes);
        }
    }

    Share createShare() {
        return new Share();
    }
}
