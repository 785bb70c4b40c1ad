package io.arcstore.model;

import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The members, the arc table and the drain state at one placement epoch. It is immutable. The arcs cover every
 * position exactly once and include the controller's arc. Rows are added and replaced, never removed.
 */
public final class Topology {
    private final String clusterId;
    private final long epoch;
    private final ClusterState cluster;
    /** The ascending ids of {@link #placements}. Two arrays make the next epoch one copy, also with 32,000 arcs. */
    private final long[] arcIds;

    private final Placement[] placements;
    private final Map<String, Member> members;
    private volatile @Nullable ArcIndex arcIndex;

    private Topology(
            TopologyDelta delta,
            ClusterState cluster,
            Map<String, Member> members,
            long[] previousIds,
            Placement[] previousPlacements) {
        this.clusterId = delta.clusterId();
        this.epoch = delta.epoch();
        this.cluster = cluster;
        this.members = members;
        this.arcIds = addArcIds(previousIds, delta.placements());
        this.placements = copyPlacements(previousPlacements, previousIds, arcIds);
        for (Placement placement : delta.placements()) {
            placements[Arrays.binarySearch(arcIds, placement.arc().id())] = placement;
        }
    }

    /** Creates a topology from a delta whose base epoch is 0. */
    public static Topology create(TopologyDelta whole) {
        if (whole.baseEpoch() != 0 || whole.cluster() == null) {
            throw new IllegalArgumentException("expected a whole topology, but baseEpoch is " + whole.baseEpoch());
        }
        return new Topology(whole, whole.cluster(), indexMembers(whole.cluster()), new long[0], new Placement[0]);
    }

    /** Returns whether {@code delta} belongs to this cluster and its history, is newer than this topology and leaves no gap. */
    public boolean canApply(TopologyDelta delta) {
        return delta.clusterId().equals(clusterId)
                && delta.baseEpoch() <= epoch
                && delta.epoch() > epoch
                && !divergesFrom(delta);
    }

    /** Returns whether {@code delta} shows that it belongs to a fork of this history. */
    public boolean divergesFrom(TopologyDelta delta) {
        return delta.cluster() != null
                && delta.clusterId().equals(clusterId)
                && getHistory()
                        .divergesFrom(new History(delta.epoch(), delta.cluster().recoveries()));
    }

    /** Returns whether this topology continues or overrides {@code other}. The epochs of divergent histories cannot be compared. */
    public boolean isNewerThan(Topology other) {
        History history = getHistory();
        return clusterId.equals(other.clusterId)
                && (history.divergesFrom(other.getHistory())
                        ? history.overrides(other.getHistory())
                        : epoch > other.epoch);
    }

    public History getHistory() {
        return new History(epoch, cluster.recoveries());
    }

    public Topology apply(TopologyDelta delta) {
        if (!canApply(delta)) {
            throw new IllegalArgumentException("cannot apply epochs " + delta.baseEpoch() + " to " + delta.epoch()
                    + " of cluster " + delta.clusterId() + " to epoch " + epoch + " of cluster " + clusterId);
        }
        Topology next = new Topology(
                delta,
                Objects.requireNonNullElse(delta.cluster(), cluster),
                delta.cluster() == null ? members : indexMembers(delta.cluster()),
                arcIds,
                placements);
        ArcIndex index = arcIndex;
        if (index != null) {
            next.arcIndex = index.withArcs(
                    delta.placements().stream().map(Placement::arc).toList());
        }
        return next;
    }

    /** Returns what changed after {@code baseEpoch}: the whole topology for 0. */
    public TopologyDelta getDeltaSince(long baseEpoch) {
        if (baseEpoch >= epoch) {
            // Clients ping with this request, so it must not scan the arcs.
            return new TopologyDelta(clusterId, baseEpoch, epoch, null, List.of());
        }
        List<Placement> changed = Arrays.stream(placements)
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

    public boolean isEnabled(Feature feature) {
        return getCluster().getVersion().isEnabled(feature);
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

    /** Returns the member that an operator has named, or throws INVALID_REQUEST. */
    public Member getMember(String nodeId) {
        Member member = members.get(nodeId);
        if (member == null) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    cluster.removedNodeIds().contains(nodeId)
                            ? "node " + nodeId + " was removed from the cluster"
                            : "unknown node " + nodeId);
        }
        return member;
    }

    /** Returns every row by ascending arc id, that of the controller's arc included. */
    public Collection<Placement> getPlacements() {
        return Collections.unmodifiableList(Arrays.asList(placements));
    }

    public @Nullable Placement findPlacement(long arcId) {
        int index = Arrays.binarySearch(arcIds, arcId);
        return index < 0 ? null : placements[index];
    }

    public Placement getPlacement(long arcId) {
        return Objects.requireNonNull(findPlacement(arcId), () -> "epoch " + epoch + " has no arc " + arcId);
    }

    /** Returns how many arcs hold a part of the subtree at {@code position}. */
    public int countArcs(Position position) {
        return getArcIndex().findOverlapping(Interval.ofSubtree(position)).size();
    }

    /** Returns the index of the arcs, which is built on first use and from then on updated with each epoch. */
    public ArcIndex getArcIndex() {
        ArcIndex index = arcIndex;
        if (index == null) {
            index = new ArcIndex(Arrays.stream(placements).map(Placement::arc).toList());
            arcIndex = index;
        }
        return index;
    }

    private static Map<String, Member> indexMembers(ClusterState cluster) {
        Map<String, Member> members = new HashMap<>();
        cluster.members().forEach(member -> members.put(member.id(), member));
        return members;
    }

    /** Copies each row to the index of its id in {@code newIds}, a superset of {@code oldIds}. */
    private static Placement[] copyPlacements(Placement[] placements, long[] oldIds, long[] newIds) {
        if (newIds.length == oldIds.length) {
            return placements.clone();
        }
        Placement[] copy = new Placement[newIds.length];
        for (int index = 0, oldIndex = 0; oldIndex < oldIds.length; index++) {
            if (newIds[index] == oldIds[oldIndex]) {
                copy[index] = placements[oldIndex++];
            }
        }
        return copy;
    }

    private static long[] addArcIds(long[] arcIds, List<Placement> changed) {
        long[] addedIds = changed.stream()
                .mapToLong(placement -> placement.arc().id())
                .filter(arcId -> Arrays.binarySearch(arcIds, arcId) < 0)
                .distinct()
                .toArray();
        return addedIds.length == 0
                ? arcIds
                : LongStream.concat(Arrays.stream(arcIds), Arrays.stream(addedIds))
                        .sorted()
                        .toArray();
    }
}
