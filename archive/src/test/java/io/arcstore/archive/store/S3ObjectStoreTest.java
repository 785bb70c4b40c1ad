package io.arcstore.archive.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.arcstore.model.ArchiveLocation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks which credentials go to which endpoint. Both endpoints are paths of one mock server on the loopback interface. */
class S3ObjectStoreTest {
    private static final String LOOPBACK_ADDRESS = "127.0.0.1";

    private record ReceivedRequest(String path, String accessKeyId, String sessionToken) {}

    private final List<ReceivedRequest> requests = new CopyOnWriteArrayList<>();
    private HttpServer server;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(
                new InetSocketAddress(InetAddress.ofLiteral(LOOPBACK_ADDRESS), 0), 0, "/", exchange -> {
                    requests.add(new ReceivedRequest(
                            exchange.getRequestURI().getPath(),
                            exchange.getRequestHeaders()
                                    .getFirst("Authorization")
                                    .replaceFirst(".*Credential=([^/]*)/.*", "$1"),
                            exchange.getRequestHeaders().getFirst("X-Amz-Security-Token")));
                    exchange.sendResponseHeaders(200, -1);
                    exchange.close();
                });
        server.start();
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void credentialsOfTheNodeAreNotSentToTheEndpointOfTheCaller() {
        Map<String, String> caller = Map.of("AWS_ENDPOINT_URL", getEndpoint("caller"));
        Map<String, String> nodeWithoutEndpoint = new HashMap<>(createEnvironment("node"));
        nodeWithoutEndpoint.remove("AWS_ENDPOINT_URL");

        for (Map<String, String> node : List.of(createEnvironment("node"), nodeWithoutEndpoint)) {
            assertThatThrownBy(() -> readObject(caller, node))
                    .hasMessageContaining("AWS_ENDPOINT_URL of the command differs");
        }
        assertThat(requests).isEmpty();
    }

    @Test
    void credentialsOfTheNodeAreSentToItsOwnEndpoint() throws IOException {
        readObject(Map.of("AWS_ENDPOINT_URL", getEndpoint("node")), createEnvironment("node"));

        assertThat(requests).containsOnly(new ReceivedRequest("/node/bucket/object", "node-id", "node-token"));
    }

    @Test
    void locationWithoutAnEndpointOrCredentialsGetsThoseOfTheNode() {
        Map<String, String> node = createEnvironment("node");

        assertThat(ArchiveLocation.parse("s3://bucket", null, Map.of()).resolveCredentials(node))
                .isEqualTo(ArchiveLocation.parse("s3://bucket", null, node));
    }

    @Test
    void credentialsOfTheCallerAreSentToItsEndpoint() throws IOException {
        readObject(createEnvironment("caller"), createEnvironment("node"));

        assertThat(requests).containsOnly(new ReceivedRequest("/caller/bucket/object", "caller-id", "caller-token"));
    }

    private static void readObject(Map<String, String> callerEnvironment, Map<String, String> nodeEnvironment)
            throws IOException {
        ArchiveLocation location = ArchiveLocation.parse("s3://bucket", null, callerEnvironment);
        try (ObjectStore store = new S3ObjectStore(location, nodeEnvironment)) {
            assertThat(store.readObject("object")).isEmpty();
        }
    }

    private Map<String, String> createEnvironment(String name) {
        return Map.of(
                "AWS_ENDPOINT_URL", getEndpoint(name),
                "AWS_ACCESS_KEY_ID", name + "-id",
                "AWS_SECRET_ACCESS_KEY", name + "-secret",
                "AWS_SESSION_TOKEN", name + "-token");
    }

    private String getEndpoint(String name) {
        return "http://" + LOOPBACK_ADDRESS + ":" + server.getAddress().getPort() + "/" + name;
    }
}
