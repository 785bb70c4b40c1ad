package io.arcstore.model.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.ClusterState;
import io.arcstore.model.Extent;
import io.arcstore.model.Fence;
import io.arcstore.model.Interval;
import io.arcstore.model.Member;
import io.arcstore.model.Move;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.RootDepths;
import io.arcstore.model.Split;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.model.Usage;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A topology with loads that carries out plans and measures the result, independently of the planner's own state. */
final class ClusterModel {
    static final long MEBIBYTE = 1 << 20;

    final List<Member> members;
    final Map<Long, Placement> placements = new TreeMap<>();
    final Map<Long, ArcLoad> loads = new TreeMap<>();
    final Map<String, Long> capacityBytes = new TreeMap<>();
    private ClusterSettings settings;

    ClusterModel(int replicationFactor, List<Member> members) {
        this.settings = createSettings(replicationFactor);
        this.members = new ArrayList<>(members);
        InitialPlacement.create("cluster", settings, members).placements().forEach(this::putPlacement);
    }

    ClusterModel(int nodeCount, int zoneCount) {
        this(3, createMembers(0, nodeCount, zoneCount));
    }

    static ClusterSettings createSettings(int replicationFactor) {
        return new ClusterSettings(replicationFactor, RootDepths.DEFAULT, MEBIBYTE, 1024 * MEBIBYTE, 1000);
    }

    static Member createMember(int index, int zoneCount, double weight) {
        return new Member("n" + index, "host" + index + ":1", "z" + index % zoneCount, "m" + index, weight, false);
    }

    static List<Member> createMembers(int startIndex, int endIndex, int zoneCount) {
        return IntStream.range(startIndex, endIndex)
                .mapToObj(index -> createMember(index, zoneCount, 1))
                .toList();
    }

    static ArcLoad createLoad(double bytes, double writesPerSecond) {
        return new ArcLoad(new Usage((long) bytes / 1000, (long) bytes), writesPerSecond, 0);
    }

    Topology getTopology() {
        ClusterState state = new ClusterState(1, settings, List.copyOf(members), List.of(), List.of());
        return Topology.create(new TopologyDelta("cluster", 0, 1, state, List.copyOf(placements.values())));
    }

    List<Arc> getDataArcs() {
        return placements.values().stream()
                .map(Placement::arc)
                .filter(arc -> arc.id() != Arc.CONTROLLER_ID)
                .toList();
    }

    List<String> getOwners(long arcId) {
        return placements.get(arcId).getTargetOwners();
    }

    /** Distributes bytes and writes by hash width, with a relative error of up to {@code spread} for each arc. */
    ClusterModel fillArcs(double totalBytes, double totalWrites, double spread, Random random) {
        for (Arc arc : getDataArcs()) {
            double share = HashRanges.getWidth(arc.extent()) * drawFactor(spread, random);
            loads.put(arc.id(), createLoad(totalBytes * share, totalWrites * share));
        }
        return this;
    }

    /** Stores 25 GB per node in arcs that have split unevenly, about 100 replicas per node. */
    ClusterModel fillLikeCustomer(Random random) {
        fillArcs(25e9 * members.size(), 0, 0.5, random);
        for (Arc arc : getDataArcs()) {
            if (getBytes(arc.id()) > settings.maxArcBytes()) {
                double offset = HashRanges.getWidth(arc.extent()) * drawFactor(0.3, random) / 2;
                double start = HashRanges.toFraction(arc.extent().interval().start());
                splitArc(arc.id(), List.of(HashRanges.toBoundary(start + offset)));
            }
        }
        runUntilStable();
        return this;
    }

    Map<Long, ArcLoad> getNoisyLoads(double sizeNoise, double rateNoise, Random random) {
        Map<Long, ArcLoad> noisy = new TreeMap<>();
        loads.forEach((arcId, load) -> noisy.put(
                arcId,
                createLoad(
                        getBytes(arcId) * drawFactor(sizeNoise, random),
                        load.writesPerSecond() * drawFactor(rateNoise, random))));
        return noisy;
    }

    private static double drawFactor(double spread, Random random) {
        return 1 + spread * (2 * random.nextDouble() - 1);
    }

    void updateMember(String nodeId, double weight, boolean isLeaving) {
        members.replaceAll(member -> member.id().equals(nodeId)
                ? new Member(nodeId, member.address(), member.zone(), member.machine(), weight, isLeaving)
                : member);
    }

    void setReplicationFactor(int replicationFactor) {
        settings = createSettings(replicationFactor);
    }

    Plan createPlan() {
        return Planner.plan(getTopology(), new PlanInput(loads, capacityBytes, Set.of(), Set.of(), Map.of(), true));
    }

    /** Completes plans until one is empty, and returns the bytes moved as a fraction of all replicas. */
    double runUntilStable() {
        double movedBytes = 0;
        int round = 0;
        for (Plan plan = createPlan(); !plan.isEmpty(); plan = createPlan()) {
            assertThat(++round).as("number of plans").isLessThan(8);
            movedBytes += (double) completePlan(plan);
        }
        members.removeIf(member -> member.isLeaving()
                && placements.keySet().stream().noneMatch(id -> getOwners(id).contains(member.id())));
        return movedBytes / sumByNode(this::getBytes).values().stream().reduce(0.0, Double::sum);
    }

    /** Records the orders of {@code plan} as pending. */
    void commitPlan(Plan plan) {
        for (Plan.OwnerChange change : plan.moves()) {
            Placement row = placements.get(change.arcId());
            assertThat(row.split()).isNull();
            assertThat(change.targetOwners()).doesNotHaveDuplicates();
            Move move = new Move(2, change.targetOwners(), change.targetOwners());
            putPlacement(new Placement(2, row.arc(), row.preferredLeader(), Fence.NONE, move, null));
        }
        for (Plan.LeaderChange change : plan.leaderChanges()) {
            Placement row = placements.get(change.arcId());
            putPlacement(new Placement(2, row.arc(), change.nodeId(), Fence.NONE, row.move(), row.split()));
        }
        for (Plan.SplitRequest request : plan.splits()) {
            Placement row = placements.get(request.arcId());
            assertThat(row.move()).isNull();
            Split split = new Split.RangeSplit(2, 0, request.boundaries());
            putPlacement(new Placement(2, row.arc(), row.preferredLeader(), Fence.NONE, null, split));
        }
        assertThat(placements.values()).allMatch(row -> row.getTargetOwners().contains(row.preferredLeader()));
    }

    /** Carries out {@code plan} and returns the bytes copied. */
    long completePlan(Plan plan) {
        commitPlan(plan);
        long copiedBytes = 0;
        for (Plan.OwnerChange change : plan.moves()) {
            Placement row = placements.get(change.arcId());
            for (String owner : change.targetOwners()) {
                copiedBytes += row.arc().owners().contains(owner) ? 0 : getBytes(change.arcId());
            }
            putArc(row.arc().withOwners(change.targetOwners(), 2), row.preferredLeader());
        }
        plan.splits().forEach(request -> splitArc(request.arcId(), request.boundaries()));
        return copiedBytes;
    }

    private void splitArc(long arcId, List<Position> boundaries) {
        Extent extent = placements.get(arcId).arc().extent();
        ArcLoad load = loads.getOrDefault(arcId, createLoad(0, 0));
        List<Extent> extents = divideInterval(extent.interval(), boundaries);
        List<Long> ids = replaceArc(arcId, extents);
        for (int index = 0; index < ids.size(); index++) {
            double share = HashRanges.getWidth(extents.get(index)) / HashRanges.getWidth(extent);
            loads.put(ids.get(index), createLoad(load.usage().byteCount() * share, load.writesPerSecond() * share));
        }
    }

    static List<Extent> divideInterval(Interval interval, List<Position> boundaries) {
        List<Extent> extents = new ArrayList<>();
        Position start = interval.start();
        for (Position end :
                Stream.concat(boundaries.stream(), Stream.of(interval.end())).toList()) {
            assertThat(start).isLessThan(end);
            extents.add(new Extent(new Interval(start, end), null));
            start = end;
        }
        return extents;
    }

    /** Replaces an arc by child arcs with the same owners and leader, and returns their ids. */
    List<Long> replaceArc(long arcId, List<Extent> extents) {
        Placement row = placements.get(arcId);
        List<Long> ids = new ArrayList<>();
        for (Extent extent : extents) {
            long id = ids.isEmpty() ? arcId : placements.size();
            putArc(row.arc().createChildArc(id, extent, 1, 2), row.preferredLeader());
            ids.add(id);
        }
        return ids;
    }

    private void putArc(Arc arc, String leaderId) {
        putPlacement(new Placement(2, arc, leaderId, Fence.NONE, null, null));
    }

    private void putPlacement(Placement placement) {
        placements.put(placement.arc().id(), placement);
    }

    long getBytes(long arcId) {
        return loads.containsKey(arcId) ? loads.get(arcId).usage().byteCount() : 0;
    }

    Map<String, Double> sumByNode(LongToDoubleFunction valueOfArc) {
        Map<String, Double> sums = new TreeMap<>();
        members.forEach(member -> sums.put(member.id(), 0.0));
        placements
                .keySet()
                .forEach(id ->
                        getOwners(id).forEach(owner -> sums.merge(owner, valueOfArc.applyAsDouble(id), Double::sum)));
        return sums;
    }

    DoubleSummaryStatistics getByteRatios() {
        return divideByWeightedShare(sumByNode(this::getBytes));
    }

    DoubleSummaryStatistics getWidthRatios() {
        return divideByWeightedShare(
                sumByNode(id -> HashRanges.getWidth(placements.get(id).arc().extent())));
    }

    DoubleSummaryStatistics getLeaderRatios() {
        return divideByWeightedShare(placements.values().stream()
                .collect(Collectors.groupingBy(Placement::preferredLeader, Collectors.summingDouble(row -> 1))));
    }

    private DoubleSummaryStatistics divideByWeightedShare(Map<String, Double> values) {
        double valuePerWeight = values.values().stream().reduce(0.0, Double::sum)
                / members.stream().mapToDouble(Member::weight).sum();
        return members.stream()
                .mapToDouble(member -> values.getOrDefault(member.id(), 0.0) / member.weight() / valuePerWeight)
                .summaryStatistics();
    }

    IntSummaryStatistics getPeerCounts() {
        Map<String, Set<String>> groups = new TreeMap<>();
        for (Placement row : placements.values()) {
            for (String owner : row.getTargetOwners()) {
                groups.computeIfAbsent(owner, id -> new HashSet<>()).addAll(row.getTargetOwners());
            }
        }
        return groups.values().stream().mapToInt(group -> group.size() - 1).summaryStatistics();
    }

    /** Returns the least number of distinct values of {@code domain} among the owners of any arc. */
    long countLeastDistinct(Function<Member, String> domain) {
        Topology topology = getTopology();
        return placements.keySet().stream()
                .mapToLong(id -> getOwners(id).stream()
                        .map(topology::findMember)
                        .map(domain)
                        .distinct()
                        .count())
                .min()
                .orElseThrow();
    }

    /** Adds, removes or reweights random members. {@code step} makes the ids of new members unique. */
    void changeMembers(int step, int zoneCount, Random random) {
        int kind = random.nextInt(3);
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
            Member member = members.get(random.nextInt(members.size()));
            switch (kind) {
                case 0 -> members.add(createMember(10_000 + 4 * step + count, zoneCount, 1));
                case 1 -> updateMember(member.id(), member.weight(), true);
                default -> updateMember(member.id(), 0.5 + random.nextDouble(), false);
            }
        }
    }
}
