package io.arcstore.node.snapshot;

import io.arcstore.node.core.NodeContext;
import io.arcstore.protocol.DiskSpace;
import io.arcstore.raft.Entry;
import io.arcstore.raft.RaftMessage;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a follower from filling its disk with the entries that the other owners have committed without it. A dropped append is
 * sent again, or replaced by a snapshot once the leader knows that the disk is critical.
 */
public final class BacklogAdmission {
    /** An append of at most this size is always admitted, so that deletes need no snapshot. */
    static final long MAX_EXEMPT_BYTES = 64 << 10;

    /** Longer than the age of a measurement of a disk that is nearly full. */
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final NodeContext context;
    private long windowStartNanos;
    private long windowBytes;

    public BacklogAdmission(NodeContext context) {
        this.context = context;
        this.windowStartNanos = context.getNanos();
    }

    public boolean admitMessage(RaftMessage message) {
        if (!(message instanceof RaftMessage.Append append)
                || append.entries().isEmpty()
                || append.commitIndex()
                        < append.previousIndex() + append.entries().size()) {
            return true;
        }
        long byteCount = 0;
        for (Entry entry : append.entries()) {
            byteCount += entry.getByteCount();
        }
        return byteCount <= MAX_EXEMPT_BYTES || admitBytes(byteCount);
    }

    private boolean admitBytes(long byteCount) {
        if (context.getNanos() - windowStartNanos >= WINDOW_NANOS) {
            windowStartNanos = context.getNanos();
            windowBytes = 0;
        }
        DiskSpace space = context.log().getDiskSpace();
        // An entry takes its space twice, in the log and in the document store.
        boolean isAdmitted = !space.isCritical() && 2 * windowBytes <= Math.max(0, space.spareBytes());
        windowBytes += isAdmitted ? byteCount : 0;
        return isAdmitted;
    }
}
