package io.arcstore.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse.FenceProgress;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Changes that do not fit into one epoch. Durations are virtual time. */
class LargeClusterTest {
    @Test
    void drainAndResumeOfAThousandNodesTakeUnderFiveSecondsInSmallEpochs() {
        FakeCluster cluster = new FakeCluster(1000, 1, 32_000);
        List<String> drainedIds =
                IntStream.rangeClosed(1, 250).mapToObj(index -> "n" + 4 * index).toList();

        assertThat(awaitFences(
                        cluster,
                        new ControllerRequest.Drain(cluster.getTopology().getEpoch(), drainedIds)))
                .isLessThan(Duration.ofSeconds(5));
        assertThat(cluster.arcs.values())
                .extracting(arc -> arc.descriptor)
                .allMatch(arc -> arc.fence().isClosed()
                        == (arc.id() != Arc.CONTROLLER_ID && !Collections.disjoint(arc.owners(), drainedIds)));

        assertThat(awaitFences(
                        cluster,
                        new ControllerRequest.Resume(cluster.getTopology().getEpoch())))
                .isLessThan(Duration.ofSeconds(5));
        assertThat(cluster.arcs.values())
                .noneMatch(arc -> arc.descriptor.fence().isClosed());
        assertEpochsAreSmall(cluster);
    }

    @Test
    void nodesThatJoinALargeClusterFiveSecondsApartShareOnePlan() {
        FakeCluster cluster = new FakeCluster(240, 1);
        cluster.runForSeconds(5);
        List<String> newNodeIds =
                IntStream.rangeClosed(241, 260).mapToObj(index -> "n" + index).toList();

        newNodeIds.subList(0, 14).forEach(cluster::addNode);
        cluster.runForSeconds(5);
        newNodeIds.subList(14, 20).forEach(cluster::addNode);
        cluster.runForSeconds(15);
        cluster.runUntilBacklogIsZero();

        assertThat(cluster.getMovedBytes())
                .isPositive()
                .isEqualTo(
                        newNodeIds.stream().mapToLong(cluster::getStoredBytes).sum());
    }

    @Test
    void largeDrainSucceedsOnceEveryArcHasReportedAndCanBeResumedAtOnce() {
        FakeCluster cluster = new FakeCluster(6, 1, 32_000);
        List<String> nodeIds =
                IntStream.rangeClosed(1, 6).mapToObj(index -> "n" + index).toList();

        FenceProgress progress = awaitFinalProgress(
                cluster, new ControllerRequest.Drain(cluster.getTopology().getEpoch(), nodeIds));

        assertThat(cluster.history.get((int) progress.epoch() - 1).getPlacements())
                .anyMatch(Placement::isFencePending);
        assertThat(cluster.arcs.values())
                .filteredOn(arc -> arc.descriptor.fence().isClosed())
                .hasSize(32_000);
        awaitFences(cluster, new ControllerRequest.Resume(cluster.getTopology().getEpoch()));
        assertThat(cluster.arcs.values())
                .noneMatch(arc -> arc.descriptor.fence().isClosed());
    }

    @Test
    void theNextLeaderRequestsTheFencesThatADrainHadNotRequestedYet() {
        FakeCluster cluster = new FakeCluster(6, 1, 6000);
        cluster.send(new ControllerRequest.Drain(cluster.getTopology().getEpoch(), List.of("n2")));
        cluster.runUntil(() -> cluster.getTopology().getCluster().isDraining());

        cluster.failOver();
        awaitFences(
                cluster, new ControllerRequest.AwaitFences(cluster.getTopology().getEpoch()));

        assertThat(cluster.arcs.values())
                .filteredOn(arc -> arc.descriptor.fence().isClosed())
                .hasSize(3000);
    }

    @Test
    void growingFrom240To260NodesMovesAtMostEightPercent() {
        int arcCount = 240 * 32;
        FakeCluster cluster = new FakeCluster(240, 1, arcCount);

        IntStream.rangeClosed(241, 260).forEach(index -> cluster.addNode("n" + index));
        cluster.runUntil(() -> !cluster.getTopology().getCluster().isRebalancing());

        assertThat((double) cluster.getMovedBytes() / (3L * arcCount * FakeCluster.ARC_BYTES))
                .isBetween(0.07, 0.08);
        assertEpochsAreSmall(cluster);
    }

    private static Duration awaitFences(FakeCluster cluster, ControllerRequest request) {
        long startNanos = cluster.getNanos();
        awaitFinalProgress(cluster, request);
        return Duration.ofNanos(cluster.getNanos() - startNanos);
    }

    private static FenceProgress awaitFinalProgress(FakeCluster cluster, ControllerRequest request) {
        FenceProgress progress = (FenceProgress) cluster.call(request);
        while (!progress.pendingArcIds().isEmpty()) {
            progress = (FenceProgress) cluster.call(new ControllerRequest.AwaitFences(progress.epoch()));
        }
        return progress;
    }

    private static void assertEpochsAreSmall(FakeCluster cluster) {
        for (Topology topology : cluster.history.subList(1, cluster.history.size())) {
            assertThat(topology.getDeltaSince(topology.getEpoch() - 1).placements())
                    .hasSizeLessThanOrEqualTo(512);
        }
    }
}
