package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Release;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.write.WriteResult;
import io.arcstore.routing.Operation;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.LegacyWritePath;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The switch of a split root from the old commit protocol to the new one. */
@LegacyWritePath
class TransactionUpgradeTest extends Scenario {
    private static final List<Mutation> OLD_BATCH =
            List.of(Mutation.put(PROFILE, OLD_VALUE).withIfAbsent(), Mutation.put(BILLING, OLD_VALUE));

    @Test
    void newTransactionWaitsForAnUnfinishedOldOne() {
        splitBefore(PROFILE);
        client.setTimeout(30 * SECOND);
        MessageHold finishes = holdMessages(envelope -> hasCall(envelope, PartitionRequest.FinishParticipant.class));
        // A call of a node to itself is no message.
        operator.requestLeader(inspector.getArc(PROFILE).id(), "n2").awaitValue();
        awaitLeader(inspector.getArc(PROFILE).id(), "n2");
        Reply<Long> oldBatch = client.write(OLD_BATCH);
        awaitHeldMessage(finishes);
        operator.requestFinalization(Release.CURRENT).awaitValue();
        cluster.runFor(SECOND);
        Reply<WriteResult> transaction =
                client.executeTransaction(List.of(Mutation.put(BILLING, NEW_VALUE), Mutation.get(PROFILE)), null);
        cluster.runFor(SECOND);

        assertThat(transaction.isDone()).isFalse();
        finishes.release();
        oldBatch.awaitValue();
        assertThat(transaction.awaitValue().findDocument(1)).isPresent();
    }

    @Test
    void keyOfAnOldBatchAcrossPartitionsStaysValid() {
        splitBefore(PROFILE);
        long version = client.write(OLD_BATCH, "key").awaitValue();
        operator.requestFinalization(Release.CURRENT).awaitValue();
        cluster.runFor(SECOND);

        List<Operation> operations = client.createOperations(OLD_BATCH, "key");
        assertThat(client.repeatBatch(operations).awaitValue().version()).isEqualTo(version);
        assertThat(client.repeatTransaction(operations).awaitValue().version()).isEqualTo(version);
    }
}
