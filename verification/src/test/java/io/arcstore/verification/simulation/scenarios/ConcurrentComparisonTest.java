package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.RepairResponse;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two scrubs compare the same arc. */
class ConcurrentComparisonTest extends DamageScenario {
    @Test
    void laterComparisonDoesNotAbortOneInProgress() {
        MessageHold requests = holdMessages(envelope -> hasCall(envelope, RepairRequest.ComputeChecksum.class));
        List<Response> responses = new ArrayList<>();
        for (int index = 0; index < 2; index++) {
            client.getProcess()
                    .getRouter()
                    .callNode(
                            inspector.findLeader(ARC_ID),
                            new ScrubRequest.CompareReplicas(ARC_ID),
                            30 * SECOND,
                            responses::add);
            cluster.runFor(SECOND / 10);
        }
        awaitHeldMessage(requests);

        requests.release();

        cluster.waitUntil("both comparisons have ended", () -> responses.size() == 2);
        assertThat(responses).containsOnly(new RepairResponse.Comparison(0, 0));
    }
}
