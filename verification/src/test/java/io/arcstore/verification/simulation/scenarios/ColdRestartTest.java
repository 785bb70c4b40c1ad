package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.routing.Subring;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.EventLoop;
import io.arcstore.verification.simulation.environment.NetworkConditions;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A killed node restarts with an event loop that stalls as that of a new JVM does: nearly always at first, and less from second to
 * second. It holds a replica of every arc, as a zone does. Durations are simulated time.
 */
class ColdRestartTest extends Scenario {
    private static final int READS_PER_SECOND = 500;
    private static final int READS_PER_WRITE = 5;
    private static final int ROOT_COUNT = 2000;
    private static final int COLD_SECONDS = 20;

    private final SplittableRandom random = new SplittableRandom(1);

    ColdRestartTest() {
        super(ClusterConfig.of(3, 30));
        IntStream.range(2, ROOT_COUNT).forEach(userId -> roots.add("users/" + userId));
    }

    /** The outages end before a client scores the absence, and after the demotion of the node. */
    @ParameterizedTest
    @CsvSource({"2, 1", "13, 20"})
    void pagesStayWithinTheBudgetInEverySecond(int outageSeconds, int clientCount) {
        List<SimulatedClient> clients =
                Stream.generate(cluster::createClient).limit(clientCount).toList();
        enableUntilHealed(hasJitter -> cluster.getNetwork()
                .setConditions(
                        hasJitter
                                ? new NetworkConditions(MILLISECOND, 0, 0, 0.02, 6 * MILLISECOND)
                                : NetworkConditions.HEALTHY));
        List.of("n2", "n3")
                .forEach(nodeId ->
                        scheduleShortStall(getLoop(nodeId), getNanos() + (outageSeconds + COLD_SECONDS) * SECOND));
        measureP99Nanos(clients, 2);
        cluster.getNode("n1").kill();
        List<Long> p99Nanos = new ArrayList<>(measureP99Nanos(clients, outageSeconds));

        cluster.getNode("n1").start();
        scheduleStall(getLoop("n1"), getNanos());
        p99Nanos.addAll(measureP99Nanos(clients, COLD_SECONDS + 5));

        assertThat(p99Nanos).allMatch(nanos -> nanos < 15 * MILLISECOND);
    }

    /** The nodes that stay recompile code, and have neighbors. */
    private void scheduleShortStall(EventLoop loop, long endNanos) {
        if (getNanos() < endNanos) {
            long stallNanos = random.nextLong(MILLISECOND, 8 * MILLISECOND);
            loop.stallFor(stallNanos);
            loop.post(stallNanos + random.nextLong(30 * MILLISECOND), () -> scheduleShortStall(loop, endNanos));
        }
    }

    private void scheduleStall(EventLoop loop, long startNanos) {
        long ageSeconds = (getNanos() - startNanos) / SECOND;
        if (ageSeconds < COLD_SECONDS) {
            long stallNanos = random.nextLong(50 * MILLISECOND, 250 * MILLISECOND) / (1 + ageSeconds / 2);
            long runNanos = random.nextLong(2 * MILLISECOND, 30 * MILLISECOND) * (1 + 2 * ageSeconds);
            loop.stallFor(stallNanos);
            loop.post(stallNanos + runNanos, () -> scheduleStall(loop, startNanos));
        }
    }

    /** Returns the 99th percentile of the reads of each second. */
    private List<Long> measureP99Nanos(List<SimulatedClient> clients, int seconds) {
        List<List<Long>> windows =
                Stream.<List<Long>>generate(ArrayList::new).limit(seconds).toList();
        for (int index = 0; index < seconds * READS_PER_SECOND; index++) {
            List<Long> latenciesNanos = windows.get(index / READS_PER_SECOND);
            long startNanos = getNanos();
            SimulatedClient sender = clients.get(random.nextInt(clients.size()));
            sender.getProcess()
                    .getRouter()
                    .read(
                            drawRoot(),
                            List.of(Subring.ofDocument("profile")),
                            5 * SECOND,
                            _ -> latenciesNanos.add(getNanos() - startNanos),
                            _ -> latenciesNanos.add(Long.MAX_VALUE));
            if (index % READS_PER_WRITE == 0) {
                sender.put(drawRoot() + "/profile", createValue(index));
            }
            cluster.runFor(SECOND / READS_PER_SECOND);
        }
        cluster.waitUntil(
                "all reads have ended", () -> windows.stream().allMatch(window -> window.size() == READS_PER_SECOND));
        return windows.stream()
                .map(window -> window.stream().sorted().toList().get(READS_PER_SECOND * 99 / 100))
                .toList();
    }

    private String drawRoot() {
        return roots.get(random.nextInt(roots.size()));
    }
}
