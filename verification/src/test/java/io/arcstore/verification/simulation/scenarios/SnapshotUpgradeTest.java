package io.arcstore.verification.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Feature;
import io.arcstore.model.Release;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.verification.simulation.environment.MessageHold;
import org.junit.jupiter.api.Test;

/** Until the finalization, snapshots have the format of release 0.3.1. A node drops a message with a disabled field. */
class SnapshotUpgradeTest extends ReturnScenario {
    SnapshotUpgradeTest() {
        super(24, 4 << 10, Release.MINIMUM);
    }

    @Test
    void returningReplicaReceivesAPlainSnapshot() {
        cluster.getNode(RETURNING_NODE).kill();
        exceedRetainedLog();

        awaitReturn();

        assertThat(receivedBytesByNodeId.get(RETURNING_NODE)).isGreaterThan(sumDocumentBytes("n1"));
        assertThat(getCounter(RETURNING_NODE, "migrated_bytes_reused")).isZero();
    }

    @Test
    void transferKeepsItsFormatThroughTheFinalization() {
        cluster.getNode(RETURNING_NODE).kill();
        exceedRetainedLog();
        MessageHold laterChunks = holdMessages(
                envelope -> envelope.message() instanceof PeerMessage.SnapshotChunk chunk && chunk.after() != null);
        cluster.getNode(RETURNING_NODE).start();
        awaitHeldMessage(laterChunks);

        operator.requestFinalization(Release.CURRENT).awaitValue();
        cluster.waitUntil(
                "the receiver has enabled deltas",
                () -> inspector.findTopology(RETURNING_NODE).isEnabled(Feature.SNAPSHOT_DELTAS));
        laterChunks.release();
        awaitReturn();

        assertThat(getCounter(RETURNING_NODE, "snapshots_aborted")).isZero();
        assertThat(getCounter(RETURNING_NODE, "migrated_bytes_reused")).isZero();
    }
}
