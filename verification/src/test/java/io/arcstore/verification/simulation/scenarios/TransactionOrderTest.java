package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.LegacyWritePath;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import io.arcstore.verification.simulation.environment.NetworkConditions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The batches that wait for an open transaction commit in the order of their calls, so that later calls cannot starve one. */
class TransactionOrderTest extends Scenario {
    private MessageHold finishes;

    @Test
    @LegacyWritePath
    void waitingBatchCommitsBeforeALaterOne() {
        Reply<Long> openBatch = openBatch();
        Reply<Long> earlierBatch = sendBatch();
        Reply<Long> laterBatch = sendBatch();
        finishes.release();

        openBatch.awaitValue();
        assertThat(earlierBatch.awaitValue())
                .as("the version of the earlier batch")
                .isLessThan(laterBatch.awaitValue());
    }

    /** A restarted attempt keeps the age of its call, so only a batch that takes the lock between two attempts passes it. */
    @Test
    void laterBatchesDoNotStarveAWaitingOneWhileTheEpochChanges() {
        Reply<Long> openBatch = openBatch();
        Reply<Long> earlierBatch = sendBatch();
        List<Reply<Long>> laterBatches = new ArrayList<>();
        for (List<String> owners : List.of(List.of("n1", "n3", "n2"), OWNERS, List.of("n1", "n3", "n2"))) {
            moveArc(ARC_ID, owners);
            Stream.generate(this::sendBatch).limit(10).forEach(laterBatches::add);
        }
        cluster.getNetwork().setConditions(new NetworkConditions(20 * MILLISECOND, 0, 0, 0, 0));
        addRepair(() -> cluster.getNetwork().setConditions(NetworkConditions.HEALTHY));
        finishes.release();

        openBatch.awaitValue();
        long version = earlierBatch.awaitValue();
        assertThat(laterBatches.stream().filter(batch -> batch.awaitValue() < version))
                .as("the batches that have overtaken the earlier one")
                .hasSizeLessThanOrEqualTo(1);
    }

    /** Leaves a batch unfinished until the release of {@link #finishes}. */
    private Reply<Long> openBatch() {
        moveArc(splitBefore(PROFILE), OTHER_NODES);
        moveArc(ARC_ID, OWNERS);
        cluster.awaitHealthy();
        finishes = holdMessages(Scenario::hasFinish);
        Reply<Long> batch = sendBatch();
        awaitHeldMessage(finishes);
        return batch;
    }

    /** Sends a batch across both partitions from a new client with the current topology, and lets it reach the leader. */
    private Reply<Long> sendBatch() {
        Reply<Long> reply = createClientOf(cluster.getNodeIds().toArray(String[]::new))
                .write(List.of(Mutation.put(BILLING, NEW_VALUE), Mutation.put(PROFILE, NEW_VALUE)));
        cluster.runFor(20 * MILLISECOND);
        return reply;
    }
}
