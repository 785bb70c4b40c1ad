package io.arcstore.verification.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.Interval;
import io.arcstore.protocol.ScrubRequest;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import org.junit.jupiter.api.Test;

/** A replay stores results that the previous release cannot decode, so even the only owner of an arc must be finalized. */
class UnfinalizedSalvageTest extends OutcomeScenario {
    private static final ClusterConfig CONFIG = ClusterConfig.of(6, 1);

    UnfinalizedSalvageTest() {
        super(CONFIG.withSettings(CONFIG.settings().withReplicationFactor(1)));
    }

    @Test
    void singleOwnerAcceptsNoLossBeforeTheFinalization() {
        client.put(PROFILE, OLD_VALUE).awaitValue();
        restartOwnersBeforeFinalization();
        getDisk("n1").getStore().injectDamage(0, Interval.ofDocument(inspector.getPosition(PROFILE)));
        callNode("n1", new ScrubRequest.VerifyFiles());

        assertThatThrownBy(() -> callNode("n1", new ScrubRequest.RepairDamage(/* acceptsLoss= */ true)))
                .hasMessageContaining("cluster finalize-upgrade");

        assertThat(getCounter("n1", "emptied_ranges")).isZero();
        finalizeUpgradeOnOwners();
        callNode("n1", new ScrubRequest.RepairDamage(/* acceptsLoss= */ true));
        assertThat(getCounter("n1", "emptied_ranges")).isEqualTo(1);
        client.delete(PROFILE).awaitValue();
    }
}
