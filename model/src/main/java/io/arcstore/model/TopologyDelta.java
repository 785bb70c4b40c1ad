package io.arcstore.model;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Everything that changed after {@code baseEpoch}, up to {@code epoch}. It applies to any topology of the cluster whose
 * epoch is at least {@code baseEpoch}. With a base epoch of 0 it is a whole topology.
 */
public record TopologyDelta(
        String clusterId,
        long baseEpoch,
        long epoch,
        @Nullable ClusterState cluster,
        List<Placement> placements) {
    /** Returns this delta, which must have a cluster state, with {@code version}. */
    public TopologyDelta withVersion(ClusterVersion version) {
        return new TopologyDelta(
                clusterId, baseEpoch, epoch, Objects.requireNonNull(cluster).withVersion(version), placements);
    }
}
