package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ArcstoreException;
import io.arcstore.protocol.Request;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Router;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One client calls 60 arcs on three nodes at a constant rate. All times are simulated. See journal/retry-budget.md. */
class RetryLoadTest extends Scenario {
    private static final int ROOT_COUNT = 5000;

    /** A fault that leaves no arc a majority. */
    enum Outage {
        TWO_KILLED,
        TWO_PAUSED,
        ALL_ISOLATED,
        TWO_OF_THREE_REBOOTED
    }

    private final List<ArcstoreException> failures = new ArrayList<>();
    private LongSummaryStatistics latencies = new LongSummaryStatistics();
    private long callCount;
    private long requestCount;

    RetryLoadTest() {
        super(ClusterConfig.of(3, 60));
        cluster.getNetwork().addObserver(envelope -> {
            if (envelope.senderId().equals(client.getId()) && envelope.message() instanceof Request) {
                requestCount++;
            }
        });
    }

    @ParameterizedTest
    @CsvSource({
        "TWO_KILLED,0",
        "TWO_PAUSED,0",
        "TWO_OF_THREE_REBOOTED,0",
        "TWO_KILLED,100",
        "TWO_PAUSED,100",
        "ALL_ISOLATED,100",
        "TWO_OF_THREE_REBOOTED,100"
    })
    void outageAtMostTriplesTheRequests(Outage outage, int writePercent) {
        runLoad(200, writePercent, 3);
        startOutage(outage);
        requestCount = 0;

        runLoad(200, writePercent, 15);

        assertThat(failures).hasSizeGreaterThan(200 * 9);
        assertThat(requestCount).isLessThanOrEqualTo(3 * 200 * 15);

        healCluster();
        runLoad(200, writePercent, 1);
        failures.clear();
        runLoad(200, writePercent, 6);
        assertThat(failures).as("the failures from 1 s after the outage").isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"10,false", "10,true", "200,false", "200,true", "2000,false", "2000,true"})
    void failoverDoesNotWaitForTheBudget(int callsPerSecond, boolean isPaused) {
        runLoad(callsPerSecond, 100, 3);
        latencies = new LongSummaryStatistics();
        if (isPaused) {
            enableUntilHealed(cluster.getNode("n1")::setPaused);
        } else {
            cluster.getNode("n1").kill();
        }

        runLoad(callsPerSecond, 100, 3);
        cluster.runFor(2 * SECOND);

        assertThat(latencies.getCount()).isGreaterThanOrEqualTo(3L * callsPerSecond);
        assertThat(latencies.getMax()).isLessThan(600 * MILLISECOND);
    }

    private void startOutage(Outage outage) {
        switch (outage) {
            case TWO_KILLED ->
                List.of("n1", "n2").forEach(nodeId -> cluster.getNode(nodeId).kill());
            case TWO_PAUSED ->
                List.of("n1", "n2").forEach(nodeId -> enableUntilHealed(cluster.getNode(nodeId)::setPaused));
            case ALL_ISOLATED -> OWNERS.forEach(this::isolateNodes);
            case TWO_OF_THREE_REBOOTED -> {
                cluster.getNode("n1").cutPower();
                restartNodes(List.of("n2", "n3"));
            }
        }
    }

    /** The writes are deletes, so they leave nothing for the final checks of the documents. */
    private void runLoad(int callsPerSecond, int writePercent, int seconds) {
        Router router = client.getProcess().getRouter();
        for (int count = 0; count < callsPerSecond * seconds; count++) {
            String root = "shoppers/" + callCount % ROOT_COUNT;
            long startNanos = getNanos();
            if (callCount++ % 100 < writePercent) {
                router.write(
                        List.of(Operation.delete(root)),
                        5 * SECOND,
                        _ -> latencies.accept(getNanos() - startNanos),
                        failures::add);
            } else {
                router.read(root, List.of(), 5 * SECOND, _ -> latencies.accept(getNanos() - startNanos), failures::add);
            }
            cluster.runFor(SECOND / callsPerSecond);
        }
    }
}
