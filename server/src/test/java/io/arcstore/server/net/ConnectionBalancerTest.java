package io.arcstore.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ConnectionBalancerTest {
    @Test
    void connectionsOfARetiredLoopGoToTheLeastLoadedOnes() {
        assertThat(ConnectionBalancer.assignLoops(new int[] {0, -1, -1, 1}, new double[] {10, 4, 4, 2}, 2))
                .containsExactly(0, 1, 1, 1);
    }

    @Test
    void oneHeavyConnectionStaysAndTheOthersLeaveItsLoop() {
        assertThat(ConnectionBalancer.assignLoops(new int[] {0, 0, 0}, new double[] {100, 1, 1}, 3))
                .containsExactly(0, 1, 2);
    }

    @Test
    void addedLoopsGetTheirShareInAFewRoundsAndThenNothingMoves() {
        double[] loads = new SplittableRandom(1).doubles(300, 1, 10).toArray();
        int[] loopIndexes = new int[loads.length];
        for (int round = 0; round < 5; round++) {
            loopIndexes = ConnectionBalancer.assignLoops(loopIndexes, loads, 4);
        }

        double[] loopLoads = new double[4];
        for (int index = 0; index < loads.length; index++) {
            loopLoads[loopIndexes[index]] += loads[index];
        }
        assertThat(Arrays.stream(loopLoads).max().orElseThrow())
                .isLessThan(1.2 * Arrays.stream(loads).sum() / 4);
        assertThat(ConnectionBalancer.assignLoops(loopIndexes, loads, 4)).isEqualTo(loopIndexes);
    }
}
