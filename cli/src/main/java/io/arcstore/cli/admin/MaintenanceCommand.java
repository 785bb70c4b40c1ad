package io.arcstore.cli.admin;

import io.arcstore.cli.console.DurationText;
import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClusterStatus;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.StopSafety;
import io.arcstore.server.health.StatusSummary;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code maintenance}. */
@Command(
        name = "maintenance",
        description = "Prepare nodes to be stopped while reads and writes continue.",
        subcommands = {MaintenanceCommand.Start.class, MaintenanceCommand.End.class})
public final class MaintenanceCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** {@code maintenance start}. */
    @Command(
            name = "start",
            description = {
                "Move the leaderships off some nodes, and hold back their rebuild. Returns once they can be stopped.",
                "It is refused if an arc would lose its majority. Repeating it renews the duration."
            })
    public static final class Start extends AdminCommand {
        private static final long HANDOVER_TIMEOUT_SECONDS = 120;

        @ArgGroup(multiplicity = "1")
        private NodeSelection selection = new NodeSelection();

        @Option(
                names = "--duration",
                paramLabel = "DURATION",
                converter = DurationText.class,
                description = "When the maintenance ends by itself, such as 30m or 2h. Default: 1h.")
        private Duration duration = Duration.ofHours(1);

        @Option(
                names = "--wait",
                paramLabel = "SECONDS",
                description = "How long other owners may take to return and catch up before a refusal. Default: 5.")
        private int waitSeconds = 5;

        @Override
        int runCommand(ArcstoreClient client) throws InterruptedException {
            Topology topology = ControllerCalls.fetchLatestTopology(client);
            List<String> nodeIds = selection.resolveNodeIds(topology);
            List<String> addedNodeIds = nodeIds.stream()
                    .filter(nodeId ->
                            !topology.getCluster().listMaintenanceNodeIds().contains(nodeId))
                    .toList();
            Optional<String> risk = pollStatus(client, waitSeconds, status -> findRisk(status, addedNodeIds));
            if (risk.isPresent()) {
                throw new ArcstoreException(ErrorCode.INVALID_REQUEST, risk.get());
            }
            long epoch = ControllerCalls.callAtLatestEpoch(
                            client,
                            latestEpoch ->
                                    new ControllerRequest.StartMaintenance(latestEpoch, nodeIds, duration.toMillis()),
                            ControllerResponse.Committed.class)
                    .epoch();
            Optional<String> obstacle = pollStatus(
                    client,
                    HANDOVER_TIMEOUT_SECONDS,
                    status -> findLeader(status, nodeIds, epoch).or(() -> findRisk(status, nodeIds)));
            if (obstacle.isPresent()) {
                throw new ArcstoreException(
                        ErrorCode.UNAVAILABLE,
                        obstacle.get()
                                + " Do not stop the nodes. Repeat the command, or run 'arcstore maintenance end'.");
            }
            output.printResult(
                    json -> json.addLong("epoch", epoch)
                            .addStrings("nodes", nodeIds)
                            .addLong("duration_seconds", duration.toSeconds()),
                    () -> "In maintenance, and safe to stop: " + String.join(", ", nodeIds)
                            + ". Run 'arcstore maintenance end' when they are back.");
            return 0;
        }

        private static Optional<String> findRisk(ClusterStatus status, List<String> nodeIds) {
            StopSafety safety = StopSafety.check(status.topology(), status.getNodeStatuses(), nodeIds);
            List<String> earlierNodeIds = status.topology().getCluster().listMaintenanceNodeIds();
            return safety.isSafe()
                    ? Optional.empty()
                    : Optional.of(safety.describe()
                            + (earlierNodeIds.isEmpty()
                                    ? ""
                                    : " In maintenance: " + String.join(", ", earlierNodeIds) + "."));
        }

        /** A node that is only preferred would take the leadership back. */
        private static Optional<String> findLeader(ClusterStatus status, List<String> nodeIds, long minEpoch) {
            Topology topology = status.topology();
            if (topology.getEpoch() < minEpoch
                    || !topology.getCluster().listMaintenanceNodeIds().containsAll(nodeIds)) {
                return Optional.of("The maintenance is not in force in epoch " + topology.getEpoch() + ".");
            }
            return status.nodes().stream()
                    .filter(node -> nodeIds.contains(node.member().id()))
                    .filter(node -> StatusSummary.countLeaders(node) > 0
                            || topology.getPlacements().stream()
                                    .anyMatch(row -> row.preferredLeader()
                                            .equals(node.member().id())))
                    .findFirst()
                    .map(node -> "Node " + node.member().id() + " has not handed over all its leaderships.");
        }

        /** Returns nothing once {@code problemFinder} does, or its last result after the timeout. */
        private static Optional<String> pollStatus(
                ArcstoreClient client, long timeoutSeconds, Function<ClusterStatus, Optional<String>> problemFinder)
                throws InterruptedException {
            Deadline deadline = Deadline.afterSeconds(timeoutSeconds);
            while (true) {
                Optional<String> problem = problemFinder.apply(client.getStatus());
                if (problem.isEmpty() || deadline.isExpired()) {
                    return problem;
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    /** {@code maintenance end}. */
    @Command(name = "end", description = "End the maintenance of some nodes, by default of all. They lead arcs again.")
    public static final class End extends AdminCommand {
        @ArgGroup
        private @Nullable NodeSelection selection;

        @Override
        int runCommand(ArcstoreClient client) {
            Topology topology = ControllerCalls.fetchLatestTopology(client);
            List<String> currentNodeIds = topology.getCluster().listMaintenanceNodeIds();
            List<String> nodeIds = selection == null
                    ? currentNodeIds
                    : selection.resolveNodeIds(topology).stream()
                            .filter(currentNodeIds::contains)
                            .toList();
            long epoch = ControllerCalls.callAtLatestEpoch(
                            client,
                            latestEpoch -> new ControllerRequest.EndMaintenance(latestEpoch, nodeIds),
                            ControllerResponse.Committed.class)
                    .epoch();
            output.printResult(
                    json -> json.addLong("epoch", epoch).addStrings("nodes", nodeIds),
                    () -> nodeIds.isEmpty()
                            ? "No such node is in maintenance."
                            : "No longer in maintenance: " + String.join(", ", nodeIds) + ".");
            return 0;
        }
    }
}
