package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Nine nodes: arc 1 is on n1, n2 and n3, n4 to n6 are empty, and the controller is on n7, n8 and n9 (its leader). */
abstract class PowerCutScenario extends Scenario {
    static final long SERVICE_TIMEOUT_NANOS = 15 * SECOND;

    /** The nodes that stay down if the arc has moved to {@link #OTHER_NODES}, and nobody is to ask those. */
    static final List<String> NEW_OWNERS_AND_LEADER = List.of("n4", "n5", "n6", "n9");

    private final Map<String, DiskImage> copies = new HashMap<>();

    PowerCutScenario() {
        super(ClusterConfig.of(9, 1).withOptions(OPTIONS));
    }

    /** Writes {@link #OLD_VALUE}, and copies every disk. */
    final void copyDisks() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        cluster.runFor(60 * SECOND);
        cluster.getNodes().forEach(node -> copies.put(node.getId(), node.copyDisk()));
    }

    /** No node keeps anything that it has not synced. */
    final void cutPower() {
        for (SimulatedNode node : cluster.getNodes()) {
            if (node.isRunning()) {
                getDisk(node.getId()).dropAllUnsyncedWritesOnCrash();
            }
            node.cutPower();
        }
    }

    final void restoreCopies(List<String> nodeIds) {
        nodeIds.forEach(nodeId -> cluster.getNode(nodeId).restoreDisk(copies.getOrDefault(nodeId, DiskImage.EMPTY)));
    }

    final void startAllExcept(List<String> missingIds) {
        cluster.getNodes().stream()
                .filter(node -> !missingIds.contains(node.getId()))
                .forEach(SimulatedNode::start);
    }

    /** Creates a client that knows only what the running nodes tell it, and so is no witness. */
    final SimulatedClient createNewClient() {
        SimulatedClient created = cluster.createClient();
        created.setTimeout(SERVICE_TIMEOUT_NANOS);
        return created;
    }

    final void assertServed(String value) {
        assertThat(awaitValues(createNewClient().get(PROFILE))).containsExactly(value);
    }

    final void assertUnavailable() {
        cluster.runFor(SERVICE_TIMEOUT_NANOS);
        assertThat(awaitErrorCode(createNewClient().get(PROFILE)))
                .as("the refusal of an arc that must wait")
                .isEqualTo(ErrorCode.UNAVAILABLE);
    }
}
