package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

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
    }

    /** Each of the two flushes takes a little over 200 ms. The last crash follows the installation. */
    static Stream<Arguments> listCrashes() {
        return IntStream.concat(IntStream.rangeClosed(0, 25), IntStream.of(100))
                .boxed()
                .flatMap(step -> Stream.of(Arguments.of(20 * step, true), Arguments.of(20 * step, false)));
    }

    @ParameterizedTest
    @MethodSource("listCrashes")
    void crashAtAnyStepKeepsTheLastIntactCopy(int delayMillis, boolean dropsAllUnsyncedWrites) {
        cluster.runFor(delayMillis * MILLISECOND);
        if (dropsAllUnsyncedWrites) {
            getDisk("n3").dropAllUnsyncedWritesOnCrash();
        }

        assertCopySurvivesAPowerCut();
    }

    @Test
    void restartCompletesTheInstallationWithoutAnotherSnapshot() {
        cluster.waitUntil("n3 has committed the import", () -> hasIntactProfile("n3"));
        getDisk("n3").dropAllUnsyncedWritesOnCrash();
        holdMessagesTo("n3", PeerMessage.SnapshotChunk.class);

        restartNodes(List.of("n3"));
        cluster.runFor(SECOND);

        assertThat(inspector
                        .findReplica("n3", ARC_ID)
                        .findMachine()
                        .getResults()
                        .getRequestCount())
                .isEqualTo(inspector
                        .findReplica("n1", ARC_ID)
                        .findMachine()
                        .getResults()
                        .getRequestCount())
                .isPositive();
        healCluster();
        assertCopySurvivesAPowerCut();
    }

    private void assertCopySurvivesAPowerCut() {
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
