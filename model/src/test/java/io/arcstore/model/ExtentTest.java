package io.arcstore.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

class ExtentTest extends ModelArbitraries {
    /** Generates arcs that cover all positions, with the tail of the collection in stripes. */
    @Provide
    Arbitrary<List<Arc>> partitions() {
        return Combinators.combine(documents(), Arbitraries.integers().between(2, Stripe.MAX_COUNT))
                .as(ExtentTest::createPartition);
    }

    @Property
    void childAndItsSubtreeShareAStripe(
            @ForAll("coordinates") Coordinate descendant,
            @ForAll @IntRange(min = 2, max = Stripe.MAX_COUNT) int count) {
        Stripe stripe = createStripe(0, count);

        assertThat(stripe.findIndex(encodePath("sellers/7/orders/" + descendant)))
                .isBetween(0, count - 1)
                .isEqualTo(stripe.findIndex(encodePath("sellers/7/orders/" + descendant.getPrefix(1))));
        assertThat(stripe.findIndex(COLLECTION)).isEqualTo(-1);
    }

    @Property
    void increasingIdsSpreadEvenlyOverStripes(@ForAll @IntRange(min = 2, max = Stripe.MAX_COUNT) int count) {
        int[] childCounts = new int[count];

        for (int child = 0; child < 1000 * count; child++) {
            childCounts[createStripe(0, count).findIndex(encodePath("sellers/7/orders/" + child))]++;
        }

        assertThat(Arrays.stream(childCounts))
                .allSatisfy(childCount -> assertThat(childCount).isBetween(850, 1150));
    }

    @Property
    void everyDocumentHasOneArcWhichTheIndexFinds(
            @ForAll("partitions") List<Arc> arcs, @ForAll("documents") Position position) {
        assertThat(arcs)
                .filteredOn(arc -> arc.extent().contains(position))
                .containsExactly(new ArcIndex(arcs).findContaining(position));
    }

    @Property
    void extentsOfAPartitionOverlapOnlyThemselves(@ForAll("partitions") List<Arc> arcs) {
        for (Arc arc : arcs) {
            assertThat(arcs)
                    .filteredOn(other -> other.extent().overlaps(arc.extent()))
                    .containsExactly(arc);
        }
    }

    @Property(tries = 5000)
    void scanReachesTheArcOfEachOfItsDocuments(
            @ForAll("partitions") List<Arc> arcs,
            @ForAll("intervals") Interval interval,
            @ForAll("documents") Position position) {
        ArcIndex index = new ArcIndex(arcs);
        List<Arc> found = index.findOverlapping(interval);

        assertThat(found)
                .isEqualTo(arcs.stream()
                        .filter(arc -> arc.extent().overlaps(interval))
                        .toList());
        if (interval.contains(position)) {
            Arc owner = index.findContaining(position);
            assertThat(found).contains(owner);
            assertThat(arcs).filteredOn(arc -> arc.extent().encloses(interval)).isSubsetOf(owner);
        }
    }

    @Property
    void readOfOneDocumentNeedsOneArc(@ForAll("partitions") List<Arc> arcs, @ForAll("documents") Position position) {
        Interval interval = Interval.ofDocument(position);

        assertThat(new ArcIndex(arcs).findOverlapping(interval))
                .singleElement()
                .matches(arc -> arc.extent().encloses(interval));
    }

    private static List<Arc> createPartition(Position boundary, int stripeCount) {
        Interval tail = new Interval(boundary, COLLECTION.getSubtreeEnd());
        List<Extent> extents = new ArrayList<>();
        extents.add(new Extent(new Interval(Position.MIN, tail.start()), null));
        for (int index = 0; index < stripeCount; index++) {
            extents.add(new Extent(tail, createStripe(index, stripeCount)));
        }
        extents.add(new Extent(new Interval(tail.end(), Position.MAX), null));
        return IntStream.range(0, extents.size())
                .mapToObj(index -> Arc.createInitial(index + 1L, extents.get(index), List.of("n1")))
                .toList();
    }

    private static Stripe createStripe(int index, int count) {
        return new Stripe(index, count, COLLECTION.bytes().length);
    }
}
