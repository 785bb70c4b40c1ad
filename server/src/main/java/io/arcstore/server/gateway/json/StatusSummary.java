package io.arcstore.server.gateway.json;

import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.Arc;
import io.arcstore.protocol.Backlog;
import io.arcstore.protocol.ReplicaStatus;
import io.arcstore.protocol.Response;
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
 */
public record StatusSummary(Backlog backlog, Map<Long, Set<String>> awaitedNodesByArc) {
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
        return new StatusSummary(Backlog.compute(status.topology(), statuses), awaitedNodes);
    }

    public static long countReplicas(NodeReport node) {
        return streamDataReplicas(node).count();
    }

    public static long countLeaders(NodeReport node) {
        return streamDataReplicas(node)
                .filter(replica -> node.member().id().equals(replica.leader()))
                .count();
    }

    /** Counts the replicas that do not vote yet, that of the controller included. */
    public static long countRecoveringReplicas(NodeReport node) {
        return node.getReplicas().stream().filter(replica -> !replica.isVoter()).count();
    }

    private static Stream<ReplicaStatus> streamDataReplicas(NodeReport node) {
        return node.getReplicas().stream().filter(replica -> replica.arc().id() != Arc.CONTROLLER_ID);
    }
}
