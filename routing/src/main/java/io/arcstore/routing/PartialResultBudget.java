package io.arcstore.routing;

import io.arcstore.model.Limits;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the documents that the unfinished multi-gets and scans of one client hold. Nodes bound each reply, but these calls collect
 * many. It is thread-safe.
 */
public final class PartialResultBudget {
    /** A call may always hold as much as a small read, so large calls cannot get it refused. */
    private static final int MAX_UNREFUSED_BYTES = 256 << 10;

    private final long limitBytes;
    private final AtomicLong heldBytes = new AtomicLong();

    /** The limit is raised to what one call can need. */
    public PartialResultBudget(long limitBytes) {
        this.limitBytes = Math.max(limitBytes, 2L * Limits.MAX_REPLY_BYTES);
    }

    /** The share of one call. */
    final class Account {
        private long byteCount;

        void addBytes(long addedBytes) {
            byteCount += addedBytes;
            heldBytes.addAndGet(addedBytes);
        }

        long getBytes() {
            return byteCount;
        }

        /** Returns whether the call must collect no more. */
        boolean isExceeded() {
            return byteCount > MAX_UNREFUSED_BYTES && heldBytes.get() > limitBytes;
        }

        void releaseBytes() {
            addBytes(-byteCount);
        }
    }

    Account openAccount() {
        return new Account();
    }
}
