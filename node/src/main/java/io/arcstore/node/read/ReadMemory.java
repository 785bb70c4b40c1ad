package io.arcstore.node.read;

import io.arcstore.model.ErrorCode;
import io.arcstore.node.port.MemoryBudget;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.Scheduler;
import java.util.function.Consumer;

/**
 * The memory for results under construction. The size of a result is unknown before its scan, so a read first reserves
 * the small size. If the result outgrows a reservation, the read discards it, releases the reservation and repeats the
 * scan with the medium size, or with the most that it can need. Small reservations have a limit of their own, so they
 * never wait for larger ones. So have those of long scans, which hold them for seconds.
 *
 * <p>No read waits for an instance in which it holds a reservation. Coordinators have their own instance, and wait only
 * for those of scans, which wait only for the store. So no cycle of waits exists, on one node or across nodes.
 */
public final class ReadMemory {
    private static final int MEDIUM_TO_SMALL_RATIO = 8;

    private final long smallBytes;
    private final ReservationQueue smallQueue;
    private final ReservationQueue largeQueue;
    private final ReservationQueue longScanQueue;

    /** A read that needs memory. */
    public interface Requester {
        ReplyChannel getChannel();

        /** Returns whether no caller waits for the result any more. */
        default boolean isAbandoned() {
            return getChannel().isClosed();
        }

        /** Ends the read. {@code reason} fits between the names of a node and an arc. Clients retry after UNAVAILABLE and NO_READ_MEMORY. */
        void onRefused(ErrorCode code, String reason);

        /** Ends a read that exceeds its own limit or the class of its channel. Its result has at least {@code minBytes}. */
        default void onTooLarge(long minBytes) {
            onRefused(ErrorCode.TOO_LARGE, "has a larger result or a longer scan than the request allows in");
        }
    }

    public ReadMemory(Scheduler scheduler, MemoryBudget budget) {
        this.smallBytes = budget.smallReplyBytes();
        this.smallQueue = new ReservationQueue(scheduler, budget.getSmallReadBytes(), false);
        this.largeQueue = new ReservationQueue(scheduler, budget.getLargeReadBytes(), true);
        this.longScanQueue = new ReservationQueue(scheduler, MEDIUM_TO_SMALL_RATIO * smallBytes, true);
    }

    public long getSmallBytes() {
        return smallBytes;
    }

    public long getMediumBytes() {
        return MEDIUM_TO_SMALL_RATIO * smallBytes;
    }

    /**
     * Either refuses {@code requester} or passes {@code onGranted} the action that releases the reservation, possibly at
     * once.
     *
     * @param isContinuation whether the read has already waited for memory, here or on its coordinator
     */
    public void reserveBytes(
            long byteCount, boolean isContinuation, Requester requester, Consumer<Runnable> onGranted) {
        if (byteCount <= smallBytes) {
            smallQueue.reserveBytes(byteCount, isContinuation, requester, onGranted);
        } else if (requester.getChannel().getRequestClass() == RequestClass.SMALL) {
            requester.onTooLarge(smallBytes);
        } else {
            largeQueue.reserveBytes(byteCount, isContinuation, requester, onGranted);
        }
    }

    /** Reserves the small size, unless that would need a wait. Any thread may call it, and then {@link #releaseSmallBytes}. */
    boolean tryReserveSmallBytes() {
        return smallQueue.tryReserveBytes(smallBytes);
    }

    void releaseSmallBytes() {
        smallQueue.releaseBytes(smallBytes);
    }

    /** Like {@link #reserveBytes}, for a scan that skips many documents. */
    void reserveForLongScan(long byteCount, boolean isContinuation, Requester requester, Consumer<Runnable> onGranted) {
        longScanQueue.reserveBytes(byteCount, isContinuation, requester, onGranted);
    }
}
