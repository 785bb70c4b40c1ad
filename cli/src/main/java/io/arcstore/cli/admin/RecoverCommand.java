package io.arcstore.cli.admin;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.protocol.Request;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code cluster recover}. It needs no controller, whose own arc may be one of those that wait. */
@Command(
        name = "recover",
        description = {
            "Let arcs that wait for lost nodes continue from the surviving disks.",
            "Writes that only the lost nodes held are lost. Use it only for nodes that will never return."
        })
public final class RecoverCommand extends AdminCommand {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    @Option(
            names = "--lost",
            paramLabel = "ID",
            required = true,
            arity = "1..*",
            split = ",",
            description = "The nodes whose disks are gone. 'status' names the nodes that arcs wait for.")
    private List<String> lostNodeIds = List.of();

    @Override
    int runCommand(ArcstoreClient client) throws InterruptedException {
        ClusterStatus status = client.getStatus();
        lostNodeIds.forEach(status.topology()::getMember);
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
        requireSurvivingMajorities(status.topology());
        int leaderlessCount = findLeaderlessArcIds(status).size();
        reachableNodeIds.stream()
                .map(nodeId -> client.callNodeAsync(nodeId, new Request.DeclareNodesLost(lostNodeIds), CALL_TIMEOUT))
                .toList()
                .forEach(CompletableFuture::join);
        waitForLeaders(client);
        output.printResult(
                json -> json.addStrings("lost_nodes", lostNodeIds).addLong("recovered_arc_count", leaderlessCount),
                () -> "Recovered " + leaderlessCount + " arcs. Next, run 'arcstore node remove "
                        + String.join(" ", lostNodeIds) + "' to rebuild their replicas.");
        return 0;
    }

    /** A commit always needs a majority of the owners, whatever is declared. */
    private void requireSurvivingMajorities(Topology topology) {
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

    private static void waitForLeaders(ArcstoreClient client) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
        while (true) {
            List<Long> arcIds = findLeaderlessArcIds(client.getStatus());
            if (arcIds.isEmpty()) {
                return;
            }
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new ArcstoreException(
                        ErrorCode.UNAVAILABLE,
                        arcIds.size() + " arcs, such as arc " + arcIds.getFirst() + ", have no leader after "
                                + RECOVERY_TIMEOUT.toSeconds() + " s; 'arcstore status' says whom they wait for");
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private static List<Long> findLeaderlessArcIds(ClusterStatus status) {
        Set<Long> ledArcIds = status.nodes().stream()
                .flatMap(node -> node.getReplicas().stream())
                .filter(replica -> !replica.liveVoters().isEmpty())
                .map(replica -> replica.arc().id())
                .collect(Collectors.toSet());
        return status.topology().getPlacements().stream()
                .map(row -> row.arc().id())
                .filter(arcId -> !ledArcIds.contains(arcId))
                .toList();
    }
}
