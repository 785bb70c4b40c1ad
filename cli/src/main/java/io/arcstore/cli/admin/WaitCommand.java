package io.arcstore.cli.admin;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClusterStatus;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code cluster wait}. */
@Command(name = "wait", description = "Show the progress of the migration until its backlog is zero.")
public final class WaitCommand extends AdminCommand {
    @Mixin
    private BacklogWait backlogWait = new BacklogWait();

    @Override
    int runCommand(ArcstoreClient client) throws IOException, InterruptedException {
        Deadline deadline = backlogWait.createDeadline();
        // The reachable nodes may not have the last acknowledged change yet.
        long minEpoch = ControllerCalls.fetchLatestTopology(client, deadline).getEpoch();
        ClusterStatus status = backlogWait.waitForEmptyBacklog(client::getStatus, minEpoch, deadline);
        updateClusterFile(status);
        long epoch = status.getEpoch();
        output.printResult(
                json -> json.addLong("epoch", epoch).addLong("backlog_records", 0),
                () -> "The migration backlog is zero in epoch " + epoch + ".");
        return 0;
    }
}
