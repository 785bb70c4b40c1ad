package io.arcstore.cli.cluster;

import io.arcstore.model.Release;

/** The release whose features {@code cluster init} and {@code cluster finalize-upgrade} enable. */
public final class TargetRelease {
    /** Set to {@code true} by tests only. No later release has to open the data of such a cluster. */
    public static final String UNFINISHED_FEATURES_VARIABLE = "ARCSTORE_TEST_UNFINISHED_FEATURES";

    private TargetRelease() {}

    public static Release get() {
        return Boolean.parseBoolean(System.getenv(UNFINISHED_FEATURES_VARIABLE))
                ? Release.WITH_UNFINISHED_FEATURES
                : Release.CURRENT;
    }
}
