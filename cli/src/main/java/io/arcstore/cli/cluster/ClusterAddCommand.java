package io.arcstore.cli.cluster;

import io.arcstore.cli.console.PlanPrinter;
import io.arcstore.client.options.ClusterFile;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "add",
        description = "Start more local nodes and add them to the cluster. Returns while data still moves.")
public final class ClusterAddCommand extends LocalClusterCommand {
    @Option(names = "--nodes", paramLabel = "N", description = "The number of nodes to add. Default: ${DEFAULT-VALUE}.")
    private int nodeCount = 1;

    @Option(
            names = "--zone",
            paramLabel = "Z",
            description = "The zone of the new nodes. Default: for each, the zone with the fewest nodes.")
    private @Nullable String zone;

    @Option(
            names = "--weight",
            paramLabel = "W",
            description = "The weight of each new node. Default: ${DEFAULT-VALUE}.")
    private double weight = 1;

    @Option(names = "--dry-run", description = "Print the plan and its bytes; start and change nothing.")
    private boolean isDryRun;

    @Override
    public Integer call() throws IOException {
        requireRange(command, "--nodes", nodeCount, 1, MAX_NODE_COUNT);
        if (isDryRun) {
            PlanPrinter.printPreview(new LocalCluster(directory).previewAddition(nodeCount, zone, weight), output);
            return ExitCode.OK;
        }
        List<ClusterFile.Node> nodes = new LocalCluster(directory).addNodes(nodeCount, zone, weight);
        printNodes(
                ClusterFile.load(directory),
                nodes,
                "Data is moving to the new nodes; 'arcstore cluster wait' returns when it has.");
        return ExitCode.OK;
    }
}
