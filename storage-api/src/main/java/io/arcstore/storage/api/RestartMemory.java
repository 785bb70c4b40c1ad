package io.arcstore.storage.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A few numbers that outlive the process but not the boot, and that no copy of the data directory includes. They say how far the
 * log must reach for a restart to equal a long pause.
 */
public interface RestartMemory {
    int MAX_TERM_COUNT = 2048;

    /** The Raft term of one generation of a replica, while its record is not synced. */
    record UnsyncedTerm(long arcId, long generation, long term) {}

    /**
     * The appends of the process that drew {@code nonce}.
     *
     * @param sequence the last one on which a message may depend
     * @param durableSequence the last one that was synced
     * @param lineageId the nonce of the first of the consecutive processes that continued this log, or 0 if unknown
     * @param epoch the highest placement epoch that a process of this node has seen on this boot
     * @param baseSequence the last one on which a message may depend for anything but {@code terms}
     * @param terms at most {@link #MAX_TERM_COUNT}. A replica keeps its index until a watermark has no terms.
     */
    record Watermark(
            long nonce,
            long sequence,
            long durableSequence,
            long lineageId,
            long epoch,
            long baseSequence,
            List<UnsyncedTerm> terms) {
        public Watermark(long nonce, long sequence, long durableSequence, long lineageId, long epoch) {
            this(nonce, sequence, durableSequence, lineageId, epoch, sequence, List.of());
        }
    }

    /** Removes and returns what the last process of this node in {@code clusterId} wrote. It is null if that process still runs. */
    @Nullable
    Watermark takeWatermark(String clusterId);

    /** Takes effect before it returns, without I/O. It is called only after {@link #takeWatermark}, always with one nonce. */
    void writeWatermark(Watermark watermark);
}
