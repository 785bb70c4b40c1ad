package io.arcstore.server.health;

import io.arcstore.client.ClusterStatus;
import io.arcstore.client.NodeReport;
import io.arcstore.model.Member;
import io.arcstore.server.health.Problem.Kind;
import io.arcstore.server.health.Problem.Severity;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Collects the problems of one status. */
final class ProblemList {
    private static final int MAX_NAMED_NODES = 8;

    private final ClusterStatus status;
    private final List<Problem> problems = new ArrayList<>();

    ProblemList(ClusterStatus status) {
        this.status = status;
    }

    void addProblem(Kind kind, Severity severity, String message) {
        addProblem(kind, severity, message, List.of());
    }

    void addProblem(Kind kind, Severity severity, String message, List<String> nodeIds) {
        problems.add(new Problem(kind, severity, message, nodeIds));
    }

    /** Adds a problem if some nodes are affected. {@code createMessage} gets their ids. */
    void addForNodes(
            Kind kind, Severity severity, Predicate<NodeReport> isAffected, UnaryOperator<String> createMessage) {
        List<String> nodeIds = status.nodes().stream()
                .filter(isAffected)
                .map(node -> node.member().id())
                .toList();
        if (!nodeIds.isEmpty()) {
            addProblem(kind, severity, createMessage.apply(formatNodes(nodeIds)), nodeIds);
        }
    }

    /** Adds a problem for each node whose counter {@code counterName} is positive. {@code advice} follows its id. */
    void addForCounter(Kind kind, Severity severity, String counterName, String advice) {
        status.nodes().stream()
                .filter(node -> node.getCounters().getOrDefault(counterName, 0L) > 0)
                .map(node -> node.member().id())
                .forEach(nodeId -> addProblem(kind, severity, "Node " + nodeId + " " + advice, List.of(nodeId)));
    }

    List<Problem> getProblems() {
        return problems;
    }

    /** Names the first few of {@code nodeIds}, and the zones that have no other node. */
    private String formatNodes(List<String> nodeIds) {
        Map<String, List<String>> nodeIdsByZone = status.topology().getCluster().members().stream()
                .collect(Collectors.groupingBy(
                        Member::zone, TreeMap::new, Collectors.mapping(Member::id, Collectors.toList())));
        List<String> wholeZones = nodeIdsByZone.entrySet().stream()
                .filter(zone -> nodeIdsByZone.size() > 1 && nodeIds.containsAll(zone.getValue()))
                .map(zone -> "zone " + zone.getKey())
                .toList();
        return nodeIds.stream().limit(MAX_NAMED_NODES).collect(Collectors.joining(", "))
                + (nodeIds.size() > MAX_NAMED_NODES ? " and " + (nodeIds.size() - MAX_NAMED_NODES) + " more" : "")
                + (wholeZones.isEmpty() ? "" : " (all of " + String.join(" and ", wholeZones) + ")");
    }
}
