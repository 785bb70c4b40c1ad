package io.arcstore.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
    private static final Arc ARC = Arc.createInitial(1, new Extent(Interval.ALL, null), List.of("n1"));

    @ParameterizedTest
    @CsvSource({"6, false", "7, false", "8, true"})
    void fencePrecedesOnlyASplitOfALaterEpoch(long splitEpoch, boolean isFenceNext) {
        Split split = new Split.RangeSplit(splitEpoch, 2, List.of(Position.fromHash(1)));
        Placement placement = new Placement(8, ARC, "n1", new Fence(7, /* isClosed= */ true), null, split);

        assertThat(placement.isFenceNext(ARC)).isEqualTo(isFenceNext);
        assertThat(placement.isFenceNext(ARC.createChildArc(ARC.id(), ARC.extent(), 5, splitEpoch)))
                .as("after the split")
                .isTrue();
    }
}
