package io.arcstore.model.planner;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.ClusterState;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import java.util.List;

/** Bounds the number of arcs. Each replica takes heap on its node whatever its size, and arcs never merge. */
public final class ArcLimit {
    /** No split gives the node with the largest share more replicas than this. */
    public static final int MAX_REPLICAS_PER_NODE = 1000;

    /** Leaves room to shrink a cluster that has all its arcs, and still fits into the smallest heap. */
    private static final int MAX_REPLICAS_AFTER_CHANGE = 3 * MAX_REPLICAS_PER_NODE;

    /** Arcs are at least half full after a split by size, so such splits leave half of the limit to hot roots and operators. */
    private static final double MAX_FULL_ARC_FRACTION = 0.25;

    private ArcLimit() {}

    /** Counts at least three replicas for each arc, so that a factor of 1 can always be raised. */
    public static long computeMaxArcCount(ClusterState cluster) {
        int factor = Math.max(cluster.settings().replicationFactor(), ClusterSettings.DEFAULT.replicationFactor());
        return Math.round(MAX_REPLICAS_PER_NODE / computeMaxShare(cluster, factor));
    }

    /** Returns how many arcs may be added to those of {@code topology} and of its pending splits. It can be negative. */
    public static long countSpareArcs(Topology topology) {
        long spareCount = computeMaxArcCount(topology.getCluster());
        for (Placement row : topology.getPlacements()) {
            spareCount -= 1 + (row.split() == null ? 0 : row.split().getReservedIdCount());
        }
        return spareCount;
    }

    /** Returns the size above which an arc is split: the setting, unless {@code totalBytes} would then need too many arcs. */
    public static long computeMaxArcBytes(ClusterState cluster, double totalBytes) {
        long minBytes = (long) (totalBytes / (MAX_FULL_ARC_FRACTION * (double) computeMaxArcCount(cluster)));
        return Math.max(cluster.settings().maxArcBytes(), minBytes);
    }

    /** Throws INVALID_REQUEST if the members or the factor of {@code changed} would take a node beyond the limit. */
    public static void validateChange(Topology base, ClusterState changed) {
        long replicaCount = countMaxReplicas(base, changed);
        if (replicaCount > MAX_REPLICAS_AFTER_CHANGE
                && countMaxReplicas(base, base.getCluster()) <= MAX_REPLICAS_AFTER_CHANGE) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "the change would put " + replicaCount + " replicas on one node; the limit is "
                            + MAX_REPLICAS_AFTER_CHANGE + ", and arcs never merge");
        }
    }

    private static long countMaxReplicas(Topology base, ClusterState cluster) {
        return Math.round(base.getPlacements().size()
                * computeMaxShare(cluster, cluster.settings().replicationFactor()));
    }

    private static double computeMaxShare(ClusterState cluster, int replicationFactor) {
        List<Member> remaining =
                cluster.members().stream().filter(member -> !member.isLeaving()).toList();
        return ReplicaShares.computeShares(remaining, replicationFactor).values().stream()
                .max(Double::compare)
                .orElse(1.0);
    }
}
