package io.arcstore.protocol;

import io.arcstore.model.format.OptionalField;

/** What a node says about itself in its heartbeats. */
public record NodeHealth(
        boolean isDiskStalled,
        boolean isDiskFull,
        boolean isStopping,
        @OptionalField(1) boolean isDiskCritical) {
    public static final NodeHealth HEALTHY = new NodeHealth(false, false, false, false);
}
