package io.arcstore.protocol;

import java.util.List;

/**
 * The recurring delays that a node has measured in its last rounds of heartbeats. A single stall raises none of them.
 *
 * @param isSlow its own verdict, which needs most of its peers to be faster
 * @param loopLagMicros how late its event loop has started a tenth of those rounds
 * @param syncMicros the time to sync the log or to apply an entry
 * @param roundTrips to the reachable peers that share an arc with it, with the waits for both event loops
 */
public record NodeDelays(boolean isSlow, long loopLagMicros, long syncMicros, List<RoundTrip> roundTrips) {
    public static final NodeDelays NONE = new NodeDelays(false, 0, 0, List.of());

    /** The round trip to one peer. */
    public record RoundTrip(String peerId, long micros) {}
}
