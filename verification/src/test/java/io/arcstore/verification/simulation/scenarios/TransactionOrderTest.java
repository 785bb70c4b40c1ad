package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.testing.ExpectedFailure;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The batches that wait for an open transaction commit in the order of their calls, so that later calls cannot starve one. */
class TransactionOrderTest extends Scenario {
    @Test
    void waitingBatchCommitsBeforeALaterOne() {
        assertWaitingBatchCommitsFirst(() -> {});
    }

    @Test
    @ExpectedFailure("the version of the earlier batch")
    void waitingBatchCommitsBeforeALaterOneAfterAnEpochChange() {
        assertWaitingBatchCommitsFirst(() -> moveArc(ARC_ID, List.of("n1", "n3", "n2")));
    }

    private void assertWaitingBatchCommitsFirst(Runnable betweenCalls) {
        moveArc(splitBefore(PROFILE), OTHER_NODES);
        moveArc(ARC_ID, OWNERS);
        cluster.awaitHealthy();
        MessageHold prepares = holdMessages(envelope -> hasCall(envelope, PartitionRequest.PrepareParticipant.class));
        Reply<Long> openBatch = sendBatch();
        awaitHeldMessage(prepares);

        Reply<Long> earlierBatch = sendBatch();
        betweenCalls.run();
        Reply<Long> laterBatch = sendBatch();
        prepares.release();

        openBatch.awaitValue();
        assertThat(earlierBatch.awaitValue())
                .as("the version of the earlier batch")
                .isLessThan(laterBatch.awaitValue());
    }

    /** Sends a batch across both partitions from a new client with the current topology, and lets it reach the leader. */
    private Reply<Long> sendBatch() {
        Reply<Long> reply = createClientOf(cluster.getNodeIds().toArray(String[]::new))
                .write(List.of(Mutation.put(BILLING, NEW_VALUE), Mutation.put(PROFILE, NEW_VALUE)));
        cluster.runFor(20 * MILLISECOND);
        return reply;
    }
}
