package io.arcstore.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.cli.CommandResult;
import io.arcstore.cli.PortRange;
import io.arcstore.client.ClientOptions;
import io.arcstore.model.ClusterSettings;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Creations of a cluster of two nodes with one replica per arc. */
class ClusterInitIT {
    private static final String TOKEN = "the-root-token-of-the-test";
    private static final ClusterSettings SETTINGS = ClusterSettings.DEFAULT.withReplicationFactor(1);
    private static final int COMMAND_COUNT = 6;

    private final List<Process> processes = new ArrayList<>();
    private PortRange ports;
    private List<String> addresses;

    @TempDir
    Path directory;

    @BeforeEach
    void startNodes() throws IOException {
        ports = PortRange.reserve();
        addresses = List.of(ports.getAddress(1), ports.getAddress(2));
        startNode(1, "first");
        startNode(2, "second");
    }

    @AfterEach
    void stopNodes() throws IOException {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
        ports.close();
    }

    @Test
    void concurrentCommandsCreateOneCluster() throws Exception {
        CyclicBarrier barrier = new CyclicBarrier(COMMAND_COUNT);
        Callable<String> command = () -> {
            try (ClusterStartup startup = openStartup()) {
                barrier.await();
                return startup.initializeCluster(addresses, SETTINGS);
            }
        };
        Set<String> clusterIds = new HashSet<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(COMMAND_COUNT)) {
            for (Future<String> result : executor.invokeAll(Collections.nCopies(COMMAND_COUNT, command))) {
                clusterIds.add(result.get());
            }
        }

        assertThat(clusterIds).hasSize(1);
    }

    @Test
    void repetitionCreatesNoArcOnANodeThatHasLostItsDisk() throws IOException {
        try (ClusterStartup startup = openStartup()) {
            startup.initializeCluster(addresses, SETTINGS);
            startup.awaitArcs(addresses);
            processes.getLast().destroyForcibly().onExit().join();
            startNode(2, "empty");
            startup.awaitNodes(addresses, _ -> true);

            assertThatThrownBy(() -> startup.initializeCluster(addresses, SETTINGS))
                    .hasMessageContaining("is missing on n2");
        }
    }

    private ClusterStartup openStartup() {
        ClusterStartup startup = new ClusterStartup(ClientOptions.of(addresses, TOKEN), () -> {});
        startup.awaitNodes(addresses, _ -> true);
        return startup;
    }

    private void startNode(int number, String directoryName) throws IOException {
        Path data = directory.resolve(directoryName);
        List<String> arguments = List.of(
                "node",
                "run",
                "--memory=512m",
                "--data-directory=" + data,
                "--id=n" + number,
                "--address=" + ports.getAddress(number));
        processes.add(CommandResult.createBuilder(Map.of("ARCSTORE_TOKEN", TOKEN), arguments)
                .redirectError(new File(data + ".log"))
                .start());
    }
}
