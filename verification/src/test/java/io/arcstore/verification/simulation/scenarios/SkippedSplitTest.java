package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A lagging replica that misses a split must keep the documents of the child arc until they are replaced. */
class SkippedSplitTest extends Scenario {
    @BeforeEach
    void storeProfile() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        cluster.runFor(2 * SECOND);
        OWNERS.forEach(nodeId -> getDisk(nodeId).getStore().flush(() -> {}));
        checker.awaitIdle();
    }

    /** The child arc commits no entry, so the copies on n2 and n3 are current. Without them, one disk holds the arc. */
    @Test
    void processRestartsLeaveADocumentOnAMajority() {
        holdMessages(
                envelope -> envelope.message() instanceof PeerMessage.SnapshotChunk chunk && chunk.arcId() != ARC_ID);
        cluster.getNode("n3").kill();
        exceedRetainedLog();
        MessageHold commitAnnouncements =
                holdMessages(envelope -> envelope.receiverId().equals("n2") && hasSplit("n1"));
        splitBefore(PROFILE);
        cluster.getNode("n2").kill();
        commitAnnouncements.stopCapturing();

        startAndAwaitParentSnapshot("n3");
        exceedRetainedLog();
        startAndAwaitParentSnapshot("n2");

        assertThat(listNodesWithIntactProfile()).hasSizeGreaterThanOrEqualTo(2);
    }

    @Test
    void snapshotOfTheParentKeepsTheLastIntactCopy() {
        cluster.getNode("n3").kill();
        damageProfile(List.of("n1", "n2"));
        exceedRetainedLog();
        splitBefore(PROFILE);

        startAndAwaitParentSnapshot("n3");

        assertLastCopyIsKept();
    }

    @Test
    void moveOfTheParentKeepsTheLastIntactCopy() {
        cluster.getNode("n3").kill();
        damageProfile(List.of("n1", "n2"));
        splitBefore(PROFILE);
        moveArc(ARC_ID, List.of("n1", "n2", "n4"));

        cluster.getNode("n3").start();
        cluster.runFor(5 * SECOND);

        assertThat(inspector.getArc(PROFILE).owners()).contains("n3");
        assertLastCopyIsKept();
    }

    @Test
    void retainedRangeOfAnArcWithoutALeaderCanBeSaved() {
        holdMessages(
                envelope -> envelope.message() instanceof PeerMessage.SnapshotChunk chunk && chunk.arcId() != ARC_ID);
        cluster.getNode("n3").kill();
        exceedRetainedLog();
        long childId = splitBefore(PROFILE);
        startAndAwaitParentSnapshot("n3");
        cluster.runFor(2 * SECOND);
        List.of("n1", "n2").forEach(nodeId -> cluster.getNode(nodeId).kill());

        callNode("n3", new ScrubRequest.SaveRetainedRanges(childId));

        assertThat(listSavedValues("n3")).containsExactly(OLD_VALUE);
    }

    private void assertLastCopyIsKept() {
        List<String> nodeIds = listNodesWithIntactProfile();
        // The put removes the damage, so that the final checks do not depend on a repair from a lagging replica.
        client.put(PROFILE, NEW_VALUE).awaitValue();
        assertThat(nodeIds).as("the nodes with an intact copy").isNotEmpty();
    }

    private void startAndAwaitParentSnapshot(String nodeId) {
        cluster.getNode(nodeId).start();
        cluster.waitUntil(nodeId + " has a state from after the split", () -> hasSplit(nodeId));
    }

    private boolean hasSplit(String nodeId) {
        ArcReplica replica = inspector.findReplica(nodeId, ARC_ID);
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        return machine != null && machine.getArc().splitEpoch() > 0;
    }

    private void damageProfile(List<String> nodeIds) {
        Interval interval = Interval.ofDocument(inspector.getPosition(PROFILE));
        nodeIds.forEach(nodeId -> getDisk(nodeId).getStore().injectDamage(0, interval));
    }

    private List<String> listNodesWithIntactProfile() {
        Position position = inspector.getPosition(PROFILE);
        return OWNERS.stream()
                .filter(nodeId -> !cluster.getNode(nodeId).isDamaged(0, Interval.ofDocument(position))
                        && getDisk(nodeId).getStore().getDocuments().findDocument(0, position) != null)
                .toList();
    }
}
