package io.arcstore.node.legacy;

import io.arcstore.model.ErrorCode;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.DeduplicationTable;
import io.arcstore.node.state.Outcome;
import io.arcstore.node.state.ResultMemory;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the memory for idempotency keys, which may not be evicted early. An arc may always use its equal share of the
 * budget of the node, and more while the node as a whole is within the budget.
 *
 * <p>Above each limit is a reserve, of which one root gets only a fraction. So the root that has reached the limit is refused, but
 * not the other roots of its arc.
 */
final class KeyAdmission {
    /** With the reserve, this keeps the header of a snapshot below 14 MB. */
    private static final int MAX_KEYS_PER_ARC = 250_000;

    private static final int HEAP_BYTES_PER_KEY = 100;

    /** The ratio of a limit to its reserve. */
    private static final int RESERVE_DIVISOR = 4;

    /** The ratio of the free reserve to the part that one root may take in {@link #RESERVE_WINDOW_NANOS}. */
    private static final int ROOT_SHARE_DIVISOR = 16;

    private static final long RESERVE_WINDOW_NANOS = TimeUnit.MINUTES.toNanos(10);
    private static final int MAX_COUNTED_ROOTS = 1 << 14;

    private final NodeContext context;
    private final ReplicaRegistry replicas;
    private final Long2IntOpenHashMap reservedCountsByRootHash = new Long2IntOpenHashMap();
    private long windowStartNanos;

    KeyAdmission(NodeContext context, ReplicaRegistry replicas) {
        this.context = context;
        this.replicas = replicas;
        this.windowStartNanos = context.getNanos();
    }

    static Outcome.Refused createRefusal(long arcId, DeduplicationTable results) {
        return new Outcome.Refused(
                ErrorCode.OVERLOADED,
                "arc " + arcId + " holds " + results.getKeyCount()
                        + " unexpired idempotency keys, and has no memory for more of this root",
                false);
    }

    /** Returns whether {@code results} may record another key of the root {@code rootHash}. */
    boolean admitKey(DeduplicationTable results, long rootHash) {
        long maxNodeKeyCount = context.options().memory().getIdempotencyKeyBytes() / HEAP_BYTES_PER_KEY;
        ResultMemory memory = replicas.getResultMemory();
        long freeCount = getFreeReserve(results.getKeyCount(), MAX_KEYS_PER_ARC);
        if (results.getUnsharedKeyCount() > maxNodeKeyCount / memory.tables().size()) {
            freeCount = Math.min(freeCount, getFreeReserve(memory.countKeys(), maxNodeKeyCount));
        }
        return freeCount == Long.MAX_VALUE || reserveKey(rootHash, freeCount / ROOT_SHARE_DIVISOR);
    }

    /** Returns {@link Long#MAX_VALUE} if {@code keyCount} is below {@code limit}, so that no reserve is needed. */
    private static long getFreeReserve(long keyCount, long limit) {
        return keyCount < limit ? Long.MAX_VALUE : limit + limit / RESERVE_DIVISOR - keyCount;
    }

    private boolean reserveKey(long rootHash, long maxRootCount) {
        if (context.getNanos() - windowStartNanos >= RESERVE_WINDOW_NANOS
                || reservedCountsByRootHash.size() >= MAX_COUNTED_ROOTS) {
            windowStartNanos = context.getNanos();
            reservedCountsByRootHash.clear();
        }
        if (reservedCountsByRootHash.get(rootHash) >= maxRootCount) {
            return false;
        }
        reservedCountsByRootHash.addTo(rootHash, 1);
        return true;
    }
}
