package io.arcstore.model;

import io.arcstore.model.format.OptionalField;

/**
 * Cluster-wide settings. {@code rootDepths} never changes.
 *
 * @param migrationBytesPerSecond the rate at which one node may receive snapshots
 * @param maxArcBytes the logical size above which an arc is split
 * @param rebuildDelayMillis how long a node stays unreachable before its replicas are rebuilt elsewhere
 * @param replicasPerNode how many replicas a node holds at least, roughly; more of them balance more finely
 * @param isReplicationFactorExplicit whether an operator chose {@code replicationFactor}, which then never changes by itself
 */
public record ClusterSettings(
        int replicationFactor,
        RootDepths rootDepths,
        long migrationBytesPerSecond,
        long maxArcBytes,
        long rebuildDelayMillis,
        int replicasPerNode,
        @OptionalField(1) boolean isReplicationFactorExplicit) {
    private static final int DEFAULT_REPLICAS_PER_NODE = 60;

    public static final ClusterSettings DEFAULT =
            new ClusterSettings(3, RootDepths.DEFAULT, 512L << 20, 1L << 30, 600_000);

    /** Creates settings with the production value of {@code replicasPerNode}, which only the simulator lowers. */
    public ClusterSettings(
            int replicationFactor,
            RootDepths rootDepths,
            long migrationBytesPerSecond,
            long maxArcBytes,
            long rebuildDelayMillis) {
        this(
                replicationFactor,
                rootDepths,
                migrationBytesPerSecond,
                maxArcBytes,
                rebuildDelayMillis,
                DEFAULT_REPLICAS_PER_NODE);
    }

    /** Creates settings whose {@code replicationFactor} counts as a default. */
    public ClusterSettings(
            int replicationFactor,
            RootDepths rootDepths,
            long migrationBytesPerSecond,
            long maxArcBytes,
            long rebuildDelayMillis,
            int replicasPerNode) {
        this(
                replicationFactor,
                rootDepths,
                migrationBytesPerSecond,
                maxArcBytes,
                rebuildDelayMillis,
                replicasPerNode,
                false);
    }

    ClusterSettings withRootDepths(RootDepths depths) {
        return new ClusterSettings(
                replicationFactor,
                depths,
                migrationBytesPerSecond,
                maxArcBytes,
                rebuildDelayMillis,
                replicasPerNode,
                isReplicationFactorExplicit);
    }

    public ClusterSettings withReplicationFactor(int factor) {
        return new ClusterSettings(
                factor,
                rootDepths,
                migrationBytesPerSecond,
                maxArcBytes,
                rebuildDelayMillis,
                replicasPerNode,
                isReplicationFactorExplicit);
    }

    /** Returns whether each document has one copy although no operator is known to have asked for that. */
    public boolean isUnreplicatedByDefault() {
        return replicationFactor == 1 && !isReplicationFactorExplicit;
    }
}
