package io.arcstore.cli.admin;

import io.arcstore.cli.console.Table;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.ControllerResponse.Blocker;
import io.arcstore.protocol.ControllerResponse.FenceProgress;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code resume}. */
@Command(name = "resume", description = "End the drain, if every node is on the same epoch and has no backlog.")
public final class ResumeCommand extends AdminCommand {
    @Mixin
    private FenceWait fenceWait = new FenceWait();

    @Override
    int runCommand(ArcstoreClient client) throws InterruptedException {
        Deadline deadline = fenceWait.createDeadline();
        ControllerResponse response = ControllerCalls.callAtLatestEpoch(
                client, ControllerRequest.Resume::new, ControllerResponse.class, deadline);
        if (response instanceof ControllerResponse.ResumeRefused refused) {
            printRefusal(refused.blockers());
            return 1;
        }
        long epoch = fenceWait
                .waitForFences(client, (FenceProgress) response, List.of(), deadline)
                .epoch();
        output.printResult(
                json -> json.addLong("epoch", epoch).addBoolean("is_draining", false),
                () -> "Every arc accepts writes in epoch " + epoch + ".");
        return 0;
    }

    private void printRefusal(List<Blocker> blockers) {
        Table table = new Table("NODE", "REASON");
        blockers.forEach(blocker -> table.addRow(blocker.node(), blocker.reason()));
        output.printResult(
                json -> json.addString("error", ErrorCode.RESUME_REFUSED.name())
                        .addString("message", "the drain stays in force")
                        .addObjects(
                                "blockers",
                                blockers,
                                blocker ->
                                        json.addString("node", blocker.node()).addString("reason", blocker.reason())),
                () -> ErrorCode.RESUME_REFUSED + ": the drain stays in force.\n" + table
                        + "\nWait for these nodes, or use 'arcstore node remove' for one that will not return.");
    }
}
