package io.arcstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Member;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.Topology;
import io.arcstore.model.planner.InitialPlacement;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopAffinityTest {
    private static final int CALLS_PER_LOOP = 10_000;

    @ParameterizedTest
    @CsvSource({"3, 4", "3, 6", "12, 4"})
    void eachLeaderUsesFewLoopsAndTheLoopsAreEvenlyLoaded(int nodeCount, int loopCount) {
        Topology topology = createTopology(nodeCount);
        LoopAffinity affinity = new LoopAffinity(loopCount, loop -> 0);
        affinity.offerTopology(topology);
        Map<String, Set<Integer>> loopsByLeader = new HashMap<>();
        Map<Integer, Integer> callCounts = new HashMap<>();
        for (int index = 0; index < CALLS_PER_LOOP * loopCount; index++) {
            String coordinate = "users/" + index;
            Arc arc = topology.getArcIndex()
                    .findContaining(PositionCodec.encode(Coordinate.parse(coordinate), RootDepths.DEFAULT));
            int loop = affinity.selectLoop(coordinate);
            loopsByLeader
                    .computeIfAbsent(topology.getPlacement(arc.id()).preferredLeader(), leader -> new HashSet<>())
                    .add(loop);
            callCounts.merge(loop, 1, Integer::sum);
        }

        assertThat(loopsByLeader.values()).allMatch(loops -> loops.size() <= 2);
        assertThat(callCounts.values()).allMatch(count -> count < CALLS_PER_LOOP * 5 / 4);
        assertThat(affinity.selectLoop("invalid//coordinate")).isBetween(0, loopCount - 1);
    }

    @Test
    void callsLeaveADelayedLoopUnlessAllLoopsAreDelayed() {
        long[] delayNanos = new long[3];
        LoopAffinity affinity = new LoopAffinity(3, loop -> delayNanos[loop]);
        affinity.offerTopology(createTopology(3));
        int assignedLoop = affinity.selectLoop("users/1");

        delayNanos[assignedLoop] = TimeUnit.MILLISECONDS.toNanos(10);
        assertThat(IntStream.range(0, 200).map(index -> affinity.selectLoop("users/1")))
                .contains(0, 1, 2);

        Arrays.fill(delayNanos, TimeUnit.MILLISECONDS.toNanos(10));
        assertThat(IntStream.range(0, 200).map(index -> affinity.selectLoop("users/1")))
                .containsOnly(assignedLoop);
    }

    private static Topology createTopology(int nodeCount) {
        List<Member> members = IntStream.rangeClosed(1, nodeCount)
                .mapToObj(number -> new Member("n" + number, "localhost:" + number, "zone", "m" + number, 1, false))
                .toList();
        return Topology.create(InitialPlacement.create("cluster", ClusterSettings.DEFAULT, members));
    }
}
