package io.arcstore.protocol;

/**
 * The requests that have ended on a node in one period, and the calls that clients have reported to it.
 *
 * @param refusalCount the error responses for which {@link CallReport#isFailure} holds. Clients retry most of them.
 */
public record TrafficPeriod(
        long durationMillis, LatencyHistogram reads, LatencyHistogram writes, long refusalCount, CallReport calls) {
    public static final TrafficPeriod EMPTY =
            new TrafficPeriod(0, LatencyHistogram.EMPTY, LatencyHistogram.EMPTY, 0, CallReport.EMPTY);

    /** Adds the same period of another node. */
    public TrafficPeriod add(TrafficPeriod other) {
        return new TrafficPeriod(
                Math.max(durationMillis, other.durationMillis),
                reads.add(other.reads),
                writes.add(other.writes),
                refusalCount + other.refusalCount,
                calls.add(other.calls));
    }

    public double toRate(long count) {
        return 1000.0 * (double) count / (double) Math.max(1, durationMillis);
    }
}
