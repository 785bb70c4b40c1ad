package io.arcstore.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ClusterState;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.History;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.Split;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.Response;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An override lets the controller continue without epochs that arcs and clients have seen. */
class LostEpochsTest {
    private static final long OVERRIDE_MILLIS = 1_800_000_000_000L;

    private final FakeCluster cluster = new FakeCluster(6, 1);

    @Test
    void topologyGainsTheArcsOfSeveralLostSplits() {
        FakeArc parent = cluster.arcs.get(1L);
        FakeArc child = splitArc(parent, 2, 2000);
        splitArc(child, 3, 3000);
        splitArc(parent, 4, 1000);

        cluster.runForSeconds(10);

        assertThat(cluster.getTopology().getPlacements().stream()
                        .map(row -> row.arc().id()))
                .contains(1000L, 2000L, 3000L);
        assertThat(cluster.history)
                .allMatch(topology -> topology.getArcIndex().findContaining(Position.fromHash(2000)) != null);
    }

    /** The other owners of the first child can open a replica, and so elect a leader, only once it has a row. */
    @Test
    void topologyGainsALeaderlessChildOfALostSplit() {
        FakeArc parent = cluster.arcs.get(1L);
        FakeArc child = splitArc(parent, 2, 2000);
        splitArc(parent, 3, 1000);
        child.isLeaderless = true;

        cluster.runForSeconds(10);

        assertThat(cluster.getTopology().getPlacements().stream()
                        .map(row -> row.arc().id()))
                .contains(1000L, 2000L);
    }

    @Test
    void overrideUsesNoEpochOrArcIdOfALostOverride() {
        Topology lost = recordOverride(OVERRIDE_MILLIS);
        Topology repeated = recordOverride(OVERRIDE_MILLIS + 1000);

        assertThat(repeated.getEpoch()).isGreaterThan(lost.getEpoch() + 1);
        assertThat(getNextArcId(lost)).isGreaterThan(getNextArcId(cluster.getTopology()));
        assertThat(getNextArcId(repeated)).isGreaterThan(getNextArcId(lost));
    }

    @Test
    void delayedRequestOfALostEpochIsRefused() {
        long lostEpoch = cluster.getTopology().getEpoch() + 5;
        cluster.history.add(recordOverride(0));

        assertThat(cluster.call(new ControllerRequest.Drain(lostEpoch, List.of("n2"))))
                .isInstanceOfSatisfying(
                        Response.ErrorResponse.class,
                        error -> assertThat(error.code()).isEqualTo(ErrorCode.CONDITION_FAILED));
    }

    /** Returns the child, whose id is {@code boundaryHash}. */
    private FakeArc splitArc(FakeArc parent, long epoch, long boundaryHash) {
        FakeArc child = parent.split(
                        new Split.RangeSplit(epoch, boundaryHash, List.of(Position.fromHash(boundaryHash))))
                .getFirst();
        cluster.arcs.put(boundaryHash, child);
        return child;
    }

    private Topology recordOverride(long timeMillis) {
        Topology base = cluster.getTopology();
        ClusterState state =
                base.getCluster().withRecovery(new History.Recovery(base.getEpoch() + 1, 1, 1, timeMillis, true));
        return base.apply(
                new TopologyDelta(base.getClusterId(), base.getEpoch(), state.updatedEpoch(), state, List.of()));
    }

    private static long getNextArcId(Topology topology) {
        Placement row = ManualPlacementOperations.draftSplit(
                        topology,
                        1,
                        (epoch, firstArcId) -> new Split.RangeSplit(epoch, firstArcId, List.of(Position.fromHash(1))))
                .placements()
                .getFirst();
        return row.split().firstArcId();
    }
}
