package io.arcstore.cli.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.TestCluster;
import io.arcstore.client.Addresses;
import io.arcstore.client.options.ClusterFile;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessEnvironmentIT {
    private static final int MAX_OPEN_FILES = 1024;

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

    @Test
    void idleConnectionsLeaveDescriptorsForFilesAndOtherClients() throws IOException {
        List<Socket> idleSockets = new ArrayList<>();
        try (TestCluster cluster = TestCluster.start(directory, 1)) {
            cluster.run("cluster", "stop").requireSuccess();
            ProcessBuilder start = cluster.createBuilder(TestCluster.LAUNCHER, "cluster", "start");
            start.command().addAll(0, List.of("bash", "-c", "ulimit -n " + MAX_OPEN_FILES + " && exec \"$@\"", "bash"));
            CommandResult.run(start).requireSuccess();
            ClusterFile.Node node = cluster.getNode("n1");
            URI gateway = URI.create(cluster.getFile().gateway());

            for (InetSocketAddress address : List.of(
                    Addresses.resolveAddress(node.address()),
                    new InetSocketAddress(gateway.getHost(), gateway.getPort()))) {
                for (int index = 0; index < MAX_OPEN_FILES + 76; index++) {
                    idleSockets.add(new Socket(address.getAddress(), address.getPort()));
                }
            }

            URLConnection health = gateway.resolve("/health").toURL().openConnection();
            health.setReadTimeout(60_000);
            health.getInputStream().close();
            cluster.run("put", "users/1", "1").requireSuccess();
            assertThat(cluster.readLog("n1") + cluster.readLog("gateway")).doesNotContain("Too many open files");
        } finally {
            for (Socket socket : idleSockets) {
                socket.close();
            }
        }
    }

    private void restartCluster(TestCluster cluster, Map<String, String> environment) {
        cluster.run("cluster", "stop").requireSuccess();
        CommandResult.run(environment, List.of("cluster", "start", "--directory=" + directory))
                .requireSuccess();
    }
}
