package io.arcstore.cli.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessEnvironmentIT {
    @TempDir
    Path directory;

    /** Not even root can create a file in /proc, as on a read-only or, for a library, a noexec mount. */
    @Test
    void nodeAndGatewayServeWithoutAUsableTemporaryDirectory() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, 1, "--tls")) {
            restartCluster(
                    cluster, Map.of("ARCSTORE_JAVA_OPTIONS", "-Djava.io.tmpdir=/proc -Dio.netty.native.workdir=/proc"));

            cluster.run("put", "users/1", "1").requireSuccess();
        }
    }

    /** Java and RocksDB report a full disk only by the text of strerror, which glibc translates by this variable. */
    @Test
    void nodeDoesNotInheritTheLanguageOfErrorMessages() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, 1)) {
            restartCluster(cluster, Map.of("LANGUAGE", "de", "TZ", "Europe/Berlin"));

            assertThat(Files.readString(Path.of("/proc/" + cluster.getNode("n1").pid(), "environ"), ISO_8859_1)
                            .split("\0", -1))
                    .filteredOn(variable -> variable.matches("(LANGUAGE|TZ)=.*"))
                    .containsExactly("TZ=Europe/Berlin");
        }
    }

    private void restartCluster(TestCluster cluster, Map<String, String> environment) {
        cluster.run("cluster", "stop").requireSuccess();
        CommandResult.run(environment, List.of("cluster", "start", "--directory=" + directory))
                .requireSuccess();
    }
}
