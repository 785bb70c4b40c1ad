package io.arcstore.cli.admin;

import io.arcstore.cli.OutputOptions;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.options.ClusterOptions;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code cluster wait}. */
@Command(name = "wait", description = "Show the progress of the migration until its backlog is zero.")
public final class WaitCommand implements Callable<Integer> {
    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Mixin
    private BacklogWait backlogWait = new BacklogWait();

    @Override
    public Integer call() throws Exception {
        try (ArcstoreClient client = ArcstoreClient.connect(cluster.toClientOptions())) {
            long epoch = backlogWait.waitForEmptyBacklog(client, 0).getEpoch();
            output.printResult(
                    json -> json.addLong("epoch", epoch).addLong("backlog_records", 0),
                    () -> "The migration backlog is zero in epoch " + epoch + ".");
        }
        return 0;
    }
}
