package io.arcstore.storage.api;

import org.jspecify.annotations.Nullable;

/**
 * A few numbers that outlive the process but not the boot, and that no copy of the data directory includes. They say how far the
 * log must reach for a restart to equal a long pause.
 */
public interface RestartMemory {
    /**
     * The appends of the process that drew {@code nonce}.
     *
     * @param sequence the last one on which a message may depend
     * @param durableSequence the last one that was synced
     * @param lineageId the nonce of the first of the consecutive processes that continued this log, or 0 if unknown
     * @param epoch the highest placement epoch that a process of this node has seen on this boot
     */
    record Watermark(long nonce, long sequence, long durableSequence, long lineageId, long epoch) {}

    /** Removes and returns what the last process of this node in {@code clusterId} wrote. It is null if that process still runs. */
    @Nullable
    Watermark takeWatermark(String clusterId);

    /** Takes effect before it returns, without I/O. It is called only after {@link #takeWatermark}, always with one nonce. */
    void writeWatermark(Watermark watermark);
}
