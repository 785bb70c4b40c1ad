package io.arcstore.protocol;

/** What a node says about itself in its heartbeats. */
public record NodeHealth(boolean isDiskStalled, boolean isDiskFull, boolean isStopping) {
    public static final NodeHealth HEALTHY = new NodeHealth(false, false, false);
}
