package io.arcstore.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.cli.TestCluster;
import io.arcstore.cli.data.GatewayClient;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class TokenExpiryIT {
    private static final String PATH = "/v1/documents/users/1";

    @TempDir
    private Path directory;

    @Test
    void expiredTokenIsRefusedOnOpenConnectionsOfEveryInterface() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, 1);
                ArcstoreClient root = cluster.connect()) {
            root.put("users/1", new byte[] {'1'});
            assertThat(cluster.run("token", "create", "zero", "--role=read", "--expires-in=0s")
                            .exitCode())
                    .isNotZero();
            // On a slow machine the token can expire before its first use.
            long lifetimeSeconds = 6;
            while (!checkExpiry(cluster, lifetimeSeconds)) {
                lifetimeSeconds *= 2;
            }
            assertThat(cluster.run("token", "list").requireSuccess())
                    .contains("(expired)")
                    .doesNotContain("zero");
        }
    }

    /** Returns false if the token expired before every connection had used it. */
    private boolean checkExpiry(TestCluster cluster, long lifetimeSeconds) throws IOException {
        ClusterFile file = cluster.getFile();
        String name = "temporary" + lifetimeSeconds;
        Instant earliestExpiry = Instant.now().plusSeconds(lifetimeSeconds - 1);
        String token = cluster.run("token", "create", name, "--role=read", "--expires-in=" + lifetimeSeconds + "s")
                .requireSuccess()
                .strip();
        try (ArcstoreClient client = connectClient(file, token);
                GatewayClient gateway = new GatewayClient(file.gateway(), token);
                GatewayClient node =
                        new GatewayClient("http://" + cluster.getNode("n1").address(), token)) {
            try {
                assertThat(client.get("users/1")).isPresent();
                gateway.fetchJson("GET", PATH, "");
                node.fetchJson("GET", PATH, "");
            } catch (ArcstoreException | AssertionError failure) {
                if (Instant.now().isBefore(earliestExpiry)) {
                    throw failure;
                }
                return false;
            }
            JsonNode listed = JsonMapper.shared()
                    .readTree(cluster.run("token", "list", "--json").requireSuccess())
                    .get("tokens")
                    .valueStream()
                    .toList()
                    .getLast();
            Instant expiry = Instant.parse(listed.get("expires_at").asString());
            assertThat(Instant.parse(listed.get("created_at").asString()))
                    .isEqualTo(expiry.minusSeconds(lifetimeSeconds));

            TestCluster.waitUntil("the token expires", () -> Instant.now().isAfter(expiry));

            String message = "token '" + name + "' expired at " + expiry;
            for (GatewayClient http : List.of(gateway, node)) {
                HttpResponse<String> response = http.sendRequest("GET", PATH, "");
                assertThat(response.statusCode()).isEqualTo(401);
                assertThat(response.body()).contains(message);
            }
            assertRefused(client, message);
            try (ArcstoreClient newClient = connectClient(file, token)) {
                assertRefused(newClient, message);
            }
            return true;
        }
    }

    private ArcstoreClient connectClient(ClusterFile file, String token) {
        return ArcstoreClient.open(file.toClientOptions(directory, token).withReadTimeout(Duration.ofSeconds(60)));
    }

    private static void assertRefused(ArcstoreClient client, String message) {
        assertThatThrownBy(() -> client.get("users/1"))
                .hasMessageContaining(message)
                .isInstanceOfSatisfying(
                        ArcstoreException.class,
                        refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.UNAUTHENTICATED));
    }
}
