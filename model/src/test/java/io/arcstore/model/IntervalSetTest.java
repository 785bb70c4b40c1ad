package io.arcstore.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IntervalSetTest {
    private static final int POSITION_COUNT = 40;

    @Test
    void agreesWithABitSetAfterRandomChanges() {
        Random random = new Random(1);
        IntervalSet set = new IntervalSet();
        BitSet expected = new BitSet();
        for (int step = 0; step < 10_000; step++) {
            int start = random.nextInt(POSITION_COUNT);
            int end = start + random.nextInt(8);
            BitSet expectedParts = expected.get(0, end);
            expectedParts.clear(0, start);
            assertThat(set.intersect(createInterval(start, end))).isEqualTo(listIntervals(expectedParts));

            if (random.nextBoolean()) {
                set.add(createInterval(start, end));
                expected.set(start, end);
            } else {
                set.remove(createInterval(start, end));
                expected.clear(start, end);
            }
            assertThat(set.toList()).isEqualTo(listIntervals(expected));
        }
    }

    private static List<Interval> listIntervals(BitSet bits) {
        return bits.stream()
                .filter(index -> index == 0 || !bits.get(index - 1))
                .mapToObj(start -> createInterval(start, bits.nextClearBit(start)))
                .toList();
    }

    private static Interval createInterval(int start, int end) {
        return new Interval(Position.fromHash(start), Position.fromHash(end));
    }
}
