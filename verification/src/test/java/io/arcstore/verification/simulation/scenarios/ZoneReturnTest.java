package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.controller.MemberTree;
import io.arcstore.node.port.NodeOptions;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nodes n1 and n4 hold one replica of every arc, as a zone does. They return with a long backlog of arc 1, which prefers
 * n1 as its leader, and their document stores are much slower than their logs. Durations are simulated time.
 */
class ZoneReturnTest extends Scenario {
    private static final int ARC_COUNT = 12;
    private static final List<String> ZONE = List.of("n1", "n4");
    private static final int DOCUMENT_BYTES = 200_000;
    private static final long STORE_BYTES_PER_SECOND = 2 << 20;
    private static final long MAX_WRITE_NANOS = 500 * MILLISECOND;

    private final List<String> coordinates = LongStream.rangeClosed(1, ARC_COUNT)
            .mapToObj(arcId -> addRootInArc(arcId) + "/profile")
            .toList();
    private int writeCount;

    ZoneReturnTest() {
        super(ClusterConfig.of(6, ARC_COUNT)
                .withOptions(new NodeOptions(
                        32 << 20, 48 << 20, 64 << 20, 512 << 10, 4096, DEMOTION_NANOS, MemberTree.DEFAULT_FAN_OUT)));
    }

    /** The backlogs are below and above the limit of unapplied bytes, and beyond the retained log. */
    @ParameterizedTest
    @ValueSource(ints = {20, 40, 60})
    void writesStayFastUntilTheLeadershipHasReturned(int backlogMegabytes) {
        returnWithBacklog(backlogMegabytes);

        assertThat(measureSlowestWriteUntil(() -> "n1".equals(inspector.findLeader(ARC_ID)) && isBacklogApplied()))
                .isLessThan(MAX_WRITE_NANOS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void successorOfALeaderIsNotTheReplicaWithTheBacklog(boolean isGraceful) {
        returnWithBacklog(20);
        cluster.runFor(2 * SECOND);
        String leaderId = Objects.requireNonNull(inspector.findLeader(ARC_ID));
        assertThat(isBacklogApplied()).isFalse();

        if (isGraceful) {
            getLoop(leaderId)
                    .execute(() ->
                            cluster.getNode(leaderId).getProcess().getEndpoint().prepareToStop(() -> {}));
            cluster.runFor(100 * MILLISECOND);
        }
        cluster.getNode(leaderId).kill();

        assertThat(measureWriteNanos(coordinates.getFirst())).isLessThan(MAX_WRITE_NANOS);
    }

    private void returnWithBacklog(int megabytes) {
        restartNodes(ZONE, () -> {
            cluster.runFor(DEMOTION_NANOS + 2 * SECOND);
            client.setPadding(() -> DOCUMENT_BYTES);
            for (int index = 0; index < megabytes * 1_000_000 / DOCUMENT_BYTES; index++) {
                measureWriteNanos(coordinates.getFirst() + "/" + index % 20);
            }
            client.setPadding(() -> 0);
        });
        client.setTimeout(30 * SECOND);
        for (String nodeId : ZONE) {
            enableUntilHealed(isSlow -> getDisk(nodeId).setStoreBytesPerSecond(isSlow ? STORE_BYTES_PER_SECOND : 0));
        }
    }

    private long measureSlowestWriteUntil(BooleanSupplier condition) {
        long slowestNanos = 0;
        for (int round = 0; !condition.getAsBoolean(); round++) {
            assertThat(round).as("rounds of writes").isLessThan(300);
            cluster.runFor(200 * MILLISECOND);
            for (String coordinate : coordinates) {
                slowestNanos = Math.max(slowestNanos, measureWriteNanos(coordinate));
            }
        }
        return slowestNanos;
    }

    private long measureWriteNanos(String coordinate) {
        long startNanos = getNanos();
        client.put(coordinate, createValue(writeCount++)).awaitValue();
        return getNanos() - startNanos;
    }

    private boolean isBacklogApplied() {
        return Objects.requireNonNull(inspector.findReplica("n1", ARC_ID)).isApplied();
    }
}
