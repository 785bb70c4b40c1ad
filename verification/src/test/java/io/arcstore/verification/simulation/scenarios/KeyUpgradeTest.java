package io.arcstore.verification.simulation.scenarios;

import static io.arcstore.verification.simulation.environment.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Release;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.LegacyWritePath;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A key from before an arc logs change sets is in its results, and has no row. */
@LegacyWritePath
class KeyUpgradeTest extends Scenario {
    @Test
    void oldKeyStaysValidUntilItExpires() {
        List<Mutation> mutations = List.of(Mutation.put(PROFILE, OLD_VALUE));
        long version = client.write(mutations, "key").awaitValue();
        operator.requestFinalization(Release.CURRENT).awaitValue();
        cluster.waitUntil(
                "the arc logs change sets",
                () -> inspector.findReplica("n1", ARC_ID).findMachine().usesChangeSets());
        client.put(PROFILE, NEW_VALUE).awaitValue();
        cluster.runFor(590 * SECOND);

        assertThat(client.repeatBatch(client.createOperations(mutations, "key"))
                        .awaitValue()
                        .version())
                .isEqualTo(version);
        assertThat(client.awaitJson(PROFILE)).isEqualTo(NEW_VALUE);
        cluster.runFor(120 * SECOND);
        assertThat(client.write(List.of(Mutation.put(PROFILE, createValue(1))), "key")
                        .awaitValue())
                .isGreaterThan(version);
    }
}
