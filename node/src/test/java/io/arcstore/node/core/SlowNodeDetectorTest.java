package io.arcstore.node.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fully connected detectors whose clocks differ by hours. Delays are in milliseconds. */
class SlowNodeDetectorTest {
    private static final long CLOCK_OFFSET_MICROS = 3_600_000_000L;

    private final List<SlowNodeDetector> detectors = new ArrayList<>();
    private final List<List<LinkDelay>> links = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {3, 12})
    void nodeWhoseFramesAreDelayedIsTheOnlySlowOne(int nodeCount) {
        createNodes(nodeCount);

        runRounds(9, (sender, _) -> sender == 1 ? 20 : 1, _ -> 1);
        assertThat(getSlowNodes()).containsExactly(1);

        runRounds(41, (_, _) -> 1, _ -> 1);
        assertThat(getSlowNodes()).isEmpty();
    }

    @Test
    void severalNodesAreSlowInDifferentWays() {
        createNodes(9);

        runRounds(9, (sender, receiver) -> sender == 0 || receiver == 4 ? 30 : 1, node -> node == 8 ? 40 : 1);

        assertThat(getSlowNodes()).containsExactly(0, 4, 8);
    }

    @Test
    void singleLongStallIsIgnored() {
        createNodes(3);

        runRounds(1, (_, receiver) -> receiver == 0 ? 900 : 1, node -> node == 0 ? 900 : 1);

        assertThat(runRounds(20, (_, _) -> 1, _ -> 1)).isFalse();
    }

    @Test
    void oneSlowLinkMakesNeitherEndSlow() {
        createNodes(3);

        assertThat(runRounds(30, (sender, receiver) -> sender + receiver == 1 ? 50 : 1, _ -> 1))
                .isFalse();
    }

    @Test
    void clusterThatBecomesUniformlySlowHasNoSlowNode() {
        createNodes(3);
        runRounds(30, (_, _) -> 1, _ -> 1);

        assertThat(runRounds(30, (sender, _) -> 30 + 20 * sender, node -> 40 + 50 * node))
                .isFalse();
    }

    @Test
    void burstsOfOneSecondAmongNoisyPeersAreIgnored() {
        createNodes(12);
        runRounds(30, (_, _) -> 5, _ -> 12);

        for (int node : List.of(0, 1, 2)) {
            assertThat(runRounds(10, (sender, _) -> sender == node ? 30 : 5, other -> other == node ? 45 : 12))
                    .isFalse();
            assertThat(runRounds(25, (_, _) -> 5, _ -> 12)).isFalse();
        }
    }

    @Test
    void lastingDelayAmongNoisyPeersIsDetectedWithinFourSeconds() {
        createNodes(12);
        runRounds(30, (_, _) -> 5, _ -> 12);

        runRounds(40, (sender, _) -> sender == 1 ? 25 : 5, _ -> 12);

        assertThat(getSlowNodes()).containsExactly(1);
    }

    private void createNodes(int nodeCount) {
        for (int node = 0; node < nodeCount; node++) {
            detectors.add(new SlowNodeDetector());
            links.add(Stream.generate(LinkDelay::new).limit(nodeCount).toList());
        }
    }

    /** Returns whether any node was slow after any round. */
    private boolean runRounds(int roundCount, IntBinaryOperator delayOfLink, IntUnaryOperator delayOfDisk) {
        boolean wasAnyNodeSlow = false;
        for (int round = 0; round < roundCount; round++) {
            for (int node = 0; node < detectors.size(); node++) {
                runRound(node, delayOfLink, 1000L * delayOfDisk.applyAsInt(node));
            }
            wasAnyNodeSlow |= !getSlowNodes().isEmpty();
        }
        return wasAnyNodeSlow;
    }

    private void runRound(int node, IntBinaryOperator delayOfLink, long diskMicros) {
        List<LinkDelay> ownLinks = links.get(node);
        SlowNodeDetector detector = detectors.get(node);
        detector.completeRound(
                ownLinks.stream().filter(link -> link.findReport() != null).toList(), diskMicros);
        for (int peer = 0; peer < detectors.size(); peer++) {
            if (peer != node) {
                LinkDelay reverse = links.get(peer).get(node);
                reverse.recordFrame((peer - node) * CLOCK_OFFSET_MICROS + 1000L * delayOfLink.applyAsInt(node, peer));
                reverse.recordReport(detector.createReport(ownLinks.get(peer)));
            }
        }
    }

    private List<Integer> getSlowNodes() {
        return IntStream.range(0, detectors.size())
                .filter(node -> detectors.get(node).isSlow())
                .boxed()
                .toList();
    }
}
