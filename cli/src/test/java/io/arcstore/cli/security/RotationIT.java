package io.arcstore.cli.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.cli.TestCluster;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the runbook in docs/operating/security.md. */
class RotationIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    @TempDir
    private Path directory;

    @Test
    void rotationFailsNoRequestAndEndsTheOldCredentials() throws IOException {
        try (TlsDeployment deployment = new TlsDeployment(directory, 3)) {
            deployment.startNodes();
            deployment.startGateway();
            String token = deployment.createToken("shop");
            String oldRootToken = deployment.readRootToken();
            Path caFile = deployment.getAuthority().resolve("ca.crt");
            TestCluster.waitUntil(
                    "the gateway listens",
                    () -> deployment.readLog(TlsDeployment.GATEWAY).contains("listens"));
            try (ArcstoreClient client = ArcstoreClient.connect(deployment.getClientOptions(token));
                    ArcstoreClient oldRoot = ArcstoreClient.connect(deployment.getClientOptions(oldRootToken));
                    Traffic _ = new Traffic(number -> verifyNativePage(client, number))) {
                deployment.runWithAuthority("certificates", "rotate", "add").requireSuccess();
                deployment
                        .runWithAuthority("certificates", "rotate", "retire")
                        .requireFailure(1, "the last step was 'add'");
                deployment.copyFiles("n2");
                deployment.runWithAuthority("certificates", "rotate", "switch").requireFailure(1, ": n1, n3");
                deployment.copyAllFiles();

                SSLContext oldPeer = TlsConnections.createContext(caFile, directory.resolve("n1"));
                String firstNode = deployment.getSeeds().getFirst();
                try (HttpClient https = createHttpsClient(caFile);
                        Traffic _ = new Traffic(
                                number -> verifyHttpPage(https, deployment.getGatewayUrl(), token, "users", number));
                        Traffic _ = new Traffic(
                                number -> verifyHttpPage(https, "https://" + firstNode, token, "visitors", number))) {
                    deployment
                            .runWithAuthority("certificates", "rotate", "switch")
                            .requireSuccess();
                    // The restarted node opens all its connections while the others are one step behind.
                    deployment.copyFiles("n2");
                    deployment.startNode(2, Map.of());
                    TestCluster.waitUntil(
                            "the client trusts the new certificate",
                            () -> client.callNode("n2", new Request.GetTopology(0), TIMEOUT)
                                    instanceof Response.TopologyResult);
                    TestCluster.waitUntil(
                            "n2 is ready",
                            () -> sendRequest(
                                                    https,
                                                    "GET",
                                                    "https://"
                                                            + deployment
                                                                    .getSeeds()
                                                                    .get(1) + "/ready",
                                                    token,
                                                    "")
                                            .statusCode()
                                    == 200);
                    Files.writeString(deployment.getGatewayTokenFile(), deployment.createToken("second-gateway"));
                    deployment.copyAllFiles();
                    deployment
                            .runWithAuthority("certificates", "rotate", "retire")
                            .requireSuccess();
                    oldRoot.put("admins/1", new byte[] {'1'});

                    try (Socket socket = TlsConnections.openSocket(oldPeer, firstNode)) {
                        socket.setSoTimeout((int) TIMEOUT.toMillis());
                        assertThat(TlsConnections.isPeerAccepted(socket, oldRootToken))
                                .isTrue();
                        deployment.copyAllFiles();
                        assertThat(socket.getInputStream().read()).isEqualTo(-1);
                    }
                    deployment.runWithAuthority("certificates", "check").requireSuccess();
                    TestCluster.waitUntil(
                            "the gateway has its new token",
                            () -> deployment.readLog(TlsDeployment.GATEWAY).contains("new token"));
                    deployment
                            .runAsRoot("token", "revoke", TlsDeployment.GATEWAY)
                            .requireSuccess();
                }

                assertThatThrownBy(() -> oldRoot.get("admins/1"))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
                try (Socket socket = TlsConnections.openSocket(oldPeer, firstNode);
                        HttpClient https = createHttpsClient(caFile)) {
                    assertThat(TlsConnections.isPeerAccepted(socket, deployment.readRootToken()))
                            .isFalse();
                    verifyHttpPage(https, deployment.getGatewayUrl(), token, "users", 0);
                    verifyHttpPage(https, "https://" + firstNode, token, "visitors", 0);
                }
            }
        }
    }

    @Test
    void localClusterAcceptsBothRootTokensUntilTheLastStep() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 1, "--tls");
                HttpClient http = HttpClient.newBuilder()
                        .proxy(HttpClient.Builder.NO_PROXY)
                        .build()) {
            String url = cluster.getFile().gateway();
            String oldToken = cluster.getFile().token();
            Path caFile = cluster.getDirectory().resolve("certificates/ca.crt");
            String authority = Files.readString(caFile);
            cluster.run("certificates", "rotate", "retire").requireFailure(1, "no rotation is in progress");
            try (Traffic _ = new Traffic(number -> verifyHttpPage(http, url, oldToken, "users", number))) {
                cluster.run("certificates", "rotate", "add", "--token-only").requireSuccess();
                cluster.run("certificates", "rotate", "switch").requireSuccess();
                cluster.run("certificates", "rotate", "switch").requireSuccess();
                cluster.run("certificates", "check").requireSuccess();
            }
            String newToken = cluster.getFile().token();
            try (Traffic _ = new Traffic(number -> verifyHttpPage(http, url, newToken, "users", number))) {
                cluster.run("certificates", "rotate", "retire").requireSuccess();
                cluster.run("certificates", "check").requireSuccess();
            }
            assertThat(sendRequest(http, "GET", url + "/v1/documents/users/0", oldToken, "")
                            .statusCode())
                    .isEqualTo(401);
            assertThat(caFile).hasContent(authority);
        }
    }

    @Test
    void tokenFileOverridesTheEnvironmentAndAMismatchedKeyIsNotLoaded() throws IOException {
        try (TlsDeployment deployment = new TlsDeployment(directory, 1)) {
            deployment.startNodes();
            String oldToken = deployment.readRootToken();
            String newToken = Secrets.generateSecret();
            Files.writeString(directory.resolve("n1/root.token"), newToken);
            // Some authorities deliver the certificate and the key in one file.
            Files.writeString(
                    directory.resolve("n1/tls.crt"),
                    Files.readString(directory.resolve("n1/tls.key")),
                    StandardOpenOption.APPEND);
            deployment.startNode(1, Map.of("ARCSTORE_TOKEN", oldToken));
            TestCluster.waitUntil(
                    "the node listens", () -> deployment.readLog("n1").contains("serves"));

            Files.writeString(directory.resolve("n1/tls.key"), Files.readString(directory.resolve("gateway/tls.key")));
            TestCluster.waitUntil(
                    "the node reports the key", () -> deployment.readLog("n1").contains("do not match"));

            ArcstoreClient.connect(deployment.getClientOptions(newToken)).close();
            assertThatThrownBy(() -> ArcstoreClient.connect(deployment.getClientOptions(oldToken)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
            assertThat(deployment.readLog("n1")).contains("ARCSTORE_TOKEN").doesNotContain(oldToken, newToken);
        }
    }

    private static void verifyNativePage(ArcstoreClient client, long number) {
        String root = "sellers/" + number % 1000;
        byte[] json = Long.toString(number).getBytes(UTF_8);
        client.put(root + "/profile", json);
        assertThat(client.readSubtree(root, 10, null)
                        .subrings()
                        .getFirst()
                        .documents()
                        .getFirst()
                        .getJson())
                .isEqualTo(json);
    }

    private static void verifyHttpPage(HttpClient http, String url, String token, String collection, long number) {
        String root = collection + "/" + number % 1000;
        assertThat(sendRequest(http, "PUT", url + "/v1/documents/" + root + "/profile", token, Long.toString(number))
                        .body())
                .startsWith("{\"version\"");
        assertThat(sendRequest(http, "POST", url + "/v1/read", token, "{\"coordinate\":\"" + root + "\"}")
                        .body())
                .contains("\"document\":" + number + "}");
    }

    private static HttpResponse<String> sendRequest(
            HttpClient http, String method, String url, String token, String body) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url))
                .version(HttpClient.Version.HTTP_1_1)
                .timeout(TIMEOUT)
                .header("Authorization", "Bearer " + token)
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
    }

    private static HttpClient createHttpsClient(Path caFile) throws IOException {
        return HttpClient.newBuilder()
                .proxy(HttpClient.Builder.NO_PROXY)
                .sslContext(TlsConnections.createContext(caFile, null))
                .build();
    }

    /** Repeats an action with increasing numbers. Closing it throws the first failure. */
    private static final class Traffic implements AutoCloseable {
        /** Enough to reach every node after the last change. */
        private static final int FINAL_ITERATION_COUNT = 50;

        private final AtomicLong iterationCount = new AtomicLong();
        private final AtomicLong maxIterationCount = new AtomicLong(Long.MAX_VALUE);
        private final CompletableFuture<Void> completion;

        Traffic(LongConsumer action) {
            completion = CompletableFuture.runAsync(
                    () -> {
                        while (iterationCount.get() < maxIterationCount.get()) {
                            action.accept(iterationCount.incrementAndGet());
                        }
                    },
                    Thread::startVirtualThread);
        }

        @Override
        public void close() {
            maxIterationCount.set(iterationCount.get() + FINAL_ITERATION_COUNT);
            completion.join();
        }
    }
}
