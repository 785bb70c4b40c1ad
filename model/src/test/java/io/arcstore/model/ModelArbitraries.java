package io.arcstore.model;

import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Provide;

/** The generators that the property tests inherit. They favour values that are equal, adjacent or prefixes of each other. */
abstract class ModelArbitraries {
    static final Position COLLECTION = encodePath("sellers/7/orders");

    static Position encodePath(String path) {
        return PositionCodec.encode(Coordinate.parse(path), RootDepths.DEFAULT);
    }

    @Provide
    Arbitrary<String> segments() {
        Arbitrary<String> text = Arbitraries.of("a", "A", "7", " ", "-", "~", "é", "e\u0301", "\u0663", "\uFFFD", "😀")
                .list()
                .ofMinSize(1)
                .ofMaxSize(3)
                .map(parts -> String.join("", parts));
        return Arbitraries.oneOf(
                Arbitraries.of("0", "00", "7", "07", "70", "a", "aa"),
                Arbitraries.strings().withChars("019").ofMinLength(1).ofMaxLength(4),
                Arbitraries.strings().withChars("09").ofMinLength(19).ofMaxLength(22),
                text);
    }

    @Provide
    Arbitrary<Coordinate> coordinates() {
        return segments().list().ofMinSize(1).ofMaxSize(4).map(Coordinate::new);
    }

    /** Generates children and grandchildren of {@link #COLLECTION}. */
    @Provide
    Arbitrary<Position> documents() {
        return Combinators.combine(Arbitraries.of("1", "2", "3", "10", "a", "ab"), Arbitraries.of("", "/1", "/items"))
                .as((child, suffix) -> encodePath("sellers/7/orders/" + child + suffix));
    }

    /** Generates intervals inside {@link #COLLECTION}, empty ones included. */
    @Provide
    Arbitrary<Interval> intervals() {
        Arbitrary<Position> boundaries = Arbitraries.oneOf(
                documents(),
                documents().map(Position::getSuccessor),
                documents().map(Position::getSubtreeEnd));
        return Arbitraries.oneOf(
                Combinators.combine(boundaries, boundaries).as(Interval::new),
                documents().map(Interval::ofSubtree),
                documents().map(Interval::ofDocument),
                Arbitraries.just(Interval.ofDescendants(COLLECTION)));
    }
}
