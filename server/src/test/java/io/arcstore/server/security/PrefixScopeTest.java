package io.arcstore.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.ArcIndex;
import io.arcstore.model.Coordinate;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.RootDepths;
import io.arcstore.model.Stripe;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PrefixScopeTest {
    private static final int SEED_COUNT = 100;
    private static final int SPLIT_COUNT = 40;
    private static final int STRIPE_COUNT = 2;
    private static final List<String> PATHS =
            Stream.of("t/a", "t/b", "u/a").flatMap(root -> listSubtree(root, 3)).toList();

    @ParameterizedTest
    @ValueSource(strings = {"t", "u", "t/a", "t/a/2", "t/a/2/3", "t/a/3/3/3", "t/a/1 t/a/3/2 u"})
    void redactedArcsRouteLikeTheTrueOnesAndNameNoOtherCoordinate(String prefixList) {
        List<String> prefixes = List.of(prefixList.split(" "));
        PrefixScope scope =
                new PrefixScope(prefixes.stream().map(Coordinate::parse).toList(), RootDepths.DEFAULT);
        List<Position> known = PATHS.stream()
                .filter(path ->
                        prefixes.stream().anyMatch(prefix -> path.startsWith(prefix) || prefix.startsWith(path)))
                .map(PrefixScopeTest::encodePath)
                .toList();
        Set<String> knownSuffixes = Stream.of(
                        known,
                        List.of(Position.MIN),
                        prefixes.stream().map(PrefixScopeTest::encodePath).toList())
                .flatMap(List::stream)
                .flatMap(position -> Stream.of(position, position.getSuccessor(), position.getSubtreeEnd()))
                .map(PrefixScopeTest::formatWithoutHash)
                .collect(Collectors.toSet());
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Random random = new Random(seed);
            Arc whole = Arc.createInitial(1, new Extent(Interval.ALL, null), List.of("n1"));
            ArcIndex expected = new ArcIndex(List.of(whole));
            ArcIndex redacted = new ArcIndex(List.of(scope.redactArc(whole)));
            for (int epoch = 2; epoch < 2 + SPLIT_COUNT; epoch++) {
                List<Arc> partitions = splitAnyArc(expected, random, epoch);
                List<Arc> redactedPartitions =
                        partitions.stream().map(scope::redactArc).toList();
                expected = expected.withArcs(partitions);
                redacted = redacted.withArcs(redactedPartitions);

                assertThat(redactedPartitions.stream()
                                .filter(arc -> !arc.isHidden())
                                .map(arc -> arc.extent().interval())
                                .flatMap(interval -> Stream.of(interval.start(), interval.end()))
                                .map(PrefixScopeTest::formatWithoutHash))
                        .allMatch(knownSuffixes::contains);
                assertThat(listRoutes(redacted, known, scope))
                        .as("seed %d, epoch %d", seed, epoch)
                        .isEqualTo(listRoutes(expected, known, scope));
            }
        }
    }

    @Test
    void ownSegmentsUnderTheHashOfAnotherRootAreOutsideTheScope() {
        PrefixScope scope = new PrefixScope(List.of(Coordinate.parse("t/a")), RootDepths.DEFAULT);
        byte[] bytes = encodePath("t/a/1").bytes();
        assertThat(scope.encloses(Interval.ofSubtree(new Position(bytes)))).isTrue();
        System.arraycopy(encodePath("t/b").bytes(), 0, bytes, 0, Position.HASH_BYTES);
        assertThat(scope.encloses(Interval.ofSubtree(new Position(bytes)))).isFalse();
    }

    /** Lists the arc of each position and, for a permitted subtree, its arcs and whether one encloses it. */
    private static List<Object> listRoutes(ArcIndex index, List<Position> positions, PrefixScope scope) {
        List<Object> routes = new ArrayList<>();
        for (Position position : positions) {
            Arc arc = Objects.requireNonNull(index.findContaining(position));
            Interval subtree = Interval.ofSubtree(position);
            routes.add(arc.id());
            if (scope.encloses(subtree)) {
                routes.add(arc.extent().encloses(subtree));
                routes.add(index.findOverlapping(subtree).stream()
                        .map(Arc::id)
                        .sorted()
                        .toList());
            }
        }
        return routes;
    }

    /** Cuts an arc at a random document, or stripes the siblings after it. */
    private static List<Arc> splitAnyArc(ArcIndex index, Random random, long epoch) {
        Position position =
                PositionCodec.truncate(encodePath(PATHS.get(random.nextInt(PATHS.size()))), random.nextInt(3, 6));
        Arc arc = Objects.requireNonNull(index.findContaining(position));
        Interval whole = arc.extent().interval();
        int parentDepth = PositionCodec.countSegments(position) - 1;
        List<Extent> extents = new ArrayList<>();
        if (arc.extent().stripe() == null && parentDepth >= RootDepths.DEFAULT_DEPTH && random.nextBoolean()) {
            Position collection = PositionCodec.truncate(position, parentDepth);
            Interval tail = whole.intersect(new Interval(position.getSubtreeEnd(), collection.getSubtreeEnd()));
            extents.add(new Extent(new Interval(whole.start(), Position.min(tail.start(), whole.end())), null));
            for (int stripeIndex = 0; stripeIndex < STRIPE_COUNT; stripeIndex++) {
                extents.add(new Extent(tail, new Stripe(stripeIndex, STRIPE_COUNT, collection.bytes().length)));
            }
            extents.add(new Extent(new Interval(tail.end(), whole.end()), null));
        } else {
            extents.add(new Extent(
                    new Interval(whole.start(), position), arc.extent().stripe()));
            extents.add(
                    new Extent(new Interval(position, whole.end()), arc.extent().stripe()));
        }
        List<Arc> partitions = new ArrayList<>();
        for (Extent extent : extents) {
            if (!extent.interval().isEmpty()) {
                partitions.add(arc.createChildArc(
                        partitions.isEmpty() ? arc.id() : 10 * epoch + partitions.size(), extent, epoch, epoch));
            }
        }
        return partitions;
    }

    private static Stream<String> listSubtree(String path, int depth) {
        return depth == 0
                ? Stream.of(path)
                : Stream.concat(
                        Stream.of(path),
                        Stream.of(1, 2, 3).flatMap(child -> listSubtree(path + "/" + child, depth - 1)));
    }

    private static Position encodePath(String path) {
        return PositionCodec.encode(Coordinate.parse(path), RootDepths.DEFAULT);
    }

    private static String formatWithoutHash(Position position) {
        return position.toString().substring(2 * Position.HASH_BYTES);
    }
}
