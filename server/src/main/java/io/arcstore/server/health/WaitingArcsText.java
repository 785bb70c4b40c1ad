package io.arcstore.server.health;

import io.arcstore.client.ClusterStatus;
import io.arcstore.model.Arc;
import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Names the arcs that wait for nodes, and the command that continues them. */
final class WaitingArcsText {
    private static final int MAX_LISTED_ARCS = 20;
    private static final Pattern PLAIN_ARGUMENT = Pattern.compile("[A-Za-z0-9._:,-]+");

    private WaitingArcsText() {}

    static List<String> formatLines(ClusterStatus status, Map<Long, Set<String>> awaitedNodesByArc) {
        Map<String, List<Long>> arcIdsByNodes = new TreeMap<>();
        awaitedNodesByArc.forEach((arcId, nodeIds) -> arcIdsByNodes
                .computeIfAbsent(String.join(", ", nodeIds), _ -> new ArrayList<>())
                .add(arcId));
        List<String> lines = new ArrayList<>();
        arcIdsByNodes.forEach((nodeIds, arcIds) ->
                lines.add("Unavailable: " + arcIds.size() + " arcs wait for " + nodeIds + ": " + formatArcs(arcIds)));
        Set<String> stoppedIds = status.nodes().stream()
                .filter(node -> !node.isReachable())
                .map(node -> node.member().id())
                .filter(nodeId -> awaitedNodesByArc.values().stream().anyMatch(nodeIds -> nodeIds.contains(nodeId)))
                .collect(Collectors.toCollection(TreeSet::new));
        if (!stoppedIds.isEmpty()) {
            lines.add("Start those nodes. " + describeRecovery(status.topology(), stoppedIds));
        }
        return lines;
    }

    private static String formatArcs(List<Long> arcIds) {
        return arcIds.stream()
                        .limit(MAX_LISTED_ARCS)
                        .map(arcId -> arcId == Arc.CONTROLLER_ID ? "0 (the controller)" : arcId.toString())
                        .collect(Collectors.joining(", "))
                + (arcIds.size() > MAX_LISTED_ARCS ? ", and the others that --json lists" : "");
    }

    private static String describeRecovery(Topology topology, Set<String> stoppedIds) {
        boolean lacksMajority = topology.getPlacements().stream()
                .map(row -> row.arc().owners())
                .anyMatch(owners ->
                        2 * owners.stream().filter(stoppedIds::contains).count() > owners.size());
        return lacksMajority
                ? "Some arcs have no majority without them; if they will never return, see 'A lost disk' in the manual."
                : "If they will never return, this continues the arcs, without any write that only they hold:\n"
                        + "  arcstore cluster recover " + formatLostOption(topology, stoppedIds);
    }

    private static String formatLostOption(Topology topology, Set<String> stoppedIds) {
        String zone = topology.getMember(stoppedIds.iterator().next()).zone();
        Set<String> zoneIds = topology.getCluster().members().stream()
                .filter(member -> member.zone().equals(zone))
                .map(Member::id)
                .collect(Collectors.toSet());
        return stoppedIds.size() > 1 && zoneIds.equals(stoppedIds)
                ? "--lost-zone " + quoteArgument(zone)
                : "--lost " + quoteArgument(String.join(",", stoppedIds));
    }

    private static String quoteArgument(String text) {
        return PLAIN_ARGUMENT.matcher(text).matches() ? text : "'" + text.replace("'", "'\\''") + "'";
    }
}
