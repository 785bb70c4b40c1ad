package io.arcstore.cli.cluster;

import io.arcstore.cli.console.OutputOptions;
import io.arcstore.client.ClientOptions;
import io.arcstore.client.options.ClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
        name = "init",
        description = "Create a cluster from running, empty nodes. --seeds lists all of them. It is safe to repeat.")
public final class ClusterInitCommand implements Callable<Integer> {
    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private final CreationOptions creation = new CreationOptions();

    @Mixin
    private final OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException {
        ClientOptions options = cluster.toClientOptions().withClusterId(null);
        List<String> addresses = options.seeds();
        try (ClusterStartup startup = new ClusterStartup(options, () -> {})) {
            System.err.println("Waiting for " + addresses.size() + " nodes...");
            startup.awaitNodes(addresses, _ -> true);
            String clusterId = startup.initializeCluster(addresses, creation.toSettings(addresses.size()));
            Optional<Path> directory = cluster.findDirectory();
            if (directory.isPresent()) {
                new ClusterDirectory(directory.get()).updateFile(file -> file.withClusterId(clusterId));
            }
            startup.awaitArcs(addresses);
            output.printResult(
                    writer -> writer.addString("cluster_id", clusterId).addLong("node_count", addresses.size()),
                    () -> "Cluster " + clusterId + " serves on " + addresses.size() + " nodes.");
        }
        return ExitCode.OK;
    }
}
