package io.arcstore.cli.data;

import io.arcstore.cli.console.Table;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.ClusterSettings;
import io.arcstore.model.Member;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.server.gateway.json.ResultFields;
import io.arcstore.server.gateway.json.StatusSummary;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** Prints the body of {@code GET /v1/status}, or a table. */
@Command(name = "status", description = "Show the epoch, the backlog and the state of each node.")
public final class StatusCommand extends ClientCommand {
    @Override
    int runCommand(ArcstoreClient client) {
        ClusterStatus status = client.getStatus();
        output.printResult(writer -> ResultFields.addStatus(writer, status), () -> formatStatus(status));
        return ExitCode.OK;
    }

    private static String formatStatus(ClusterStatus status) {
        StatusSummary summary = StatusSummary.compute(status);
        StringJoiner lines = new StringJoiner("\n");
        lines.add("Epoch " + status.getEpoch() + ", migration backlog "
                + summary.backlog().getTotalRecords() + " records");
        if (status.topology().getSettings().isUnreplicatedByDefault()) {
            lines.add("Each document has one copy; "
                    + (status.nodes().size() < ClusterSettings.DEFAULT.replicationFactor()
                            ? "it gets three once the cluster has three nodes"
                            : "'cluster set --replication-factor 3' adds two"));
        }
        if (status.isDraining()) {
            lines.add("Draining: "
                    + String.join(", ", status.topology().getCluster().drainedNodeIds()));
        }
        if (status.isUpgradePending()) {
            lines.add("Upgrading: once every node runs the new release, run 'arcstore cluster finalize-upgrade'");
        }
        for (NodeReport node : status.nodes()) {
            if (StatusSummary.isDiskFull(node)) {
                lines.add("Disk full: the arcs of " + node.member().id() + " refuse writes that add data");
            }
        }
        summary.resumeBlockers()
                .forEach(blocker -> lines.add("Resume is blocked by " + blocker.node() + ": " + blocker.reason()));
        summary.awaitedNodesByArc().values().stream()
                .collect(Collectors.groupingBy(
                        nodeIds -> String.join(", ", nodeIds), TreeMap::new, Collectors.counting()))
                .forEach((nodeIds, arcCount) -> lines.add("Unavailable: " + arcCount + " arcs wait for " + nodeIds));
        if (!summary.arcsAwaitingController().isEmpty()) {
            lines.add("Unavailable: " + summary.arcsAwaitingController().size()
                    + " arcs wait for the controller, which has no leader, to confirm their restarted owners");
        }
        String remedy = summary.isRivalAnswering()
                ? "Start all nodes of both histories. If this message remains, choose one as in 'Old copies of disks' in the manual."
                : "If other disks have the valid data, start their nodes. If those are gone for good, or these disks are the valid ones,"
                        + " run 'arcstore cluster recover', with --lost for each stopped node that arcs wait for.";
        summary.stalenessEvidence()
                .forEach(evidence ->
                        lines.add("Unavailable: the disks may be old copies, because " + evidence + ". " + remedy));
        status.nodes().stream()
                .filter(node -> node.getCounters().getOrDefault("quarantine_directories", 0L) > 0)
                .forEach(node -> lines.add(
                        "Node " + node.member().id() + " keeps data in a quarantine directory; its log says why."));
        if (!summary.arcsWithLogLoss().isEmpty()) {
            lines.add("Unavailable: " + summary.arcsWithLogLoss().size()
                    + " arcs have no replica, or damaged logs on a majority of their owners, and may have lost acknowledged writes;"
                    + " 'arcstore cluster recover --accept-log-loss' continues without them");
        }
        Table table = new Table(
                "NODE",
                "ADDRESS",
                "ZONE",
                "WEIGHT",
                "STATE",
                "EPOCH",
                "REPLICAS",
                "LEADERS",
                "DOCUMENTS",
                "BYTES",
                "BACKLOG",
                "READS",
                "WRITES",
                "VERSION");
        for (NodeReport node : status.nodes()) {
            Member member = node.member();
            table.addRow(
                    member.id(),
                    member.address(),
                    member.zone(),
                    member.weight(),
                    StatusSummary.describeState(node, status.topology()),
                    node.getEpoch(),
                    StatusSummary.countReplicas(node),
                    StatusSummary.countLeaders(node),
                    node.getUsage().documentCount(),
                    node.getUsage().byteCount(),
                    summary.backlog().getRecords(member.id()),
                    node.getCounters().getOrDefault("reads", 0L),
                    node.getCounters().getOrDefault("writes", 0L),
                    Objects.requireNonNullElse(node.getVersion(), "-"));
        }
        return lines + "\n\n" + table + formatRoots(status.roots(), status.topology());
    }

    private static String formatRoots(ControllerResponse.RootRanking roots, Topology topology) {
        Table hottest = new Table("HOTTEST ROOT", "WRITES/S", "ARCS");
        roots.hottest()
                .forEach(hot -> hottest.addRow(
                        PositionCodec.decode(hot.root()),
                        Math.round(hot.writesPerSecond()),
                        topology.countArcs(hot.root())));
        Table largest = new Table("LARGEST ROOT", "DOCUMENTS", "BYTES", "ARCS");
        roots.largest()
                .forEach(large -> largest.addRow(
                        PositionCodec.decode(large.root()),
                        large.usage().documentCount(),
                        large.usage().byteCount(),
                        topology.countArcs(large.root())));
        return (roots.hottest().isEmpty() ? "" : "\n\n" + hottest)
                + (roots.largest().isEmpty() ? "" : "\n\n" + largest);
    }
}
