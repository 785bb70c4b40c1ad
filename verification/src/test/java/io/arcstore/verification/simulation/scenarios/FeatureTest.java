package io.arcstore.verification.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.ClusterVersion;
import io.arcstore.model.Feature;
import io.arcstore.model.Release;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import org.junit.jupiter.api.Test;

class FeatureTest extends Scenario {
    FeatureTest() {
        super(ClusterConfig.of(6, 1).withRelease(Release.MINIMUM));
    }

    @Test
    void finalizationEnablesOnlyTheFeaturesOfItsTarget() {
        assertThat(cluster.getTopology().getCluster().getVersion()).isEqualTo(ClusterVersion.of(Release.MINIMUM));

        for (Release target : new Release[] {Release.CURRENT, Release.WITH_UNFINISHED_FEATURES}) {
            assertThat(operator.requestFinalization(target).awaitValue())
                    .isInstanceOf(ControllerResponse.Committed.class);

            for (Feature feature : Feature.values()) {
                assertThat(cluster.getTopology().isEnabled(feature))
                        .as(feature.name())
                        .isEqualTo(feature.getFormatVersion() <= target.formatVersion());
            }
        }
    }
}
