package io.arcstore.model;

/**
 * Cluster-wide settings. {@code replicationFactor} and {@code rootDepths} never change.
 *
 * @param migrationBytesPerSecond the rate at which one node may receive snapshots
 * @param maxArcBytes the logical size above which an arc is split
 * @param rebuildDelayMillis how long a node stays unreachable before its replicas are rebuilt elsewhere
 */
public record ClusterSettings(
        int replicationFactor,
        RootDepths rootDepths,
        long migrationBytesPerSecond,
        long maxArcBytes,
        long rebuildDelayMillis) {
    public static final ClusterSettings DEFAULT =
            new ClusterSettings(3, RootDepths.DEFAULT, 256L << 20, 1L << 30, 600_000);
}
