package io.arcstore.cli.admin;

import io.arcstore.cli.console.PlanPrinter;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerRequest.MemberChange;
import io.arcstore.protocol.ControllerResponse;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that changes the members while traffic runs, and by default waits until the data has moved. */
public abstract class MemberChangeCommand extends AdminCommand {
    @Mixin
    private BacklogWait backlogWait = new BacklogWait();

    @Option(names = "--dry-run", description = "Print the plan and its bytes, and change nothing.")
    private boolean isDryRun;

    @Option(names = "--no-wait", description = "Return once the change is committed, while data still moves.")
    private boolean skipsWait;

    abstract MemberChange getChange();

    @Override
    int runCommand(ArcstoreClient client) throws IOException, InterruptedException {
        Deadline deadline = backlogWait.createDeadline();
        if (isDryRun) {
            PlanPrinter.printPreview(
                    ControllerCalls.call(
                            client,
                            new ControllerRequest.ChangeMembers(getChange(), true),
                            ControllerResponse.PlanPreview.class,
                            deadline),
                    output);
            return 0;
        }
        long epoch = ControllerCalls.callAtLatestEpoch(
                        client,
                        latestEpoch -> new ControllerRequest.ChangeMembers(getChange(), false, latestEpoch),
                        ControllerResponse.Committed.class,
                        deadline)
                .epoch();
        if (!skipsWait) {
            System.err.println("Committed in epoch " + epoch + ". Interrupting this command stops only the wait.");
            updateClusterFile(backlogWait.waitForEmptyBacklog(client::getStatus, epoch, deadline));
        }
        output.printResult(
                json -> json.addLong("epoch", epoch).addBoolean("is_complete", !skipsWait),
                () -> skipsWait
                        ? "Committed in epoch " + epoch + ". 'arcstore cluster wait' shows the progress."
                        : "The change is complete, and the migration backlog is zero.");
        return 0;
    }

    /** {@code node remove}. */
    @Command(name = "remove", description = "Move every replica off nodes, dead or alive, then ban their ids.")
    public static final class Remove extends MemberChangeCommand {
        @Parameters(paramLabel = "ID", arity = "1..*", description = "The nodes to remove.")
        private List<String> nodeIds = List.of();

        @Override
        MemberChange getChange() {
            return new ControllerRequest.RemoveNodes(nodeIds);
        }
    }

    /** {@code node replace}. */
    @Command(name = "replace", description = "Remove a node and give its weight to a node that has joined.")
    public static final class Replace extends MemberChangeCommand {
        @Parameters(index = "0", paramLabel = "OLD", description = "The node to remove, dead or alive.")
        private String oldNodeId = "";

        @Parameters(index = "1", paramLabel = "NEW", description = "The member that replaces it.")
        private String newNodeId = "";

        @Override
        MemberChange getChange() {
            return new ControllerRequest.ReplaceNode(oldNodeId, newNodeId);
        }
    }

    /** {@code node set-weight}. */
    @Command(name = "set-weight", description = "Change the share of bytes and leaderships of a node.")
    public static final class SetWeight extends MemberChangeCommand {
        @Parameters(index = "0", paramLabel = "ID", description = "The node.")
        private String nodeId = "";

        @Parameters(
                index = "1",
                paramLabel = "WEIGHT",
                description = "A positive number. Nodes join with 1 by default.")
        private double weight;

        @Override
        MemberChange getChange() {
            return new ControllerRequest.SetWeight(nodeId, weight);
        }
    }
}
