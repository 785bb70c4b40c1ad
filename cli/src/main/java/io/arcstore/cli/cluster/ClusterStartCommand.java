package io.arcstore.cli.cluster;

import io.arcstore.client.options.ClusterFile;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "start",
        description = "Start a local cluster and its gateway, or restart its processes that are not running.")
public final class ClusterStartCommand extends LocalClusterCommand {
    private static final int DEFAULT_NODE_COUNT = 3;

    @Option(names = "--nodes", paramLabel = "N", description = "The number of nodes of a new cluster. Default: 3.")
    private @Nullable Integer nodeCount;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "The port of the gateway of a new cluster; node i listens on P+i. Default: ${DEFAULT-VALUE}.")
    private int basePort = 7400;

    @Option(
            names = "--zones",
            paramLabel = "Z",
            description = "The number of zones of a new cluster, named z1, z2 and so on. Default: ${DEFAULT-VALUE}.")
    private int zoneCount = 1;

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            converter = MemorySize.class,
            description = "The memory of each node from now on. Default: a share of half the machine, 512m to 4g.")
    private @Nullable String memory;

    @Option(names = "--tls", description = "Make the nodes of a new cluster use TLS, as they do on separate machines.")
    private boolean usesTls;

    @Mixin
    private final CreationOptions creation = new CreationOptions();

    @Override
    public Integer call() throws IOException {
        int count = Objects.requireNonNullElse(nodeCount, DEFAULT_NODE_COUNT);
        requireRange(command, "--nodes", count, 1, MAX_NODE_COUNT);
        requireRange(command, "--zones", zoneCount, 1, MAX_NODE_COUNT);
        requireRange(command, "--base-port", basePort, 1, MAX_PORT - count);
        LocalCluster cluster = new LocalCluster(directory);
        cluster.setUsesTls(usesTls);
        ClusterFile file = ClusterFile.exists(directory)
                ? cluster.restartCluster(creation, memory)
                : cluster.createCluster(count, basePort, zoneCount, creation, memory);
        if (nodeCount != null && nodeCount != file.nodes().size()) {
            System.err.println("The cluster already exists with " + file.nodes().size()
                    + " nodes; 'arcstore cluster add' adds more.");
        }
        printNodes(
                file,
                file.nodes(),
                "The gateway serves " + file.gateway() + "; its token is in " + directory.resolve(ClusterFile.FILE_NAME)
                        + ".");
        return ExitCode.OK;
    }
}
