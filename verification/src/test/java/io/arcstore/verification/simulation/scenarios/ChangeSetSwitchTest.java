package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Feature;
import io.arcstore.model.Release;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.LegacyWritePath;
import io.arcstore.verification.simulation.cluster.Reply;
import io.arcstore.verification.simulation.environment.MessageHold;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Writes that are under way on the old path when the cluster enables change sets. */
@LegacyWritePath
class ChangeSetSwitchTest extends Scenario {
    @Test
    void waitingBatchAcrossPartitionsContinuesAsATransaction() {
        splitBefore(PROFILE);
        client.write(createBatch(0)).awaitValue();
        checker.awaitIdle();
        MessageHold entries = holdEntries();
        Reply<Long> proposed = client.write(createBatch(1));
        awaitHeldMessage(entries);
        Reply<Long> waiting = client.write(createBatch(2));
        cluster.runFor(10 * MILLISECOND);

        operator.requestFinalization(Release.CURRENT);
        cluster.waitUntil(
                "n1 has change sets",
                () -> Objects.requireNonNull(inspector.findTopology("n1")).isEnabled(Feature.CHANGE_SETS));
        entries.release();

        String lastValue = createValue(proposed.awaitValue() > waiting.awaitValue() ? 1 : 2);
        assertThat(client.awaitJson(BILLING)).isEqualTo(lastValue);
        assertThat(client.awaitJson(PROFILE)).isEqualTo(lastValue);
    }

    private static List<Mutation> createBatch(int number) {
        return List.of(Mutation.put(BILLING, createValue(number)), Mutation.put(PROFILE, createValue(number)));
    }
}
