package io.arcstore.server.net;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Topology;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Implements {@link Request.ExpireBulkWrites}: it advances the clocks of the bulk writers' connections by their timeout, which has the
 * same effect on their deadlines as waiting for that long. A live writer gets the new time with the refusal, and retries. It is thread-safe.
 */
final class BulkWriteClock {
    private static final long TIMEOUT_MILLIS = Request.ExpireBulkWrites.WRITE_TIMEOUT_MILLIS;

    private volatile long offsetMillis;

    // Guarded by this.
    private long relayExpiryNanos = System.nanoTime();

    long getOffsetMillis() {
        return offsetMillis;
    }

    /** Precedes a relay, which translates the deadline to a clock that this class does not advance. */
    synchronized void recordRelay() {
        relayExpiryNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MILLIS);
    }

    synchronized Response expireWrites(Request.ExpireBulkWrites request, @Nullable Topology topology) {
        if (topology == null || topology.getCluster().updatedEpoch() > request.clusterEpoch()) {
            return Response.ErrorResponse.of(
                    ErrorCode.UNAVAILABLE,
                    "the cluster may have other members than in epoch " + request.clusterEpoch());
        }
        if (System.nanoTime() - relayExpiryNanos < 0) {
            return Response.ErrorResponse.of(ErrorCode.UNAVAILABLE, "a relayed bulk write may still be in transit");
        }
        offsetMillis += TIMEOUT_MILLIS;
        return new Response.Done();
    }
}
