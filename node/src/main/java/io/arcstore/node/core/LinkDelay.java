package io.arcstore.node.core;

import io.arcstore.protocol.DelayReport;
import org.jspecify.annotations.Nullable;

/**
 * Measures the round trip to one process without extra messages. The lag of a frame is the receiver's clock at its delivery
 * minus the sender's at its departure. The highest lags of the two directions add up to the worst round trip of a round.
 */
final class LinkDelay {
    private static final long NO_LAG = Long.MIN_VALUE;

    final DelayWindow roundTrips = new DelayWindow();

    private @Nullable DelayReport lastReport;
    private long lastLagMicros = NO_LAG;
    private long unreportedLagMicros = NO_LAG;
    private long inboundLagMicros = NO_LAG;
    private long outboundLagMicros = NO_LAG;

    void recordFrame(long lagMicros) {
        lastLagMicros = lagMicros;
        unreportedLagMicros = Math.max(unreportedLagMicros, lagMicros);
        inboundLagMicros = Math.max(inboundLagMicros, lagMicros);
    }

    void recordReport(@Nullable DelayReport report) {
        lastReport = report;
        if (report != null) {
            outboundLagMicros = Math.max(outboundLagMicros, report.maxFrameLagMicros());
        }
    }

    @Nullable
    DelayReport findReport() {
        return lastReport;
    }

    long getLastLagMicros() {
        return lastLagMicros;
    }

    /** Returns the next {@link DelayReport#maxFrameLagMicros} for the peer. */
    long takeUnreportedLagMicros() {
        long lagMicros = Math.max(unreportedLagMicros, lastLagMicros);
        unreportedLagMicros = NO_LAG;
        return lagMicros;
    }

    /** Adds a sample to {@link #roundTrips}, unless a direction has no measurement yet. */
    void completeRound() {
        if (inboundLagMicros != NO_LAG && outboundLagMicros != NO_LAG) {
            roundTrips.addSample(inboundLagMicros + outboundLagMicros);
            inboundLagMicros = NO_LAG;
            outboundLagMicros = NO_LAG;
        }
    }
}
