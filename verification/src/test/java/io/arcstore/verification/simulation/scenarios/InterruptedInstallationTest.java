package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.testing.ExpectedFailure;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A lagging replica has the last intact copy of a document when the last chunk of a snapshot reaches it. */
class InterruptedInstallationTest extends Scenario {
    @BeforeEach
    void deliverSnapshotOfADamagedSource() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        cluster.runFor(2 * SECOND);
        OWNERS.forEach(nodeId -> getDisk(nodeId).getStore().flush(() -> {}));
        checker.awaitIdle();
        cluster.getNode("n3").kill();
        exceedRetainedLog();
        MessageHold lastChunk = holdMessages(envelope -> envelope.message() instanceof PeerMessage.SnapshotChunk chunk
                && chunk.arcId() == ARC_ID
                && !chunk.content().hasMore());
        cluster.getNode("n3").start();
        cluster.waitUntil(
                "the last chunk is sent", () -> !lastChunk.getHeldMessages().isEmpty());
        Interval interval = Interval.ofDocument(inspector.getPosition(PROFILE));
        List.of("n1", "n2").forEach(nodeId -> getDisk(nodeId).getStore().injectDamage(0, interval));
        assertThat(hasIntactProfile("n3")).isTrue();
        getDisk("n3").setAddedFlushLatency(200 * MILLISECOND);
        lastChunk.release();
        cluster.waitUntil("n3 has deleted its documents", () -> !hasIntactProfile("n3"));
        cluster.waitUntil("n3 has committed the import", () -> hasIntactProfile("n3"));
    }

    @Test
    void completeInstallationKeepsTheLastIntactCopy() {
        cluster.runFor(2 * SECOND);

        assertCopySurvivesAPowerCut();
    }

    @Test
    @ExpectedFailure("the nodes with an intact copy")
    void interruptedInstallationKeepsTheLastIntactCopy() {
        assertCopySurvivesAPowerCut();
    }

    private void assertCopySurvivesAPowerCut() {
        getDisk("n3").dropAllUnsyncedWritesOnCrash();
        restartNodes(List.of("n3"));
        cluster.runFor(5 * SECOND);
        List<String> nodeIds = OWNERS.stream().filter(this::hasIntactProfile).toList();
        // The put removes the damage, so that the final checks can read the document.
        client.put(PROFILE, NEW_VALUE).awaitValue();
        assertThat(nodeIds).as("the nodes with an intact copy").isNotEmpty();
    }

    private boolean hasIntactProfile(String nodeId) {
        Position position = inspector.getPosition(PROFILE);
        return !cluster.getNode(nodeId).isDamaged(0, Interval.ofDocument(position))
                && getDisk(nodeId).getStore().getDocuments().findDocument(0, position) != null;
    }
}
