package io.arcstore.cli.admin;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClusterStatus;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.server.health.StatusSummary;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code cluster rebuild}. */
@Command(
        name = "rebuild",
        description =
                "Rebuild the replicas of a stopped zone in the others. Its nodes stay members, and no write is lost.")
public final class RebuildCommand extends AdminCommand {
    @Mixin
    private BacklogWait backlogWait = new BacklogWait();

    @Option(
            names = "--zone",
            required = true,
            paramLabel = "ZONE",
            description = "The zone. Most of its nodes must be down.")
    private String zone = "";

    @Option(names = "--no-wait", description = "Return once the rebuild is committed.")
    private boolean skipsWait;

    @Override
    int runCommand(ArcstoreClient client) throws InterruptedException {
        Deadline deadline = backlogWait.createDeadline();
        List<String> nodeIds = listStoppedNodeIds(client.getStatus());
        long epoch = ControllerCalls.callAtLatestEpoch(
                        client,
                        latestEpoch -> new ControllerRequest.RebuildNodes(latestEpoch, nodeIds),
                        ControllerResponse.Committed.class,
                        deadline)
                .epoch();
        if (!skipsWait) {
            System.err.println("Committed in epoch " + epoch + ". Interrupting this command stops only the wait.");
            backlogWait.waitForEmptyBacklog(client::getStatus, epoch, deadline);
        }
        output.printResult(
                json -> json.addLong("epoch", epoch)
                        .addStrings("nodes", nodeIds)
                        .addBoolean("is_complete", !skipsWait),
                () -> skipsWait
                        ? "Committed in epoch " + epoch + ". 'arcstore cluster wait' shows the progress."
                        : "The replicas of " + String.join(", ", nodeIds)
                                + " are rebuilt, unless those nodes have returned.");
        return 0;
    }

    private List<String> listStoppedNodeIds(ClusterStatus status) {
        List<String> zoneNodeIds = NodeSelection.listZoneNodeIds(status.topology(), zone);
        Set<String> unreachableNodeIds = StatusSummary.findUnreachableNodeIds(status);
        List<String> stoppedNodeIds =
                zoneNodeIds.stream().filter(unreachableNodeIds::contains).toList();
        boolean isOutage = StatusSummary.findZoneOutages(status).stream()
                .anyMatch(outage -> outage.zone().equals(zone));
        if (!isOutage && 2 * stoppedNodeIds.size() <= zoneNodeIds.size()) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "zone " + zone + " is not stopped: " + (zoneNodeIds.size() - stoppedNodeIds.size()) + " of its "
                            + zoneNodeIds.size()
                            + " nodes are reachable. Single nodes are rebuilt after the rebuild delay");
        }
        return stoppedNodeIds;
    }
}
