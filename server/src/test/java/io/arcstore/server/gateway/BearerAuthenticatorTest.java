package io.arcstore.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.AccessToken;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.ClusterState;
import io.arcstore.model.History;
import io.arcstore.model.TokenText;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BearerAuthenticatorTest {
    private static final String OLD_TOKEN = TokenText.formatToken(1, "a".repeat(64));
    private static final String UNKNOWN_TOKEN = TokenText.formatToken(100, "b".repeat(64));

    private Topology topology = createTopology(9, List.of());
    private boolean isRevoked;

    @ParameterizedTest
    @ValueSource(longs = {4, 9})
    void revocationAppliesAfterARecoveryThatRepeatsEpochs(long revocationEpoch) {
        BearerAuthenticator authenticator = new BearerAuthenticator(createClient(), "own");
        assertThat(authenticator.authenticate("Bearer " + OLD_TOKEN)).isCompleted();

        topology = createTopology(revocationEpoch, List.of(new History.Recovery(3, 7, 1, 1, true)));
        isRevoked = true;
        // A token of a later epoch makes the gateway fetch the topology at once.
        assertThat(authenticator.authenticate("Bearer " + UNKNOWN_TOKEN)).isCompletedExceptionally();

        assertThat(authenticator.authenticate("Bearer " + OLD_TOKEN)).isCompletedExceptionally();
    }

    private ArcstoreClient createClient() {
        return (ArcstoreClient) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ArcstoreClient.class}, (_, method, _) -> {
                    if (method.getName().equals("fetchTopologyAsync")) {
                        return CompletableFuture.completedFuture(topology);
                    }
                    return isRevoked
                            ? CompletableFuture.failedFuture(TokenText.createRefusal())
                            : CompletableFuture.completedFuture(AccessToken.ROOT);
                });
    }

    static Topology createTopology(long epoch, List<History.Recovery> recoveries) {
        ClusterState cluster = new ClusterState(epoch, ClusterSettings.DEFAULT, List.of(), List.of(), List.of())
                .copyWith(copy -> {
                    copy.version = null;
                    copy.recoveries = recoveries;
                });
        return Topology.create(new TopologyDelta("cluster", 0, epoch, cluster, List.of()));
    }
}
