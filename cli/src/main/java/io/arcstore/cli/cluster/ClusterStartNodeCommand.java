package io.arcstore.cli.cluster;

import io.arcstore.client.options.ClusterFile;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

@Command(
        name = "start-node",
        description = "Restart one local node on its data directory. Returns when its process answers.")
public final class ClusterStartNodeCommand extends LocalClusterCommand {
    @Parameters(paramLabel = "ID", description = "The node to start.")
    private String nodeId = "";

    @Override
    public Integer call() throws IOException {
        ClusterFile file = new LocalCluster(directory).startNode(nodeId);
        printNodes(
                file,
                file.nodes().stream().filter(node -> node.id().equals(nodeId)).toList(),
                "Node " + nodeId + " is running.");
        return ExitCode.OK;
    }
}
