package io.arcstore.model;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The members, the arc table and the drain state at one placement epoch. It is immutable. The arcs cover every
 * position exactly once and include the controller's arc. Rows are added and replaced, never removed.
 */
public final class Topology {
    private final String clusterId;
    private final long epoch;
    private final ClusterState cluster;
    private final Map<Long, Placement> placements;
    private final Map<String, Member> members = new LinkedHashMap<>();
    private volatile @Nullable ArcIndex arcIndex;

    private Topology(TopologyDelta delta, ClusterState cluster, Map<Long, Placement> previousPlacements) {
        this.clusterId = delta.clusterId();
        this.epoch = delta.epoch();
        this.cluster = cluster;
        this.placements = new LinkedHashMap<>(previousPlacements);
        delta.placements().forEach(placement -> placements.put(placement.arc().id(), placement));
        cluster.members().forEach(member -> members.put(member.id(), member));
    }

    /** Creates a topology from a delta whose base epoch is 0. */
    public static Topology create(TopologyDelta whole) {
        if (whole.baseEpoch() != 0 || whole.cluster() == null) {
            throw new IllegalArgumentException("expected a whole topology, but baseEpoch is " + whole.baseEpoch());
        }
        return new Topology(whole, whole.cluster(), Collections.emptyMap());
    }

    /** Returns whether {@code delta} belongs to this cluster, is newer than this topology and leaves no gap. */
    public boolean canApply(TopologyDelta delta) {
        return delta.clusterId().equals(clusterId) && delta.baseEpoch() <= epoch && delta.epoch() > epoch;
    }

    public Topology apply(TopologyDelta delta) {
        if (!canApply(delta)) {
            throw new IllegalArgumentException("cannot apply epochs " + delta.baseEpoch() + " to " + delta.epoch()
                    + " of cluster " + delta.clusterId() + " to epoch " + epoch + " of cluster " + clusterId);
        }
        return new Topology(delta, Objects.requireNonNullElse(delta.cluster(), cluster), placements);
    }

    /** Returns what changed after {@code baseEpoch}: the whole topology for 0. */
    public TopologyDelta getDeltaSince(long baseEpoch) {
        List<Placement> changed = placements.values().stream()
                .filter(placement -> placement.updatedEpoch() > baseEpoch)
                .toList();
        return new TopologyDelta(
                clusterId, baseEpoch, epoch, cluster.updatedEpoch() > baseEpoch ? cluster : null, changed);
    }

    public String getClusterId() {
        return clusterId;
    }

    public long getEpoch() {
        return epoch;
    }

    public ClusterState getCluster() {
        return cluster;
    }

    public ClusterSettings getSettings() {
        return cluster.settings();
    }

    public @Nullable Member findMember(String nodeId) {
        return members.get(nodeId);
    }

    /** Returns every row, that of the controller's arc included. */
    public Collection<Placement> getPlacements() {
        return Collections.unmodifiableCollection(placements.values());
    }

    public @Nullable Placement findPlacement(long arcId) {
        return placements.get(arcId);
    }

    public Placement getPlacement(long arcId) {
        return Objects.requireNonNull(placements.get(arcId), () -> "epoch " + epoch + " has no arc " + arcId);
    }

    /** Returns the index of the arcs, which is built on first use because most epochs of a node never need it. */
    public ArcIndex getArcIndex() {
        ArcIndex index = arcIndex;
        if (index == null) {
            index = new ArcIndex(
                    placements.values().stream().map(Placement::arc).toList());
            arcIndex = index;
        }
        return index;
    }
}
