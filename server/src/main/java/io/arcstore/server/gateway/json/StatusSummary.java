package io.arcstore.server.gateway.json;

import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.Arc;
import io.arcstore.protocol.Backlog;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ResumeBlockers;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What follows from the reports of all nodes together.
 *
 * @param awaitedNodesByArc for each arc that cannot elect a leader, the unreachable nodes that it waits for
 * @param resumeBlockers the nodes that would make a resume fail; empty unless the cluster is draining
 */
public record StatusSummary(
        Backlog backlog, Map<Long, Set<String>> awaitedNodesByArc, List<ControllerResponse.Blocker> resumeBlockers) {
    public static StatusSummary compute(ClusterStatus status) {
        List<Response.NodeStatus> statuses = status.nodes().stream()
                .map(NodeReport::status)
                .filter(Objects::nonNull)
                .toList();
        Map<Long, Set<String>> awaitedNodes = new TreeMap<>();
        statuses.stream()
                .flatMap(node -> node.replicas().stream())
                .filter(replica -> !replica.awaitedNodes().isEmpty())
                .forEach(replica -> awaitedNodes
                        .computeIfAbsent(replica.arc().id(), _ -> new TreeSet<>())
                        .addAll(replica.awaitedNodes()));
        Backlog backlog = Backlog.compute(status.topology(), statuses);
        return new StatusSummary(
                backlog,
                awaitedNodes,
                status.isDraining()
                        ? ResumeBlockers.findNodeBlockers(status.topology(), statuses, backlog)
                        : List.of());
    }

    public static long countReplicas(NodeReport node) {
        return streamDataReplicas(node).count();
    }

    public static long countLeaders(NodeReport node) {
        return streamDataReplicas(node)
                .filter(replica -> node.member().id().equals(replica.leader()))
                .count();
    }

    /** Counts the replicas that do not vote yet: also that of the controller, but none that a move is copying. */
    public static long countRecoveringReplicas(NodeReport node) {
        return node.getReplicas().stream()
                .filter(replica -> !replica.isVoter()
                        && replica.arc().owners().contains(node.member().id()))
                .count();
    }

    private static Stream<ReplicaStatus> streamDataReplicas(NodeReport node) {
        return node.getReplicas().stream().filter(replica -> replica.arc().id() != Arc.CONTROLLER_ID);
    }
}
