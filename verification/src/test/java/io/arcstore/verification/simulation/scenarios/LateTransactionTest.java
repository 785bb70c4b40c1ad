package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestId;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.OnBothWritePaths;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** A write across partitions that is logged in time, but prepared after its call has ended, overwrites no later write. */
class LateTransactionTest extends OutcomeScenario {
    private static final long DEADLINE_MILLIS = 1000;

    private final ManualClockChannel channel = new ManualClockChannel();
    private MessageHold prepares;

    private static final class ManualClockChannel implements ReplyChannel {
        long clockMillis = 1;

        @Override
        public boolean hasCapacity() {
            return true;
        }

        @Override
        public long getClockMillis() {
            return clockMillis;
        }
    }

    @BeforeEach
    void createPartitions() {
        moveArc(splitBefore(PROFILE), OTHER_NODES);
        cluster.awaitHealthy();
        client.put(BILLING, OLD_VALUE).awaitValue();
        prepares = holdMessages(Scenario::hasPrepare);
    }

    @OnBothWritePaths
    void newLeaderAbortsABatchWhoseCallHasEnded() {

        client.setTimeout(5 * SECOND);
        Reply<Long> batch = startBatch();
        OWNERS.forEach(nodeId -> cluster.getNode(nodeId).kill());
        assertThat(awaitErrorCode(batch)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);

        assertLaterPutSurvives(PROFILE);
    }

    @OnBothWritePaths
    void retryCommitsABatchThatANewLeaderHasAborted() {
        Reply<Long> batch = startBatch();
        cluster.getNode("n1").kill();
        prepares.release();

        batch.awaitValue();
        assertThat(client.awaitJson(PROFILE)).isEqualTo(createValue(1));
    }

    @OnBothWritePaths
    void leaderAbortsARecursiveDeleteWhoseVotesArriveAfterItsDeadline() {
        Arc arc = inspector.getArc(ROOT);
        var deletion = new io.arcstore.protocol.Mutation(
                io.arcstore.protocol.Mutation.Kind.DELETE_SUBTREE,
                inspector.getPosition(ROOT),
                new byte[0],
                io.arcstore.protocol.Mutation.ANY_VERSION);
        long appliedIndex = inspector.findReplica("n1", ARC_ID).findMachine().getAppliedIndex();
        Request write = new Request.Write(
                        arc.id(),
                        arc.getEpoch(),
                        new RequestId(7, 1),
                        appliedIndex,
                        false,
                        true,
                        deletion.position(),
                        List.of(deletion))
                .withDeadline(DEADLINE_MILLIS);
        getLoop("n1")
                .post(0, () -> cluster.getNode("n1").getProcess().getEndpoint().onRequest(write, channel, _ -> {}));
        awaitHeldMessage(prepares);
        channel.clockMillis = DEADLINE_MILLIS;

        assertLaterPutSurvives(BILLING);
    }

    private Reply<Long> startBatch() {
        Reply<Long> batch =
                client.write(List.of(Mutation.put(BILLING, createValue(1)), Mutation.put(PROFILE, createValue(1))));
        awaitHeldMessage(prepares);
        return batch;
    }

    private void assertLaterPutSurvives(String coordinate) {
        client.put(coordinate, NEW_VALUE).awaitValue();

        healCluster();
        cluster.runFor(5 * SECOND);

        assertThat(client.awaitJson(coordinate)).as("the later put").isEqualTo(NEW_VALUE);
    }
}
