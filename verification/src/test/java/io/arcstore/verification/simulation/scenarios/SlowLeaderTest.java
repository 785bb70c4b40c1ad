package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.testing.ExpectedFailure;
import io.arcstore.verification.simulation.SlowNodeFault;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.RandomSource;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Leaderships and writes beside slow nodes, at 100 writes/s per node from 20 clients. Durations are simulated time. */
class SlowLeaderTest extends Scenario {
    private static final int NODE_COUNT = 6;
    private static final int ARC_COUNT = 60;
    private static final long WRITE_INTERVAL_NANOS = SECOND / (100 * NODE_COUNT);

    private final RandomSource random = new RandomSource(1);
    private final List<SimulatedClient> writers =
            Stream.generate(cluster::createClient).limit(20).toList();
    private final List<ErrorCode> errorCodes = new ArrayList<>();
    private final List<Long> latencies = new ArrayList<>();
    private long healthyP99Nanos;

    SlowLeaderTest() {
        super(ClusterConfig.of(NODE_COUNT, ARC_COUNT));
    }

    @BeforeEach
    void measureHealthyCluster() {
        IntStream.rangeClosed(2, 300).forEach(userId -> roots.add("users/" + userId));
        runLoad(2 * SECOND);
        healthyP99Nanos = measureP99Nanos(3 * SECOND);
    }

    @AfterEach
    void checkThatNoWriteHasFailed() {
        cluster.runFor(SECOND);
        assertThat(errorCodes).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void leadershipsLeaveASlowNodeAndStayAway(SlowNodeFault fault) {
        injectFault(fault, "n1");

        runLoad(2 * SECOND);
        assertThat(countLeaderships("n1")).isZero();
        long electionCount = countElections();
        runLoad(3 * SECOND);

        assertThat(measureP99Nanos(10 * SECOND)).isLessThan(2 * healthyP99Nanos);
        assertThat(countElections()).isEqualTo(electionCount);
    }

    @Test
    void leadershipsLeaveSeveralSlowNodes() {
        injectFault(SlowNodeFault.DELAY, "n1");
        injectFault(SlowNodeFault.CAPPED_DISK, "n2");

        runLoad(2 * SECOND);

        assertThat(countLeaderships("n1") + countLeaderships("n2")).isZero();
    }

    @Test
    void healthyNodesKeepTheirLeadershipsWhileMostPeersFreezeTogether() {
        long leadershipCount = countLeaderships("n5") + countLeaderships("n6");

        for (int freezeIndex = 0; freezeIndex < 24; freezeIndex++) {
            Stream.of("n1", "n2", "n3", "n4")
                    .forEach(nodeId ->
                            cluster.getNode(nodeId).getProcess().getLoop().stallFor(80 * SECOND / 1000));
            runLoad(SECOND / 4);

            assertThat(countLeaderships("n5") + countLeaderships("n6")).isGreaterThanOrEqualTo(leadershipCount);
        }
    }

    @Test
    @ExpectedFailure("the reported lag")
    void nodeReportsPausesWhosePeriodIsAMultipleOfItsRounds() {
        for (int pauseIndex = 0; pauseIndex < 30; pauseIndex++) {
            getLoop("n1").stallFor(SECOND / 20);
            runLoad(SECOND / 5);
        }

        assertThat(cluster.getNode("n1")
                        .getProcess()
                        .getEndpoint()
                        .collectDelays()
                        .loopLagMicros())
                .as("the reported lag in µs")
                .isGreaterThan(15_000);
    }

    @Test
    void leadershipsAvoidASlowNodeThatChangesEveryThreeSeconds() {
        for (String nodeId : cluster.getNodeIds()) {
            Runnable repair = SlowNodeFault.DELAY.injectInto(cluster, nodeId, random);
            runLoad(2 * SECOND);
            assertThat(countLeaderships(nodeId)).isZero();
            runLoad(SECOND);
            repair.run();
        }
    }

    @ParameterizedTest
    @EnumSource
    void uniformlySlowClusterMovesNoLeadership(SlowNodeFault fault) {
        long electionCount = countElections();
        cluster.getNodeIds().forEach(nodeId -> injectFault(fault, nodeId));

        runLoad(10 * SECOND);

        assertThat(countElections()).isEqualTo(electionCount);
    }

    @Test
    void slowNodeKeepsItsLeadershipsAmongPeersOfTheLastRelease() {
        long electionCount = countElections();
        enableUntilHealed(cluster.getNetwork()::setDelayReportsHidden);
        injectFault(SlowNodeFault.DELAY, "n1");

        runLoad(3 * SECOND);

        assertThat(countElections()).isEqualTo(electionCount);
    }

    @Test
    void leadershipsReturnGraduallyAfterASlowPeriod() {
        long preferredCount = countLeaderships("n1");
        injectFault(SlowNodeFault.DELAY, "n1");
        runLoad(3 * SECOND);
        healCluster();

        runLoad(7 * SECOND);

        assertGradualReturn(preferredCount);
    }

    @Test
    void leadershipsReturnGraduallyAfterARestart() {
        long preferredCount = countLeaderships("n1");
        cluster.getNode("n1").kill();
        runLoad(SECOND);
        cluster.getNode("n1").start();

        runLoad(2 * SECOND);

        assertGradualReturn(preferredCount);
    }

    private void assertGradualReturn(long preferredCount) {
        assertThat(countLeaderships("n1")).isZero();
        for (int second = 0; second < 13; second++) {
            long previousCount = countLeaderships("n1");
            runLoad(SECOND);
            assertThat(countLeaderships("n1") - previousCount).isBetween(0L, preferredCount / 2);
        }
        assertThat(countLeaderships("n1")).isEqualTo(preferredCount);
    }

    private void injectFault(SlowNodeFault fault, String nodeId) {
        addRepair(fault.injectInto(cluster, nodeId, random));
    }

    private void runLoad(long durationNanos) {
        for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += WRITE_INTERVAL_NANOS) {
            long startNanos = getNanos();
            Reply<Long> write = random.drawElement(writers)
                    .put(random.drawElement(roots) + "/profile", createValue((int) (startNanos / MILLISECOND)));
            write.addListener(() -> {
                latencies.add(getNanos() - startNanos);
                if (write.findErrorCode() != null) {
                    errorCodes.add(write.findErrorCode());
                }
            });
            cluster.runFor(WRITE_INTERVAL_NANOS);
        }
    }

    private long measureP99Nanos(long durationNanos) {
        latencies.clear();
        runLoad(durationNanos);
        return latencies.stream().sorted().toList().get(latencies.size() * 99 / 100);
    }

    private long countLeaderships(String nodeId) {
        return inspector.listReplicas(nodeId).stream()
                .filter(replica -> replica.getRaft().isLeader())
                .count();
    }

    private long countElections() {
        return cluster.getNodeIds().stream()
                .mapToLong(nodeId -> getCounter(nodeId, "leaderships_gained"))
                .sum();
    }
}
