package io.arcstore.model.planner;

import io.arcstore.model.Arc;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.ClusterState;
import io.arcstore.model.Extent;
import io.arcstore.model.Fence;
import io.arcstore.model.Interval;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Creates the topology of epoch 1.
 *
 * <p>The hash space is divided into a few equal layers. For each layer the members are shuffled and laid end to end on
 * a line whose length is the replication factor, each as long as its share, with every zone and machine contiguous. The
 * owners of the offset x within the layer are the members at x, x + 1, x + 2 and so on. So each member gets its share,
 * a zone or machine whose share is at most 1 never holds an arc twice, and a layer gives a member only a few peers.
 *
 * <p>If the number of equal members is a multiple of the replication factor, their ends coincide, which halves their peers.
 * So a few members of a large cluster get a line of their own, which leaves such a multiple.
 */
public final class InitialPlacement {
    private static final int LAYER_COUNT = 4;
    /** A run of equal owners that is narrower than this fraction of an arc joins the next run. */
    private static final double MIN_ARC_FRACTION = 0.2;

    private static final double EPSILON = 1e-6;

    private final List<Member> members;
    private final int replicationFactor;
    private final double arcsPerLayer;
    private final List<Position> starts = new ArrayList<>();
    private final List<List<String>> owners = new ArrayList<>();

    private InitialPlacement(List<Member> members, ClusterSettings settings) {
        this.members = members;
        this.replicationFactor = settings.replicationFactor();
        this.arcsPerLayer = SplitPlanner.computeArcCount(members, settings) / LAYER_COUNT;
    }

    /** Returns the whole topology, which depends on the settings and the members but not on {@code clusterId}. */
    public static TopologyDelta create(String clusterId, ClusterSettings settings, List<Member> members) {
        MemberValidator.validateMembers(settings, members);
        List<Member> remaining =
                members.stream().filter(member -> !member.isLeaving()).toList();
        ClusterState cluster = new ClusterState(1, settings, List.copyOf(members), List.of(), List.of());
        List<Placement> draft = new InitialPlacement(remaining, settings).createPlacements();

        // The planner completes the controller's owners, corrects rounding errors and chooses the leaders.
        Topology topology = Topology.create(new TopologyDelta(clusterId, 0, 1, cluster, draft));
        List<Placement> placements = Planner.placeReplicas(topology, PlanInput.ofLoads(Map.of())).arcs.stream()
                .map(arc -> createPlacement(arc.getId(), arc.getExtent(), arc.getOwnerIds(), arc.leader.getId()))
                .toList();
        return new TopologyDelta(clusterId, 0, 1, cluster, placements);
    }

    private List<Placement> createPlacements() {
        for (int layer = 0; layer < LAYER_COUNT; layer++) {
            addLayer(layer);
        }
        starts.add(Position.MAX);
        List<Placement> placements = new ArrayList<>();
        String firstId = members.get(0).id();
        placements.add(createPlacement(Arc.CONTROLLER_ID, Arc.CONTROLLER_EXTENT, List.of(firstId), firstId));
        for (int index = 0; index < owners.size(); index++) {
            Extent extent = new Extent(new Interval(starts.get(index), starts.get(index + 1)), null);
            List<String> arcOwners = owners.get(index);
            placements.add(createPlacement(index + 1L, extent, arcOwners, arcOwners.get(index % replicationFactor)));
        }
        return placements;
    }

    private void addLayer(int layer) {
        List<Member> shuffled = new ArrayList<>(members);
        Collections.shuffle(shuffled, new Random(new SplittableRandom(layer).nextLong()));
        Map<String, Double> shares = ReplicaShares.computeShares(shuffled, replicationFactor);
        List<Member> remainder = selectRemainder(shuffled);
        shuffled.removeAll(remainder);
        Map<String, Double> mainShares = ReplicaShares.computeShares(shuffled, replicationFactor);
        Map<String, Double> remainderShares = ReplicaShares.computeShares(remainder, replicationFactor);
        if (!remainder.isEmpty()
                && Stream.of(shares, mainShares, remainderShares).allMatch(InitialPlacement::areSharesEqual)) {
            double mainWidth = (double) shuffled.size() / members.size();
            addLine(layer, mainWidth, mainShares);
            addLine(layer + mainWidth, 1 - mainWidth, remainderShares);
        } else {
            addLine(layer, 1, shares);
        }
    }

    /**
     * Returns the fewest members whose removal leaves a multiple of the replication factor, and among which each zone, or
     * each machine of a single zone, holds an arc at most once. Returns none if that takes more than a third of the members.
     */
    private List<Member> selectRemainder(List<Member> shuffled) {
        boolean hasOneZone = shuffled.stream().map(Member::zone).distinct().count() == 1;
        int excessCount = shuffled.size() % replicationFactor;
        for (int size = replicationFactor + excessCount;
                excessCount > 0 && 3 * size <= shuffled.size();
                size += replicationFactor) {
            Map<String, Integer> countsByDomain = new HashMap<>();
            List<Member> selected = new ArrayList<>();
            for (Member member : shuffled) {
                if (countsByDomain.merge(hasOneZone ? member.machine() : member.zone(), 1, Integer::sum)
                        <= size / replicationFactor) {
                    selected.add(member);
                }
            }
            if (selected.size() >= size) {
                return selected.subList(0, size);
            }
        }
        return List.of();
    }

    private static boolean areSharesEqual(Map<String, Double> shares) {
        return Collections.max(shares.values()) - Collections.min(shares.values()) < EPSILON;
    }

    /** Places the part of a layer from {@code lineStart} on. The unit of {@code lineStart} and {@code lineWidth} is one layer. */
    private void addLine(double lineStart, double lineWidth, Map<String, Double> shares) {
        NavigableMap<Double, String> line = new TreeMap<>();
        NavigableSet<Double> ownerChanges = new TreeSet<>();
        double length = 0;
        for (Map.Entry<String, Double> share : shares.entrySet()) {
            line.put(length, share.getKey());
            ownerChanges.add(length % 1);
            length += share.getValue();
        }
        double minWidth = MIN_ARC_FRACTION / (arcsPerLayer * lineWidth);
        double start = 0;
        while (start < 1) {
            Double change = ownerChanges.ceiling(start + minWidth);
            double end = change == null || change > 1 - minWidth ? 1 : change;
            addArcs(lineStart + start * lineWidth, (end - start) * lineWidth, findOwners(line, (start + end) / 2));
            start = end;
        }
    }

    private List<String> findOwners(NavigableMap<Double, String> line, double offset) {
        List<String> found = new ArrayList<>();
        for (int replica = 0; replica < replicationFactor; replica++) {
            found.add(Objects.requireNonNull(line.floorEntry(replica + offset)).getValue());
        }
        return found;
    }

    /** Divides a run of equal owners into arcs. The unit of {@code start} and {@code width} is one layer. */
    private void addArcs(double start, double width, List<String> runOwners) {
        int arcCount = (int) Math.ceil(width * arcsPerLayer - EPSILON);
        for (int index = 0; index < arcCount; index++) {
            starts.add(HashRanges.toBoundary((start + width * index / arcCount) / LAYER_COUNT));
            owners.add(runOwners);
        }
    }

    private static Placement createPlacement(long arcId, Extent extent, List<String> arcOwners, String leaderId) {
        return new Placement(1, Arc.createInitial(arcId, extent, arcOwners), leaderId, Fence.NONE, null, null);
    }
}
