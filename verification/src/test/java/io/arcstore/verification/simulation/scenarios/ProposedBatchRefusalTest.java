package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ErrorCode;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.LegacyWritePath;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import io.arcstore.verification.simulation.environment.NetworkConditions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A batch that was proposed and then refused has no effect, whatever happens to its coordinator arc meanwhile. */
class ProposedBatchRefusalTest extends Scenario {
    private static final int BATCH_COUNT = 400;

    enum Disturbance {
        NONE,
        FAILOVER,
        SPLIT,
        EVICTION
    }

    @BeforeEach
    void createPartition() {
        moveArc(splitBefore(ORDERS), OTHER_NODES);
        cluster.awaitHealthy();
    }

    @ParameterizedTest
    @EnumSource
    @LegacyWritePath
    void refusedBatchesHaveNoEffect(Disturbance disturbance) {
        assertRefusalsHaveNoEffect(disturbance, List.of());
    }

    /** The deletes make all batches conflict in both partitions, which overloads the root. */
    @ParameterizedTest
    @EnumSource
    void refusedConflictingBatchesHaveNoEffect(Disturbance disturbance) {
        assertRefusalsHaveNoEffect(disturbance, List.of(Mutation.delete(BILLING), Mutation.delete(ORDERS)));
    }

    private void assertRefusalsHaveNoEffect(Disturbance disturbance, List<Mutation> sharedMutations) {
        client.setTimeout(3 * SECOND);
        cluster.getNetwork().setConditions(new NetworkConditions(20 * MILLISECOND, 0, 0, 0, 0));
        addRepair(() -> cluster.getNetwork().setConditions(NetworkConditions.HEALTHY));

        List<Reply<Long>> replies = new ArrayList<>();
        for (int id = 0; id < BATCH_COUNT; id++) {
            Mutation put = Mutation.put(ORDERS + "/" + id, createValue(id));
            List<Mutation> batch = new ArrayList<>(sharedMutations);
            batch.add(Mutation.put(BILLING + "/" + id, createValue(id)));
            batch.add(id % 3 == 0 ? put.withIfVersion(5) : put);
            replies.add(client.write(batch));
            if (id == BATCH_COUNT * 3 / 4) {
                injectDisturbance(disturbance);
            }
            cluster.runFor(10 * MILLISECOND);
        }
        List<ErrorCode> codes = replies.stream().map(Scenario::awaitErrorCode).toList();
        healCluster();
        cluster.runFor(5 * SECOND);

        assertThat(codes).contains(null, ErrorCode.OVERLOADED);
        for (int id = 0; id < BATCH_COUNT; id++) {
            if (codes.get(id) != ErrorCode.OUTCOME_UNKNOWN) {
                assertThat(client.awaitJson(ORDERS + "/" + id))
                        .as("batch %d with the error %s", id, codes.get(id))
                        .isEqualTo(codes.get(id) == null ? createValue(id) : null);
            }
        }
    }

    private void injectDisturbance(Disturbance disturbance) {
        switch (disturbance) {
            case NONE -> {}
            case FAILOVER -> isolateNodes(inspector.findLeader(ARC_ID));
            case SPLIT -> operator.requestRangeSplit(BILLING + "/100");
            case EVICTION -> evictResultsOfOpenTransaction();
        }
    }

    /** Evicts the results of a decided transaction before its batches have left the queue. */
    private void evictResultsOfOpenTransaction() {
        MessageHold finishes = holdMessages(Scenario::hasFinish);
        awaitHeldMessage(finishes);
        for (int index = 0; index < 2 * MAX_DEDUPLICATION_ENTRIES; index++) {
            client.put(ROOT + "/addresses/" + index, NEW_VALUE);
        }
        cluster.runFor(300 * MILLISECOND);
        finishes.release();
    }
}
