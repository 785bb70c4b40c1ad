package io.arcstore.cli.admin;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse.DrainReport;
import io.arcstore.protocol.ControllerResponse.FenceProgress;
import io.arcstore.protocol.StopSafety;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code drain}. */
@Command(name = "drain", description = "Refuse writes to every arc with a replica on some nodes. Reads continue.")
public final class DrainCommand extends AdminCommand {
    @Mixin
    private FenceWait fenceWait = new FenceWait();

    @ArgGroup(multiplicity = "1")
    private NodeSelection selection = new NodeSelection();

    @Override
    int runCommand(ArcstoreClient client) throws InterruptedException {
        Deadline deadline = fenceWait.createDeadline();
        List<String> nodeIds = selection.resolveNodeIds(ControllerCalls.fetchLatestTopology(client, deadline));
        FenceProgress first = ControllerCalls.callAtLatestEpoch(
                client, epoch -> new ControllerRequest.Drain(epoch, nodeIds), FenceProgress.class, deadline);
        FenceProgress progress = fenceWait.waitForFences(client, first, nodeIds, deadline);
        printResult(
                progress,
                ControllerCalls.call(
                        client, new ControllerRequest.CheckDrain(progress.epoch()), DrainReport.class, deadline));
        return 0;
    }

    private void printResult(FenceProgress progress, DrainReport report) {
        List<String> drainedNodeIds = report.drainedNodeIds();
        List<String> laggingNodeIds = report.laggingNodeIds();
        StopSafety safety = report.stopSafety();
        double fencedShare = (double) progress.fencedArcCount() / progress.arcCount();
        output.printResult(
                json -> json.addLong("epoch", progress.epoch())
                        .addBoolean("is_draining", true)
                        .addStrings("drained_nodes", drainedNodeIds)
                        .addLong("arc_count", progress.arcCount())
                        .addLong("fenced_arc_count", progress.fencedArcCount())
                        .addDouble("fenced_share", fencedShare)
                        .addStrings("lagging_nodes", laggingNodeIds)
                        .addBoolean("is_safe_to_stop", safety.isSafe()),
                () -> String.format(
                        Locale.ROOT,
                        "Drained %s in epoch %d: %d of %d arcs (%.0f%%) refuse writes.\n%s\n%s",
                        String.join(", ", drainedNodeIds),
                        progress.epoch(),
                        progress.fencedArcCount(),
                        progress.arcCount(),
                        100 * fencedShare,
                        laggingNodeIds.isEmpty()
                                ? "Every node has confirmed this epoch."
                                : "Nodes that have not confirmed this epoch, and block resume until they do: "
                                        + String.join(", ", laggingNodeIds),
                        safety.describe()));
    }
}
