package io.arcstore.client;

import io.arcstore.protocol.Request;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Tells a connection that a firewall has dropped from a slow one, in time for the retry of a read or a write.
 *
 * <p>A node answers a heartbeat from memory, so silence after one proves a drop unless it is queued behind other bytes. A probe is
 * therefore a heartbeat behind at most {@link #MAX_SMALL_BYTES} of unanswered requests, and it counts only while no other
 * connection of the client may be filling the link in either direction. See journal/idle-client-connection.md.
 */
final class DropDetector {
    private static final int MAX_SMALL_BYTES = 4 << 10;

    /** A tick is a second, and the first can follow a request at once. */
    private static final int PROBE_DELAY_TICKS = 2;

    private static final int DROP_TIMEOUT_TICKS = 4;

    /** The connections of the client that are alive and may have large requests or responses in transit. */
    private final AtomicInteger transferCount;

    private int unansweredCount;

    /** The bytes that were sent since every request last had its answer. */
    private long sentBytes;

    /** Likewise for the responses. */
    private long receivedBytes;

    private int probeTicks;
    private boolean hasDataRequest;
    private boolean isProbing;
    private boolean isTransferring;

    DropDetector(AtomicInteger transferCount) {
        this.transferCount = transferCount;
    }

    void recordRequest(Request request) {
        unansweredCount++;
        hasDataRequest |= request instanceof Request.Write
                || request instanceof Request.Read
                || request instanceof Request.TentativeRead
                || request instanceof Request.Probe;
    }

    /** Records that {@code byteCount} bytes are about to be sent, and returns whether a probe must precede them. */
    boolean recordOutput(int byteCount) {
        boolean startsProbe = sentBytes + byteCount > MAX_SMALL_BYTES && tryStartProbe(0);
        sentBytes += byteCount;
        updateTransferCount();
        return startsProbe;
    }

    void recordResponse(int byteCount) {
        receivedBytes += byteCount;
        if (--unansweredCount <= 0) {
            reset();
        }
    }

    /** {@code isPartial} means that the input has completed no response, which then has an unknown size and counts as large. */
    void recordInput(boolean isPartial) {
        receivedBytes += isPartial && unansweredCount > 0 ? MAX_SMALL_BYTES + 1 : 0;
        isProbing = false;
        updateTransferCount();
    }

    /** A full socket accepts more bytes only after an acknowledgement, which answers a probe as well. */
    void recordSocketProgress() {
        recordInput(/* isPartial= */ false);
    }

    /** Returns whether a probe is to be sent after {@code silentTicks} without input. */
    boolean startProbeIfDue(int silentTicks) {
        return silentTicks >= PROBE_DELAY_TICKS && tryStartProbe(PROBE_DELAY_TICKS);
    }

    /** Counts one tick, and returns whether the connection counts as dropped. */
    boolean checkDrop() {
        if (isProbing) {
            probeTicks = transferCount.get() > 0 ? 0 : probeTicks + 1;
        }
        return isProbing && probeTicks >= DROP_TIMEOUT_TICKS;
    }

    void reset() {
        unansweredCount = 0;
        sentBytes = 0;
        receivedBytes = 0;
        hasDataRequest = false;
        updateTransferCount();
    }

    private boolean tryStartProbe(int elapsedTicks) {
        if (isProbing || !hasDataRequest || sentBytes > MAX_SMALL_BYTES) {
            return false;
        }
        isProbing = true;
        probeTicks = elapsedTicks;
        updateTransferCount();
        return true;
    }

    private void updateTransferCount() {
        if (isTransferring != (Math.max(sentBytes, receivedBytes) > MAX_SMALL_BYTES && !isProbing)) {
            isTransferring = !isTransferring;
            transferCount.addAndGet(isTransferring ? 1 : -1);
        }
    }
}
