package io.arcstore.verification.simulation.checks;

import io.arcstore.model.Interval;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.protocol.CounterValue;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.simulation.cluster.SimulatedClient;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks by the request counters of the nodes that a read contacts only the owners of its root (P3). */
final class LocalityCheck {
    private static final List<String> READ_COUNTERS = List.of("reads", "read_confirmations");

    private LocalityCheck() {}

    /** {@code client} has read {@code query} before, and is the only source of load. */
    static void checkRead(SimulatedCluster cluster, SimulatedClient client, SubringQuery query) {
        Topology topology = cluster.getTopology();
        client.getProcess().getRouter().adoptTopology(topology);
        Map<String, Long> countsBefore = countReads(cluster);
        client.read(List.of(query)).awaitValue();
        Map<String, Long> changedCounts = countReads(cluster);
        changedCounts.entrySet().removeAll(countsBefore.entrySet());
        if (cluster.getTopology().getEpoch() != topology.getEpoch()
                || topology.getPlacements().stream().anyMatch(Placement::isChanging)) {
            return;
        }
        Interval subtree = Interval.ofSubtree(cluster.getInspector().getPosition(query.coordinate()));
        List<String> owners = topology.getArcIndex().findOverlapping(subtree).stream()
                .flatMap(arc -> arc.owners().stream())
                .distinct()
                .toList();
        cluster.getEnvironment().coverage().increment("local_reads_checked");
        if (!owners.containsAll(changedCounts.keySet())
                || changedCounts.size() <= topology.getSettings().replicationFactor() / 2) {
            throw new AssertionError("P3: a read of " + query.coordinate() + " contacted " + changedCounts.keySet()
                    + "; expected a majority of " + owners);
        }
    }

    private static Map<String, Long> countReads(SimulatedCluster cluster) {
        Map<String, Long> counts = new TreeMap<>();
        for (SimulatedNode node : cluster.getNodes()) {
            if (node.isRunning()) {
                counts.put(
                        node.getId(),
                        node.getProcess().getStatus().counters().stream()
                                .filter(counter -> READ_COUNTERS.contains(counter.name()))
                                .mapToLong(CounterValue::value)
                                .sum());
            }
        }
        counts.values().removeIf(count -> count == 0);
        return counts;
    }
}
