package io.arcstore.cli.admin;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClusterStatus;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code cluster wait}. */
@Command(name = "wait", description = "Show the progress of the migration until its backlog is zero.")
public final class WaitCommand extends AdminCommand {
    @Mixin
    private BacklogWait backlogWait = new BacklogWait();

    @Option(
            names = "--nodes",
            paramLabel = "N",
            description = "First wait until at least N nodes have joined, without those that are being removed.")
    private int nodeCount = 1;

    @Override
    int runCommand(ArcstoreClient client) throws IOException, InterruptedException {
        Deadline deadline = backlogWait.createDeadline();
        // The reachable nodes may not have the last acknowledged change yet.
        long minEpoch = backlogWait
                .waitForMembers(() -> ControllerCalls.fetchLatestTopology(client, deadline), nodeCount, deadline)
                .getEpoch();
        ClusterStatus status = backlogWait.waitForCurrentReplicas(client::getStatus, minEpoch, deadline);
        updateClusterFile(status);
        long epoch = status.getEpoch();
        output.printResult(
                json -> json.addLong("epoch", epoch).addLong("backlog_records", 0),
                () -> "The migration backlog is zero in epoch " + epoch + ".");
        return 0;
    }
}
