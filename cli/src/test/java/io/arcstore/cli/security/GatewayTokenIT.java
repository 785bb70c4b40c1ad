package io.arcstore.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.TestCluster;
import io.arcstore.cli.data.GatewayClient;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewayTokenIT {
    @Test
    void gatewayAdoptsANewTokenAfterItsOnlySeedHasStopped(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 3)) {
            Path tokenFile = directory.resolve("gateway.token");
            String newToken =
                    cluster.run("token", "create", "new", "--role=write").requireSuccess();
            Files.writeString(tokenFile, cluster.getFile().token());
            Process gateway = CommandResult.createBuilder(
                            Map.of(),
                            List.of(
                                    "gateway",
                                    "run",
                                    "--port=0",
                                    "--token-file=" + tokenFile,
                                    "--seeds=" + cluster.getNode("n3").address()))
                    .redirectErrorStream(true)
                    .redirectOutput(directory.resolve("gateway.log").toFile())
                    .start();
            try (GatewayClient http = new GatewayClient(
                    awaitLogLine(directory, "listens on "), cluster.getFile().token())) {
                http.fetchJson("PUT", "/v1/documents/users/1", "1");
                cluster.stopNode("n3", "KILL");

                Files.writeString(tokenFile, newToken);

                awaitLogLine(directory, "The gateway uses its new token");
                assertThat(http.sendRequest("GET", "/v1/documents/users/1", "").body())
                        .contains("UNAUTHENTICATED", "accepts a root token only if it runs with that token");
            } finally {
                gateway.destroyForcibly().onExit().join();
            }
        }
    }

    /** Returns what follows {@code text} on its line in the log of the gateway. */
    private static String awaitLogLine(Path directory, String text) {
        File log = directory.resolve("gateway.log").toFile();
        TestCluster.waitUntil(
                "the gateway logs '" + text + "'", () -> contentOf(log).contains(text));
        String content = contentOf(log);
        return content.substring(content.indexOf(text) + text.length())
                .lines()
                .findFirst()
                .orElse("");
    }
}
