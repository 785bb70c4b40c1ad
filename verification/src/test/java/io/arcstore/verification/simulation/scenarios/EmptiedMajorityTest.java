package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.testing.ExpectedFailure;
import io.arcstore.protocol.Request;
import io.arcstore.verification.simulation.environment.DiskImage;
import java.util.List;
import org.junit.jupiter.api.Test;

class EmptiedMajorityTest extends Scenario {
    /** The history cannot express a loss, so the script overwrites the lost write before any read. */
    @Test
    @ExpectedFailure("the leader before the override")
    void arcWaitsForAnOverrideIfItsOnlyRemainingCopyLags() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        checker.awaitConvergence();
        cluster.getNode("n3").kill();
        long lostVersion = client.put(PROFILE, NEW_VALUE).awaitValue();
        checker.allowLostCommits();
        List.of("n1", "n2").forEach(nodeId -> cluster.getNode(nodeId).restoreDisk(DiskImage.EMPTY));

        OWNERS.forEach(nodeId -> cluster.getNode(nodeId).start());
        cluster.runFor(30 * SECOND);
        String leaderId = inspector.findLeader(ARC_ID);
        OWNERS.forEach(nodeId -> callNode(nodeId, new Request.DeclareNodesLost(List.of())));
        cluster.awaitHealthy();

        assertThat(createClientOf("n1", "n2", "n3").put(PROFILE, createValue(3)).awaitValue())
                .isGreaterThan(lostVersion);
        assertThat(leaderId).as("the leader before the override").isNull();
    }
}
