package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.PeerMessage;
import io.arcstore.verification.simulation.environment.DiskImage;
import io.arcstore.verification.simulation.environment.MessageHold;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class EmptyReplicaTermTest extends Scenario {
    /** At every step, at least one disk holds all acknowledged writes. Recovery terms are random, so the test repeats. */
    @Test
    void emptyReplicaKeepsItsStoredTermAcrossARestart() {
        for (int round = 0; round < 10; round++) {
            SimulatedNode survivor = cluster.getNode("n1");
            DiskImage beforeRecovery = survivor.copyDisk();

            // n2 and n3 start with empty disks, and store the term of their votes for n1, but install no snapshot.
            MessageHold chunks = holdMessages(envelope -> envelope.carries(PeerMessage.SnapshotChunk.class));
            restartNodes(
                    OWNERS,
                    () -> List.of("n2", "n3")
                            .forEach(nodeId -> cluster.getNode(nodeId).restoreDisk(DiskImage.EMPTY)));
            awaitHeldMessage(chunks);
            cluster.runFor(50 * MILLISECOND);
            DiskImage afterRecovery = survivor.copyDisk();
            chunks.stopCapturing();

            // The disks of n2 and n3 are not modified from here on.
            restartNodes(OWNERS, () -> survivor.restoreDisk(beforeRecovery));
            cluster.awaitHealthy();
            String json = "{\"round\":" + round + "}";
            client.put(PROFILE, json).awaitValue();
            checker.awaitConvergence();

            restartNodes(OWNERS, () -> survivor.restoreDisk(afterRecovery));

            assertThat(client.awaitJson(PROFILE))
                    .as("the document in round %d", round)
                    .isEqualTo(json);
            checker.awaitConvergence();
        }
    }
}
