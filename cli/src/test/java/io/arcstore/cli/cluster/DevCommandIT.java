package io.arcstore.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.PortRange;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClientOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Timeout(180)
class DevCommandIT {
    private static final String DOCUMENT_PATH = "/v1/documents/users/1/profile";

    @AutoClose
    private final HttpClient http = HttpClient.newHttpClient();

    private final List<Process> processes = new ArrayList<>();
    private final Path directory;
    private final Path temporaryDirectory;

    private record Server(Process process, String url, String token, String seed) {}

    DevCommandIT(@TempDir Path directory) throws IOException {
        this.directory = directory;
        temporaryDirectory = Files.createDirectory(directory.resolve("tmp"));
    }

    @AfterEach
    void killProcesses() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }

    @Test
    void temporaryDataServesBothProtocolsAndIsDeletedAfterSigterm() throws Exception {
        Server server = startServer();
        assertThat(sendRequest(server, "PUT", DOCUMENT_PATH, "1").statusCode()).isEqualTo(200);
        try (ArcstoreClient client = ArcstoreClient.connect(ClientOptions.of(List.of(server.seed()), server.token()))) {
            assertThat(client.get("users/1/profile").orElseThrow().getJson()).isEqualTo("1".getBytes(UTF_8));
        }
        assertThat(temporaryDirectory).isNotEmptyDirectory();

        server.process().toHandle().destroy();
        assertThat(server.process().waitFor()).isZero();
        assertThat(server.process().inputReader().readLine()).isNull();
        assertThat(temporaryDirectory).isEmptyDirectory();
    }

    @Test
    void endOfInputStopsTheServerOnRequest() throws Exception {
        Server server = startServer("--stop-at-end-of-input");
        server.process().getOutputStream().close();
        assertThat(server.process().waitFor()).isZero();
        assertThat(temporaryDirectory).isEmptyDirectory();
    }

    @Test
    void resetDeletesDocumentsAndIdempotencyKeys() throws Exception {
        Server server = startServer();
        for (String document : List.of("1", "2")) {
            assertThat(sendRequest(server, "PUT", DOCUMENT_PATH, document).statusCode())
                    .isEqualTo(200);
            assertThat(sendRequest(server, "GET", DOCUMENT_PATH, "").body()).isEqualTo(document);
            assertThat(sendRequest(server, "POST", "/dev/reset", "").statusCode())
                    .isEqualTo(200);
            assertThat(sendRequest(server, "GET", DOCUMENT_PATH, "").statusCode())
                    .isEqualTo(404);
        }
    }

    @Test
    void resetNeedsAnAdminToken() throws Exception {
        Server server = startServer();
        String created = CommandResult.run(
                        Map.of("ARCSTORE_TOKEN", server.token()),
                        List.of("token", "create", "app", "--role", "write", "--seeds", server.seed(), "--json"))
                .requireSuccess();
        String token = JsonMapper.shared().readTree(created).get("token").asString();
        Server limited = new Server(server.process(), server.url(), token, server.seed());
        assertThat(sendRequest(limited, "POST", "/dev/reset", "").statusCode()).isEqualTo(403);
    }

    @Test
    void directoryKeepsDataThroughAKillAndRefusesResetsAndASecondServer() throws Exception {
        try (PortRange ports = PortRange.reserve()) {
            String data = directory.resolve("data").toString();
            Server first = startServer("--directory", data, "--port", String.valueOf(ports.getPort(0)));
            assertThat(first.url()).isEqualTo("http://" + ports.getAddress(0));
            assertThat(sendRequest(first, "PUT", DOCUMENT_PATH, "7").statusCode())
                    .isEqualTo(200);
            assertThat(sendRequest(first, "POST", "/dev/reset", "").statusCode())
                    .isEqualTo(403);
            CommandResult.run(Map.of(), List.of("dev", "--directory", data, "--port", "0"))
                    .requireFailure(1, "in use by another process");
            first.process().destroyForcibly().waitFor();

            Server second = startServer("--directory", data);
            assertThat(List.of(second.url(), second.token())).containsExactly(first.url(), first.token());
            assertThat(CommandResult.run(Map.of(), List.of("get", "users/1/profile", "--directory", data))
                            .requireSuccess())
                    .isEqualTo("7");
        }
    }

    @Test
    void occupiedPortIsReportedAndLeavesNoData() throws Exception {
        try (ServerSocket occupied = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            String port = String.valueOf(occupied.getLocalPort());
            CommandResult.run(createBuilder("--port", port)).requireFailure(1, "cannot listen on 127.0.0.1:" + port);
            assertThat(temporaryDirectory).isEmptyDirectory();
        }
    }

    private ProcessBuilder createBuilder(String... options) {
        return CommandResult.createBuilder(
                Map.of("ARCSTORE_JAVA_OPTIONS", "-Djava.io.tmpdir=" + temporaryDirectory),
                Stream.concat(Stream.of("dev", "--json"), Stream.of(options)).toList());
    }

    private Server startServer(String... options) throws IOException {
        Process process = createBuilder(options)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        processes.add(process);
        JsonNode access = JsonMapper.shared().readTree(process.inputReader().readLine());
        return new Server(
                process,
                access.required("url").asString(),
                access.required("token").asString(),
                access.requiredAt("/seeds/0").asString());
    }

    /** Every request has the same idempotency key. */
    private HttpResponse<String> sendRequest(Server server, String method, String path, String body) throws Exception {
        return http.send(
                HttpRequest.newBuilder(URI.create(server.url() + path))
                        .version(HttpClient.Version.HTTP_1_1)
                        .method(method, HttpRequest.BodyPublishers.ofString(body))
                        .header("Authorization", "Bearer " + server.token())
                        .header("Idempotency-Key", "key")
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }
}
