package io.arcstore.protocol;

import io.arcstore.model.format.OptionalField;

/**
 * What a node has measured of its own delays, in a heartbeat. It affects only the choice of leaders and readers.
 *
 * @param maxFrameLagMicros the highest difference between the sender's clock and {@link PeerFrame#sentMicros} among the frames
 *     from the receiver since the previous report. It includes the offset between the clocks, which cancels in a round trip.
 *     It is {@link Long#MIN_VALUE} before the first frame.
 * @param roundTrip the round trips to its median peer, with the waits for both event loops
 * @param disk the time to sync the log or to apply an entry
 * @param isSlow whether one of these is far above that of its peers
 * @param pauseMicros how late its event loop has started a few of the recent rounds, or 0 if that is insignificant
 */
public record DelayReport(
        long maxFrameLagMicros,
        Tail roundTrip,
        Tail disk,
        boolean isSlow,
        @OptionalField(1) long pauseMicros) {
    /** The longest delays that occurred in a few, and in many, of the recent rounds of heartbeats. */
    public record Tail(long rareMicros, long frequentMicros) {
        public static final Tail NONE = new Tail(0, 0);
    }
}
