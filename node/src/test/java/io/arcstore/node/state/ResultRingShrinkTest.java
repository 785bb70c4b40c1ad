package io.arcstore.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ResultRingShrinkTest {
    @Test
    void resultsThatRemainAreFoundAfterTheRingShrinks() {
        ResultRing ring = new ResultRing(ResultRing.Kind.REQUEST_IDS, 0);
        for (int index = 1; index <= 5000; index++) {
            ring.appendResult(7, index, index, 0, 10L * index);
        }

        for (int maxCount : new int[] {1023, 256, 33, 1}) {
            ring.evictResults(0, maxCount, 5001);

            assertThat(ring.findNumber(7, 5000 - maxCount)).isEqualTo(ResultRing.NO_RESULT);
            for (int index = 5001 - maxCount; index <= 5000; index++) {
                assertThat(ring.getResult(ring.findNumber(7, index))).isEqualTo(10L * index);
            }
        }
    }
}
