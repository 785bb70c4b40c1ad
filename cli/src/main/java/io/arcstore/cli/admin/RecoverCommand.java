package io.arcstore.cli.admin;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.History;
import io.arcstore.model.HistoryConflicts;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.server.health.StatusSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code cluster recover}. It needs no controller, whose own arc may be one of those that wait. */
@Command(
        name = "recover",
        description = {
            "Let arcs that wait for lost nodes continue from the surviving disks.",
            "It also overrides the evidence, shown by 'status', that these disks are old copies.",
            "Writes that only the lost nodes held are lost. Use it only for nodes that will never return.",
            "One that returns nevertheless quarantines its stores, and rejoins empty."
        })
public final class RecoverCommand extends AdminCommand {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    @Option(
            names = "--lost",
            paramLabel = "NODE",
            arity = "1..*",
            split = ",",
            description =
                    "The ids of the nodes whose disks are gone, or the addresses of silent seeds. 'status' names both.")
    private List<String> lostNodes = List.of();

    @Option(names = "--lost-zone", paramLabel = "ZONE", description = "Adds every node of a zone to --lost.")
    private List<String> lostZones = List.of();

    @Option(
            names = "--accept-log-loss",
            description = "Continue without the entries that a majority of an arc's owners has lost to damaged logs."
                    + " An arc of which no owner has any copy starts empty.")
    private boolean acceptsLogLoss;

    @Override
    int runCommand(ArcstoreClient client) throws InterruptedException {
        ClusterStatus status = client.getStatus();
        requireNoLaterHistory(client, status);
        List<String> lostNodeIds = Stream.concat(
                        lostNodes.stream()
                                .filter(node -> status.topology().findMember(node) != null || !node.contains(":")),
                        lostZones.stream()
                                .flatMap(zone -> NodeSelection.listZoneNodeIds(status.topology(), zone).stream()))
                .distinct()
                .toList();
        lostNodeIds.forEach(status.topology()::getMember);
        if (lostNodeIds.isEmpty()
                && !acceptsLogLoss
                && StatusSummary.compute(status).stalenessEvidence().isEmpty()) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "'status' shows no evidence of old disks; name the ids of the lost nodes with --lost");
        }
        List<String> reachableNodeIds = status.nodes().stream()
                .filter(NodeReport::isReachable)
                .map(node -> node.member().id())
                .toList();
        for (String nodeId : lostNodeIds) {
            if (reachableNodeIds.contains(nodeId)) {
                throw new ArcstoreException(
                        ErrorCode.INVALID_REQUEST, "node " + nodeId + " is reachable, so it is not lost");
            }
        }
        requireSurvivingMajorities(status.topology(), lostNodeIds);
        int leaderlessCount = LeaderWait.findLeaderlessArcIds(status).size();
        List<Long> recreatedArcIds = StatusSummary.findArcsWithoutReplica(status, lostNodeIds).stream()
                .filter(arcId -> arcId != Arc.CONTROLLER_ID)
                .toList();

        waitForLatestEpoch(client, status);
        Request.DeclareNodesLost override = new Request.DeclareNodesLost(lostNodeIds, acceptsLogLoss);
        sendOverride(client, reachableNodeIds, override);
        new LeaderWait(RECOVERY_TIMEOUT, lostNodeIds, acceptsLogLoss).waitForLeaders(client::getStatus);
        if (override.overridesEvidence()) {
            waitForRecordedOverride(client, status.topology().getCluster().findLastOverride());
        }
        SavedFileReport saved = SavedFileReport.collectFiles(client, status.topology());
        output.printResult(
                json -> saved.addFields(json)
                        .addStrings("lost_nodes", lostNodeIds)
                        .addObjects("recreated_arcs", recreatedArcIds, arcId -> json.addLong("id", arcId))
                        .addLong("recovered_arc_count", leaderlessCount),
                () -> "Recovered " + leaderlessCount + " arcs."
                        + (lostNodeIds.isEmpty() ? "" : " " + describeNextStep(client, status.topology(), lostNodeIds))
                        + (recreatedArcIds.isEmpty()
                                ? ""
                                : "\nThese arcs had no replica, and start empty or from retained documents: "
                                        + recreatedArcIds)
                        + saved.formatLines());
        return 0;
    }

    /** A removal needs enough remaining nodes and zones, which only the controller can judge. A replacement for each node always suffices. */
    private static String describeNextStep(ArcstoreClient client, Topology topology, List<String> lostNodeIds) {
        String removal = "run 'arcstore node remove " + String.join(" ", lostNodeIds) + "' to rebuild their replicas.";
        ControllerRequest dryRun = new ControllerRequest.ChangeMembers(
                new ControllerRequest.RemoveNodes(lostNodeIds), /* isDryRun= */ true);
        if (client.callController(dryRun, CALL_TIMEOUT) instanceof ControllerResponse.PlanPreview) {
            return "Next, " + removal;
        }
        String zones = lostNodeIds.stream()
                .collect(Collectors.groupingBy(
                        nodeId -> topology.getMember(nodeId).zone(), TreeMap::new, Collectors.counting()))
                .entrySet()
                .stream()
                .map(entry -> entry.getValue() + " in zone " + entry.getKey())
                .collect(Collectors.joining(", "));
        return "Next, start new nodes to replace the lost ones (" + zones + "), and then " + removal;
    }

    /** An override makes the nodes of a later history give up their data, so it never goes against one that answers. */
    private void requireNoLaterHistory(ArcstoreClient client, ClusterStatus status) {
        Topology own = status.topology();
        List<String> otherSeeds = new ArrayList<>(cluster.getSeeds());
        own.getCluster().members().forEach(member -> otherSeeds.remove(member.address()));
        if (StatusSummary.compute(status).isRivalAnswering()
                || otherSeeds.stream().anyMatch(seed -> hasLaterHistory(client, seed, own))) {
            throw new ArcstoreException(
                    ErrorCode.INVALID_REQUEST,
                    "a node with a later or conflicting history of this cluster answers, and an override would discard its data."
                            + " If that history is the valid one, stop the nodes of this one instead, and use its seeds."
                            + " To discard it, stop its nodes, wait 25 s and repeat the command");
        }
    }

    private static boolean hasLaterHistory(ArcstoreClient client, String address, Topology own) {
        if (!(client.callNode(address, new Request.GetTopology(0), CALL_TIMEOUT)
                instanceof Response.TopologyResult(TopologyDelta whole))) {
            return false;
        }
        return own.canApply(whole)
                || (own.divergesFrom(whole) && HistoryConflicts.isDisputed(own, Topology.create(whole)));
    }

    private static void sendOverride(ArcstoreClient client, List<String> nodeIds, Request.DeclareNodesLost override) {
        nodeIds.stream()
                .map(nodeId -> client.callNodeAsync(nodeId, override, RECOVERY_TIMEOUT))
                .toList()
                .forEach(call -> call.join().requireType(Response.Done.class));
    }

    /** A commit always needs a majority of the owners, whatever is declared. */
    private static void requireSurvivingMajorities(Topology topology, List<String> lostNodeIds) {
        for (Placement row : topology.getPlacements()) {
            List<String> lostOwnerIds =
                    row.arc().owners().stream().filter(lostNodeIds::contains).toList();
            if (2 * lostOwnerIds.size() > row.arc().owners().size()) {
                throw new ArcstoreException(
                        ErrorCode.INVALID_REQUEST,
                        "arc " + row.arc().id() + " has no majority without " + String.join(", ", lostOwnerIds)
                                + "; start one of them on an empty data directory, with its id and address, and leave it out of --lost");
            }
        }
    }

    /** Only the record in the topology survives a restart, and makes every arc skip its lost versions. */
    private static void waitForRecordedOverride(ArcstoreClient client, History.@Nullable Recovery previous)
            throws InterruptedException {
        pollStatus(client, status -> {
            History.Recovery override = status.topology().getCluster().findLastOverride();
            return streamStatuses(status)
                    .filter(node -> override == null
                            || override.equals(previous)
                            || node.epoch() < override.getFirstUnusedNumber())
                    .findFirst()
                    .map(node -> "the topology of node " + node.nodeId()
                            + " does not record the override; repeat the command");
        });
    }

    /** An override would discard the later epochs of a surviving node, such as the revocation of a token, and its stores with them. */
    private static void waitForLatestEpoch(ArcstoreClient client, ClusterStatus initial) throws InterruptedException {
        long latestEpoch = streamStatuses(initial)
                .mapToLong(Response.NodeStatus::epoch)
                .max()
                .orElse(0);
        pollStatus(client, status -> {
            List<String> ownerIds =
                    status.topology().getPlacement(Arc.CONTROLLER_ID).getInvolvedNodes();
            return streamStatuses(status)
                    .filter(node -> ownerIds.contains(node.nodeId()) && node.epoch() < latestEpoch)
                    .findFirst()
                    .map(node ->
                            "node " + node.nodeId() + " has epoch " + node.epoch() + ", and has not received epoch "
                                    + latestEpoch + " from the other nodes; check the connections between them");
        });
    }

    /** Returns once {@code problemFinder} finds nothing, or throws UNAVAILABLE with its result after the timeout. */
    private static void pollStatus(ArcstoreClient client, Function<ClusterStatus, Optional<String>> problemFinder)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
        while (true) {
            Optional<String> problem = problemFinder.apply(client.getStatus());
            if (problem.isEmpty()) {
                return;
            }
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new ArcstoreException(ErrorCode.UNAVAILABLE, problem.get());
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private static Stream<Response.NodeStatus> streamStatuses(ClusterStatus status) {
        return status.nodes().stream().map(NodeReport::status).filter(Objects::nonNull);
    }
}
