package io.arcstore.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.Scan;
import io.arcstore.routing.QueryCache.QueryState;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueryCacheTest {
    private final QueryCache cache = new QueryCache();
    private final List<Scan> oldestScans = createScans(0, 1);
    private final QueryState oldestState = cache.getState(oldestScans);

    @Test
    void narrowQueriesStayCached() {
        IntStream.range(1, 256).forEach(index -> cache.getState(createScans(index, 1)));

        assertThat(cache.getState(oldestScans)).isSameAs(oldestState);
    }

    @Test
    void wideQueriesAreEvictedByTheirBytes() {
        IntStream.range(1, 10).forEach(index -> cache.getState(createScans(index, 200)));

        assertThat(cache.getState(oldestScans)).isNotSameAs(oldestState);
    }

    @Test
    void emptyIntervalsCountOnlyWhileTheirQueryIsCached() {
        cache.setEmptyIntervals(oldestState, createIntervals(2000));
        QueryState newState = cache.getState(oldestScans);
        cache.setEmptyIntervals(oldestState, createIntervals(4000));

        assertThat(cache.getState(oldestScans)).isSameAs(newState).isNotSameAs(oldestState);
    }

    private static Set<PartitionInterval> createIntervals(int count) {
        return createScans(0, count).stream()
                .map(scan -> PartitionInterval.of(RouterFixture.ARC, scan))
                .collect(Collectors.toSet());
    }

    private static List<Scan> createScans(int userId, int count) {
        String prefix = "users/" + userId + "/" + "x".repeat(1000) + "/";
        return IntStream.range(0, count)
                .mapToObj(index -> Scan.ofDocument(RouterFixture.encodePosition(prefix + index)))
                .toList();
    }
}
