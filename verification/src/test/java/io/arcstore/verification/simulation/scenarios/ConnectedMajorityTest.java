package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.testing.ExpectedFailure;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.DiskImage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An arc takes writes while two of its three owners reach each other and the client. */
class ConnectedMajorityTest extends Scenario {
    @Test
    void ownerThatRestartsBeforeItsDemotionCompletesAMajority() {
        restartN3AfterKillingN2(2 * SECOND);

        assertWriteSucceeds(client);
    }

    @Test
    @ExpectedFailure("the error of the write")
    void ownerThatRestartsAfterItsDemotionCompletesAMajority() {
        restartN3AfterKillingN2(DEMOTION_NANOS + 3 * SECOND);

        assertWriteSucceeds(client);
    }

    /** n2 cannot tell this from a history in which n1 and n3 have committed writes, so those two must not. */
    @Test
    void ownerAndARebootedOneServeWithoutTheDemotedOwner() {
        DiskImage oldDisk = cluster.getNode("n1").copyDisk();
        restartN3AfterKillingN2(DEMOTION_NANOS + 3 * SECOND);
        client.setTimeout(5 * SECOND);
        boolean isAcknowledged = awaitErrorCode(client.put(PROFILE, NEW_VALUE)) == null;
        isolateNodes("n3");
        restartNodes(List.of("n1"), () -> cluster.getNode("n1").restoreDisk(oldDisk));
        cluster.getNode("n2").start();

        assertThat(client.awaitJson(PROFILE)).isEqualTo(isAcknowledged ? NEW_VALUE : OLD_VALUE);
    }

    @Test
    void clientWritesWhileNoHostReachesTheLeader() {
        isolateNodes("n1");

        assertWriteSucceeds(createClientOf("n2", "n3"));
    }

    @Test
    void clientWritesWhileOnlyTheNodesReachTheLeader() {
        assertWriteSucceeds(createClientOf("n2", "n3"));
    }

    private void restartN3AfterKillingN2(long downtimeNanos) {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        cluster.getNode("n3").kill();
        cluster.runFor(downtimeNanos);
        cluster.getNode("n2").kill();
        cluster.getNode("n3").start();
    }

    private static void assertWriteSucceeds(SimulatedClient writer) {
        writer.setTimeout(30 * SECOND);
        assertThat(awaitErrorCode(writer.put(PROFILE, NEW_VALUE)))
                .as("the error of the write")
                .isNull();
    }
}
