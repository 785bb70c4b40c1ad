package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.testing.ExpectedFailure;
import io.arcstore.protocol.Request;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.environment.MessageHold;
import org.junit.jupiter.api.Test;

/** The network delays the write of a client that then stops, which no node can distinguish from a kill. */
class KilledClientTest extends OutcomeScenario {
    @Test
    @ExpectedFailure("the put after the kill")
    void writeOfAKilledClientOverwritesNoLaterPut() {
        SimulatedClient killed = cluster.createClient();
        killed.put(PROFILE, createValue(1)).awaitValue();
        MessageHold writes = holdMessages(
                envelope -> envelope.senderId().equals(killed.getId()) && envelope.carries(Request.Write.class));
        killed.put(PROFILE, OLD_VALUE);
        awaitHeldMessage(writes);
        killed.getProcess().getLoop().setPaused(true);

        client.put(PROFILE, NEW_VALUE).awaitValue();
        writes.release();
        cluster.runFor(SECOND);
        String value = client.awaitJson(PROFILE);
        killed.getProcess().getLoop().setPaused(false);

        assertThat(value).as("the put after the kill").isEqualTo(NEW_VALUE);
    }
}
