package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MICROSECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.routing.Subring;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.NetworkConditions;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients with few reads each, on a network with jitter, while one of three zones is cut off. Durations are simulated time. */
class ZoneLossTest extends Scenario {
    private static final List<String> ZONE = List.of("n1", "n4", "n7", "n10");
    private static final int CLIENT_COUNT = 20;
    private static final int READS_PER_CLIENT_SECOND = 90;
    private static final int READS_PER_WRITE = 10;
    private static final int WRITTEN_ROOT_COUNT = 1000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<SimulatedClient> clients =
            Stream.generate(cluster::createClient).limit(CLIENT_COUNT).toList();

    private record Window(long p99Nanos, double thirdOwnerFraction) {}

    ZoneLossTest() {
        super(ClusterConfig.of(12, 96));
        IntStream.range(2, WRITTEN_ROOT_COUNT).forEach(userId -> roots.add("users/" + userId));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsStayWithinThePageBudget(boolean isZoneReachedByClients) {
        enableUntilHealed(hasJitter -> cluster.getNetwork()
                .setConditions(
                        hasJitter
                                ? new NetworkConditions(1500 * MICROSECOND, 0, 0, 0.02, 6 * MILLISECOND)
                                : NetworkConditions.HEALTHY));
        measureReads(15);
        List<String> otherHosts = new ArrayList<>(cluster.getNodeIds());
        otherHosts.removeAll(ZONE);
        if (!isZoneReachedByClients) {
            clients.forEach(each -> otherHosts.add(each.getId()));
        }

        partitionHosts(ZONE, otherHosts);
        Window firstWindow = measureReads(10);
        Window secondWindow = measureReads(10);
        healCluster();
        Window returnWindow = measureReads(10);

        assertThat(List.of(firstWindow, secondWindow, returnWindow)).allSatisfy(window -> {
            assertThat(window.p99Nanos()).isLessThan(15 * MILLISECOND);
            assertThat(window.thirdOwnerFraction()).isLessThan(0.1);
        });
    }

    private Window measureReads(int seconds) {
        List<Long> latenciesNanos = new ArrayList<>();
        int readCount = seconds * CLIENT_COUNT * READS_PER_CLIENT_SECOND;
        List<Integer> nodeCounts = new ArrayList<>();
        for (int index = 0; index < readCount; index++) {
            long startNanos = getNanos();
            SimulatedClient sender = clients.get(random.nextInt(CLIENT_COUNT));
            sender.getProcess()
                    .getRouter()
                    .read(
                            "readers/" + random.nextInt(),
                            List.of(Subring.ofDocument("profile")),
                            5 * SECOND,
                            page -> {
                                latenciesNanos.add(getNanos() - startNanos);
                                nodeCounts.add(page.nodes().size());
                            },
                            _ -> latenciesNanos.add(Long.MAX_VALUE));
            if (index % READS_PER_WRITE == 0) {
                sender.put(roots.get(random.nextInt(roots.size())) + "/profile", createValue(index));
            }
            cluster.runFor(SECOND / (CLIENT_COUNT * READS_PER_CLIENT_SECOND));
        }
        cluster.waitUntil("all reads have ended", () -> latenciesNanos.size() == readCount);
        latenciesNanos.sort(null);
        return new Window(
                latenciesNanos.get(readCount * 99 / 100),
                (double) nodeCounts.stream().filter(count -> count > 2).count() / readCount);
    }
}
