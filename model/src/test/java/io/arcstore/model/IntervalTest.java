package io.arcstore.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class IntervalTest extends ModelArbitraries {
    @Property
    void intervalIncludesItsStartAndExcludesItsEnd(@ForAll("intervals") Interval interval) {
        assertThat(interval.contains(interval.start())).isEqualTo(!interval.isEmpty());
        assertThat(interval.contains(interval.end())).isFalse();
    }

    @Property
    void intersectionHoldsExactlyTheCommonPositions(
            @ForAll("intervals") Interval first,
            @ForAll("intervals") Interval second,
            @ForAll("documents") Position position) {
        assertThat(first.intersect(second).contains(position))
                .isEqualTo(first.contains(position) && second.contains(position));
    }

    @Property
    void overlapAndEnclosureAgreeWithMembership(
            @ForAll("intervals") Interval first, @ForAll("intervals") Interval second) {
        Assume.that(!second.isEmpty());
        // Membership changes only at these positions.
        List<Position> boundaries = List.of(first.start(), first.end(), second.start());

        assertThat(first.overlaps(second))
                .isEqualTo(second.overlaps(first))
                .isEqualTo(boundaries.stream().filter(second::contains).anyMatch(first::contains));
        assertThat(first.encloses(second))
                .isEqualTo(boundaries.stream().filter(second::contains).allMatch(first::contains));
    }
}
