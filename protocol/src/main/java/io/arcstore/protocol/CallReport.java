package io.arcstore.protocol;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Feature;
import io.arcstore.model.Since;
import io.arcstore.model.format.Tag;

/**
 * The durations of recent calls as their client has measured them, with the retries and the time in sockets that no node can see.
 * The node that gets it adds it to its {@link NodeTelemetry}, and answers with {@link Response.Done}. Calls with large requests
 * or results are not reported.
 *
 * @param failureCount the calls that have ended with an error for which {@link #isFailure} holds
 */
@Tag(47001)
@Since(Feature.CALL_REPORTS)
public record CallReport(LatencyHistogram pages, LatencyHistogram writes, long failureCount) implements Request {
    public static final CallReport EMPTY = new CallReport(LatencyHistogram.EMPTY, LatencyHistogram.EMPTY, 0);

    /** Returns whether the cluster has caused {@code code}, and not the request or an outdated route. */
    public static boolean isFailure(ErrorCode code) {
        return code == ErrorCode.UNAVAILABLE
                || code == ErrorCode.OUTCOME_UNKNOWN
                || code == ErrorCode.OVERLOADED
                || code == ErrorCode.DRAINING
                || code == ErrorCode.DISK_FULL
                || code == ErrorCode.DATA_DAMAGED;
    }

    public CallReport add(CallReport other) {
        return new CallReport(pages.add(other.pages), writes.add(other.writes), failureCount + other.failureCount);
    }
}
