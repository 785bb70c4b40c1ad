package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Release;
import io.arcstore.protocol.write.Expiry;
import io.arcstore.routing.Operation;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.checks.ExpiryMonitor;
import io.arcstore.verification.simulation.checks.ExpiryRowCheck;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.environment.EventLoop;
import java.util.List;
import org.junit.jupiter.api.AfterEach;

/** The base of scripts with expiry times. An {@link ExpiryMonitor} follows each, and fails it if a document expires early. */
abstract class ExpiryScenario extends Scenario {
    private final ExpiryMonitor monitor;

    ExpiryScenario(ExpiryMonitor monitor) {
        super(monitor.addTo(ClusterConfig.of(6, 1).withOptions(OPTIONS).withRelease(Release.WITH_UNFINISHED_FEATURES)));
        this.monitor = monitor;
        monitor.attachTo(cluster);
        client.setInterceptor(monitor);
    }

    @AfterEach
    final void checkExpiryTimes() {
        monitor.checkCalls();
    }

    final void putWithTtl(String coordinate, long ttlSeconds) {
        writeWithExpiry(new Expiry.After(ttlSeconds), List.of(Mutation.put(coordinate, OLD_VALUE)));
    }

    final void writeWithExpiry(Expiry expiry, List<Mutation> mutations) {
        List<Operation> operations = client.createOperations(mutations, null).stream()
                .map(operation -> operation.withExpiry(expiry))
                .toList();
        client.executeOperations(mutations, operations).awaitValue();
    }

    /** Returns the simulated time at which the clocks show the expiry time. */
    final long getExpiryNanos(String coordinate) {
        long expiresAt = client.get(coordinate)
                .awaitValue()
                .subrings()
                .getFirst()
                .documents()
                .getFirst()
                .stored()
                .expiresAt();
        return (expiresAt - EventLoop.WALL_CLOCK_ORIGIN_SECOND) * SECOND;
    }

    final long countExpiries() {
        return cluster.getNodeIds().stream()
                .mapToLong(nodeId -> getCounter(nodeId, "expired_documents"))
                .sum();
    }

    final void assertExpired(String coordinate) {
        assertThat(client.awaitJson(coordinate))
                .as("the document after its expiry time")
                .isNull();
    }

    final void assertRowsMatchDocuments() {
        checker.awaitConvergence();
        cluster.runFor(2 * SECOND);
        assertThat(ExpiryRowCheck.findProblem(cluster, 0)).isNull();
    }
}
