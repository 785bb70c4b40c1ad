package io.arcstore.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.TestCluster;
import io.arcstore.cli.data.GatewayClient;
import io.arcstore.model.TokenText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class AuditLogIT {
    private static final String DOCUMENT = "\"confidential\"";

    @TempDir
    private Path directory;

    @Test
    void recordsNameTheCallerOfEveryInterfaceAndHoldNoSecret() throws IOException {
        Path clusterDirectory = directory.resolve("cluster");
        Path tokenFile = directory.resolve("shop.token");
        String rootToken;
        String token;
        try (TestCluster cluster = TestCluster.start(clusterDirectory, 1)) {
            rootToken = cluster.getFile().token();
            cluster.run("token", "create", "shop", "--role=write", "--prefix=users", "--output=" + tokenFile)
                    .requireSuccess();
            token = Files.readString(tokenFile).strip();
            callHttpApi(cluster.getFile().gateway(), token, "gateway");
            callHttpApi("http://" + cluster.getNode("n1").address(), token, "node");
            String adminToken = cluster.run("token", "create", "operator", "--role=admin")
                    .requireSuccess()
                    .strip();
            changeIndex(cluster.getFile().gateway(), adminToken, "gateway");
            changeIndex("http://" + cluster.getNode("n1").address(), adminToken, "node");
            String tokenOption = "--token-file=" + tokenFile;
            cluster.run("delete", "users/\"native\"", "--recursive", tokenOption)
                    .requireSuccess();
            assertThat(cluster.run("cluster", "set", "--rebuild-delay-millis=70000", tokenOption)
                            .exitCode())
                    .isNotZero();
            cluster.run("cluster", "set", "--rebuild-delay-millis=70000").requireSuccess();
            cluster.run("export", "users/kept", tokenOption).requireSuccess();
            cluster.run("backup", directory.resolve("backup").toString()).requireSuccess();
            cluster.run("restore", directory.resolve("backup").toString(), "--prefix=users/kept", "--overwrite")
                    .requireSuccess();
            cluster.run("index", "create", "by_total", "--pattern=users/*/orders/*", "--fields=/total")
                    .requireSuccess();
            cluster.run("index", "delete", "by_total").requireSuccess();
            cluster.run("archive", "start", directory.resolve("archive").toUri().toString())
                    .requireSuccess();
            cluster.run("archive", "stop").requireSuccess();
            cluster.run("token", "revoke", "shop").requireSuccess();
            assertThat(cluster.run("get", "users/kept", tokenOption).exitCode()).isNotZero();
        }

        List<JsonNode> nodeRecords = readRecords(clusterDirectory.resolve("nodes/n1/audit"));
        List<JsonNode> gatewayRecords = readRecords(clusterDirectory.resolve("logs/gateway-audit"));
        assertThat(nodeRecords)
                .map(AuditLogIT::summarizeRecord)
                .contains(
                        "http_request null UNAUTHENTICATED",
                        "http_request shop FORBIDDEN",
                        "create_token root OK shop",
                        "delete_subtree shop OK users/node",
                        "delete_subtree shop OK users/node/batch",
                        "delete_subtree shop OK users/\"native\"",
                        "confirm_topology shop FORBIDDEN",
                        "change_settings root OK",
                        "export shop OK",
                        "backup root OK",
                        "begin_restore root OK users/kept",
                        "end_restore root OK",
                        "create_index root OK by_total",
                        "delete_index root OK by_total",
                        "create_index operator OK node",
                        "delete_index operator OK node",
                        "start_archive root OK",
                        "stop_archive root OK",
                        "revoke_token root OK shop",
                        "connect shop UNAUTHENTICATED");
        assertThat(gatewayRecords)
                .map(AuditLogIT::summarizeRecord)
                .containsExactlyInAnyOrder(
                        "create_index operator OK gateway",
                        "delete_index operator OK gateway",
                        "delete_subtree shop OK users/gateway",
                        "delete_subtree shop OK users/gateway/batch",
                        "http_request null UNAUTHENTICATED",
                        "http_request shop FORBIDDEN");
        for (JsonNode record :
                Stream.concat(nodeRecords.stream(), gatewayRecords.stream()).toList()) {
            assertThat(Instant.parse(record.get("time").asString())).isBefore(Instant.now());
            assertThat(record.get("peer").asString()).matches("127\\.0\\.0\\.1:[0-9]+");
            assertThat(record.toString())
                    .doesNotContain(token, rootToken, TokenText.computeDigest(token), "confidential");
        }
    }

    private static void changeIndex(String url, String token, String name) {
        try (GatewayClient http = new GatewayClient(url, token)) {
            http.fetchJson(
                    "PUT", "/v1/indexes/" + name, "{\"pattern\": \"users/*/" + name + "/*\", \"fields\": [\"/a\"]}");
            http.fetchJson("DELETE", "/v1/indexes/" + name, "");
        }
    }

    private static void callHttpApi(String url, String token, String rootName) {
        try (GatewayClient http = new GatewayClient(url, token);
                GatewayClient unknown = new GatewayClient(url, "confidential")) {
            http.fetchJson("PUT", "/v1/documents/users/kept", DOCUMENT);
            http.fetchJson("DELETE", "/v1/documents/users/" + rootName + "?recursive=true", "");
            http.fetchJson("POST", "/v1/batch", """
                    {"operations": [{"op": "put", "coordinate": "users/%s", "document": %s},
                      {"op": "delete", "coordinate": "users/%s/batch", "recursive": true}]}""".formatted(rootName, DOCUMENT, rootName));
            assertThat(http.sendRequest("GET", "/v1/documents/sellers/1", "").statusCode())
                    .isEqualTo(403);
            assertThat(unknown.sendRequest("GET", "/v1/documents/users/kept", "")
                            .statusCode())
                    .isEqualTo(401);
        }
    }

    /** Returns the action, the token, the outcome, and the name or the coordinate. */
    private static String summarizeRecord(JsonNode record) {
        return String.join(
                        " ",
                        record.get("action").asString(),
                        record.get("token").asString("null"),
                        record.get("outcome").asString(),
                        record.path(record.has("name") ? "name" : "coordinate").asString(""))
                .strip();
    }

    private static List<JsonNode> readRecords(Path auditDirectory) throws IOException {
        StringBuilder lines = new StringBuilder();
        try (Stream<Path> files = Files.list(auditDirectory)) {
            for (Path file : files.toList()) {
                lines.append(Files.readString(file));
            }
        }
        return lines.toString().lines().map(JsonMapper.shared()::readTree).toList();
    }
}
