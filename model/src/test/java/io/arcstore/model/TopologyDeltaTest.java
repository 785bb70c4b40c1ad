package io.arcstore.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TopologyDeltaTest {
    private static final int EPOCH_COUNT = 20;

    /** A topology, and its expected contents, which are maintained without deltas. */
    private record Epoch(Topology topology, ClusterState cluster, List<Placement> placements) {}

    @Property(tries = 100)
    void lostRepeatedAndReorderedDeltasYieldOnlyTopologiesOfTheHistory(@ForAll long seed) {
        Random random = new Random(seed);
        List<Epoch> history = createHistory(random);
        Topology follower = history.get(0).topology();

        for (int step = 0; step < 30; step++) {
            int epoch = 1 + random.nextInt(EPOCH_COUNT);
            int baseEpoch = random.nextInt(epoch + 1);
            TopologyDelta delta = history.get(epoch - 1).topology().getDeltaSince(baseEpoch);
            boolean isApplicable = baseEpoch <= follower.getEpoch() && follower.getEpoch() < epoch;

            assertThat(follower.canApply(delta)).isEqualTo(isApplicable);
            if (isApplicable) {
                follower = follower.apply(delta);
                assertThat(follower.getEpoch()).isEqualTo(epoch);
                assertContents(follower, history.get(epoch - 1));
            }
        }
    }

    @Property(tries = 50)
    void laterEpochsLeaveEarlierTopologiesUnchanged(@ForAll long seed) {
        for (Epoch epoch : createHistory(new Random(seed))) {
            assertContents(epoch.topology(), epoch);
            assertContents(Topology.create(epoch.topology().getDeltaSince(0)), epoch);
        }
    }

    @Test
    void deltaHoldsOnlyWhatChanged() {
        Topology latest = createHistory(new Random(1)).get(EPOCH_COUNT - 1).topology();

        assertThat(latest.getDeltaSince(EPOCH_COUNT - 1).placements()).hasSizeLessThanOrEqualTo(2);
        assertThat(latest.getDeltaSince(EPOCH_COUNT))
                .isEqualTo(new TopologyDelta("cluster", EPOCH_COUNT, EPOCH_COUNT, null, List.of()));
    }

    @Test
    void foreignAndPartialDeltasAreRefused() {
        Topology topology = createHistory(new Random(1)).get(1).topology();

        assertThatIllegalArgumentException()
                .isThrownBy(() -> topology.apply(new TopologyDelta("other", 2, 3, null, List.of())))
                .withMessageContaining("cluster other");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Topology.create(topology.getDeltaSince(1)))
                .withMessageContaining("baseEpoch is 1");
    }

    @Test
    void topologyOfAnotherClusterIsNeitherNewerNorAFork() {
        List<Epoch> history = createHistory(new Random(1));
        Topology topology = history.get(1).topology();
        Epoch later = history.get(2);
        ClusterState recovered = later.cluster().withRecovery(new History.Recovery(2, 7, 1, 0, false));

        for (String clusterId : List.of("cluster", "other")) {
            Topology successor =
                    Topology.create(new TopologyDelta(clusterId, 0, 3, later.cluster(), later.placements()));
            TopologyDelta fork = new TopologyDelta(clusterId, 0, 3, recovered, later.placements());

            assertThat(successor.isNewerThan(topology)).isEqualTo(clusterId.equals("cluster"));
            assertThat(topology.divergesFrom(fork)).isEqualTo(clusterId.equals("cluster"));
        }
    }

    private static void assertContents(Topology actual, Epoch expected) {
        assertThat(actual.getCluster()).isEqualTo(expected.cluster());
        assertThat(actual.getPlacements()).containsExactlyInAnyOrderElementsOf(expected.placements());
        for (Member member : expected.cluster().members()) {
            assertThat(actual.findMember(member.id())).isEqualTo(member);
        }
        for (Placement placement : expected.placements()) {
            Arc arc = placement.arc();
            assertThat(actual.getPlacement(arc.id())).isEqualTo(placement);
            assertThat(actual.getArcIndex().findOverlapping(arc.extent().interval()))
                    .containsExactly(arc);
        }
    }

    private static List<Epoch> createHistory(Random random) {
        ClusterState cluster = createCluster(1);
        List<Placement> placements =
                List.of(createPlacement(1, Arc.createInitial(1, new Extent(Interval.ALL, null), List.of("n1"))));
        Topology topology = Topology.create(new TopologyDelta("cluster", 0, 1, cluster, placements));
        List<Epoch> history = new ArrayList<>(List.of(new Epoch(topology, cluster, placements)));
        for (long epoch = 2; epoch <= EPOCH_COUNT; epoch++) {
            List<Placement> previous = placements;
            placements = moveOrSplitArc(previous, epoch, random);
            List<Placement> changed = placements.stream()
                    .filter(placement -> !previous.contains(placement))
                    .toList();
            boolean isClusterChanged = random.nextInt(3) == 0;
            cluster = isClusterChanged ? createCluster(epoch) : cluster;
            topology = topology.apply(
                    new TopologyDelta("cluster", epoch - 1, epoch, isClusterChanged ? cluster : null, changed));
            history.add(new Epoch(topology, cluster, placements));
        }
        return history;
    }

    private static List<Placement> moveOrSplitArc(List<Placement> previous, long epoch, Random random) {
        List<Placement> placements = new ArrayList<>(previous);
        Arc arc = placements.remove(random.nextInt(placements.size())).arc();
        if (random.nextBoolean()) {
            placements.add(createPlacement(epoch, arc.withOwners(List.of("n" + epoch), epoch)));
            return placements;
        }
        Position start = arc.extent().interval().start();
        Position end = arc.extent().interval().end();
        Position middle = Position.fromHash(start.getRootHash() + ((end.getRootHash() - start.getRootHash()) >>> 1));
        Extent lower = new Extent(new Interval(start, middle), null);
        Extent upper = new Extent(new Interval(middle, end), null);
        placements.add(createPlacement(epoch, arc.createChildArc(arc.id(), lower, epoch, epoch)));
        placements.add(createPlacement(epoch, arc.createChildArc(epoch, upper, epoch, epoch)));
        return placements;
    }

    private static Placement createPlacement(long epoch, Arc arc) {
        return new Placement(epoch, arc, arc.owners().get(0), Fence.NONE, null, null);
    }

    private static ClusterState createCluster(long epoch) {
        Member member = new Member("n" + epoch, "127.0.0.1:1", "zone", "machine", 1, false);
        return new ClusterState(epoch, ClusterSettings.DEFAULT, List.of(member), List.of(), List.of());
    }
}
