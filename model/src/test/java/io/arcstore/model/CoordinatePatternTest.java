package io.arcstore.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoordinatePatternTest {
    private static final List<String> SEGMENTS = List.of("0", "00", "7", "07", "007", "8", "a", "ab", "b");

    @Test
    void skipsPassNoMatchAndEndAtNoDocument() {
        Random random = new Random(1);
        NavigableSet<Position> positions = new TreeSet<>();
        while (positions.size() < 3000) {
            positions.add(PositionCodec.encode(Coordinate.parse(drawPath(random, false)), RootDepths.DEFAULT));
        }
        int matchCount = 0;
        for (int round = 0; round < 300; round++) {
            String text = drawPath(random, true) + (random.nextBoolean() ? "/**" : "");
            CoordinatePattern pattern = CoordinatePattern.parse(text);
            String regex = text.replace("/**", "(/.+)?").replace("*", "[^/]+");
            List<Position> matches = new ArrayList<>();
            for (Position position = positions.first(); position != null; ) {
                Position boundary = pattern.findSkipBoundary(position);
                if (boundary == null) {
                    matches.add(position);
                } else {
                    assertThat(position.isBefore(boundary) && !positions.contains(boundary))
                            .as("%s at %s", text, position)
                            .isTrue();
                }
                position = positions.higher(boundary == null ? position : boundary);
            }
            assertThat(matches)
                    .as(text)
                    .isEqualTo(positions.stream()
                            .filter(position ->
                                    PositionCodec.decodePath(position).matches(regex))
                            .toList());
            matchCount += matches.size();
        }
        assertThat(matchCount).isGreaterThan(10_000);
    }

    @Test
    void boundaryShowsNoSegmentThatDoesNotMatch() {
        Position foreign = PositionCodec.encode(Coordinate.parse("sellers/secret/orders/1"), RootDepths.DEFAULT);
        for (String pattern : List.of("admins/**", "users/*/profile")) {
            assertThat(CoordinatePattern.parse(pattern)
                            .findSkipBoundary(foreign)
                            .bytes())
                    .asString()
                    .doesNotContain("sellers", "secret");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "users/", "users//profile", "**/profile", "users/../x"})
    void invalidPatternIsRefusedByName(String text) {
        assertThatThrownBy(() -> CoordinatePattern.parse(text))
                .isInstanceOf(ArcstoreException.class)
                .hasMessageStartingWith("pattern ");
    }

    private static String drawPath(Random random, boolean hasWildcards) {
        return Stream.generate(() ->
                        hasWildcards && random.nextBoolean() ? "*" : SEGMENTS.get(random.nextInt(SEGMENTS.size())))
                .limit(random.nextInt(1, 5))
                .collect(Collectors.joining("/"));
    }
}
