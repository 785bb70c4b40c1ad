package io.arcstore.verification.simulation;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;

import io.arcstore.model.Feature;
import io.arcstore.verification.history.FilteredQuery;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SelectiveReader;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.RandomSource;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Random filtered reads, multi-gets and scans of the roots of a {@link DataWorkload}, beside its writes. */
final class SelectionWorkload {
    private static final List<String> PATTERN_SUFFIXES =
            List.of("/**", "/profile", "/orders/*", "/*/*/note", "/orders/3/**", "");
    private static final int CHECKED_COORDINATES_PER_SCAN = 12;

    private final SimulatedCluster cluster;
    private final RandomSource random;
    private final List<String> roots;
    private final DataWorkload data;
    private int activeLoopCount;
    private boolean isStopped;

    SelectionWorkload(SimulatedCluster cluster, DataWorkload data, RandomSource random) {
        this.cluster = cluster;
        this.random = random;
        this.roots = data.getRoots();
        this.data = data;
    }

    void start(List<SimulatedClient> clients) {
        for (int count = random.nextInt(3); count > 0; count--) {
            activeLoopCount++;
            scheduleCall(random.drawElement(clients));
        }
    }

    /** Starts no further call, and waits for those in progress. */
    void stop() {
        isStopped = true;
        cluster.waitUntil("all filtered reads have ended", () -> activeLoopCount == 0);
    }

    private void scheduleCall(SimulatedClient client) {
        client.getProcess().getLoop().post(random.drawLogUniform(MILLISECOND, SECOND), () -> {
            if (isStopped) {
                activeLoopCount--;
            } else {
                sendCall(new SelectiveReader(cluster, client)).addListener(() -> scheduleCall(client));
            }
        });
    }

    private Reply<?> sendCall(SelectiveReader reader) {
        String root = random.drawElement(roots);
        int percentile = random.nextInt(100);
        // A real node refuses a selection before the finalization, in its network layer, which is not simulated.
        if (percentile < 15 || !cluster.getTopology().isEnabled(Feature.SELECTIONS)) {
            return reader.getMany(drawCoordinates(random.nextInt(1, 6)));
        } else if (percentile < 30) {
            return reader.scan(
                    (random.drawChance(0.7) ? "users/*" : root) + random.drawElement(PATTERN_SUFFIXES),
                    drawQuery(root),
                    random.nextInt(1, 4),
                    random.drawBoundaryBiased(2, 100),
                    new TreeSet<>(drawCoordinates(CHECKED_COORDINATES_PER_SCAN)));
        }
        return reader.read(Stream.generate(() -> drawQuery(root))
                .limit(random.nextInt(1, 3))
                .toList());
    }

    private List<String> drawCoordinates(int count) {
        return Stream.generate(() -> data.drawCoordinate(random.drawElement(roots)))
                .limit(count)
                .toList();
    }

    private FilteredQuery drawQuery(String root) {
        SubringQuery subring = SubringQuery.ofDescendants(
                random.drawChance(0.7) ? root + "/orders" : root,
                random.nextInt(1, 4),
                random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(1, 8),
                random.nextBoolean());
        return FilteredQuery.draw(subring, "value", data.getValueCount() + 1, random);
    }
}
