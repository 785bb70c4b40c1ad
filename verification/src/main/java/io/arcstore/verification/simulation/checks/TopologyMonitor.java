package io.arcstore.verification.simulation.checks;

import io.arcstore.model.Arc;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.Coverage;
import io.arcstore.verification.simulation.environment.MessageHold.Envelope;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Checks that an epoch is the same topology on every node, and that no resume passes a lagging peer or a backlog (P5). */
final class TopologyMonitor {
    private final SimulatedCluster cluster;
    private final Map<Long, Topology> topologies = new HashMap<>();
    private final Map<String, Long> highestEpochs = new HashMap<>();

    TopologyMonitor(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Samples the topology of the sender. A node that has not sent anything in an epoch cannot have confirmed it. */
    void observeMessage(Envelope envelope) {
        String nodeId = envelope.senderId();
        Topology topology = cluster.getInspector().findTopology(nodeId);
        if (topology == null || topology.getEpoch() <= highestEpochs.getOrDefault(nodeId, 0L)) {
            return;
        }
        highestEpochs.put(nodeId, topology.getEpoch());
        Topology known = topologies.putIfAbsent(topology.getEpoch(), topology);
        Topology previous = topologies.get(topology.getEpoch() - 1);
        if (known != null) {
            checkEqual(known, topology, nodeId);
        } else if (previous != null) {
            countCompletedPlacementOperations(previous, topology);
            if (previous.getCluster().isDraining() && !topology.getCluster().isDraining()) {
                checkResume(previous);
            }
        }
    }

    private static void checkEqual(Topology expected, Topology actual, String nodeId) {
        if (!expected.getCluster().equals(actual.getCluster())
                || !Set.copyOf(expected.getPlacements()).equals(Set.copyOf(actual.getPlacements()))) {
            throw new AssertionError("epoch " + actual.getEpoch() + " differs on " + nodeId + "\n"
                    + expected.getDeltaSince(0) + "\n" + actual.getDeltaSince(0));
        }
    }

    private void checkResume(Topology drained) {
        cluster.getEnvironment().coverage().increment("resumes_checked");
        String prefix = "P5: the drain ended after epoch " + drained.getEpoch() + " although ";
        for (Member member : drained.getCluster().members()) {
            long epoch = highestEpochs.getOrDefault(member.id(), 0L);
            if (epoch < drained.getEpoch()) {
                throw new AssertionError(prefix + member.id() + " had only reached epoch " + epoch);
            }
        }
        for (Placement placement : drained.getPlacements()) {
            if (placement.isChanging()) {
                throw new AssertionError(prefix + "a placement operation was pending: " + placement);
            }
        }
    }

    private void countCompletedPlacementOperations(Topology previous, Topology next) {
        Coverage coverage = cluster.getEnvironment().coverage();
        for (Placement placement : next.getDeltaSince(previous.getEpoch()).placements()) {
            Arc arc = placement.arc();
            Placement before = previous.findPlacement(arc.id());
            if (before == null) {
                coverage.increment(arc.extent().stripe() == null ? "range_arcs_created" : "stripe_arcs_created");
            } else if (!before.arc().owners().containsAll(arc.owners())) {
                coverage.increment(arc.id() == Arc.CONTROLLER_ID ? "controller_moves" : "arc_moves");
            }
        }
        coverage.add(
                "members_removed",
                next.getCluster().removedNodeIds().size()
                        - previous.getCluster().removedNodeIds().size());
    }
}
