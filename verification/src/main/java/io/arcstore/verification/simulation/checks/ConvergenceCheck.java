package io.arcstore.verification.simulation.checks;

import io.arcstore.model.Arc;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Seals;
import io.arcstore.verification.history.ObservedDocument;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.DocumentTable;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks that the replicas of a healthy cluster without load become identical, and that nothing else is stored. */
final class ConvergenceCheck {
    private final SimulatedCluster cluster;

    private record ReplicaContent(ArcState state, Seals seals, List<ObservedDocument> documents) {}

    ConvergenceCheck(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void awaitConvergence() {
        cluster.awaitNoProblem(() -> {
            String problem = cluster.getInspector().findProblem();
            return problem != null ? problem : findDifference();
        });
    }

    private @Nullable String findDifference() {
        Topology topology = cluster.getTopology();
        Map<String, Integer> ownedCounts = new HashMap<>();
        for (Placement placement : topology.getPlacements()) {
            Arc arc = placement.arc();
            ReplicaContent expected = readContent(arc.owners().getFirst(), arc);
            for (String nodeId : arc.owners()) {
                ReplicaContent actual = readContent(nodeId, arc);
                if (!actual.equals(expected)) {
                    return "the replicas of arc " + arc.id() + " differ\n"
                            + arc.owners().getFirst() + ": " + expected + "\n" + nodeId + ": " + actual;
                }
                if (getReplica(nodeId, arc).getRaft().getLog().getLastIndex()
                        != actual.state().appliedIndex()) {
                    return nodeId + " has unapplied entries of arc " + arc.id();
                }
                ownedCounts.merge(nodeId, actual.documents().size(), Integer::sum);
            }
        }
        for (Member member : topology.getCluster().members()) {
            if (cluster.getNode(member.id()).getProcess().getDisk().getStore().isDamaged()) {
                return member.id() + " has damage in its store";
            }
            int surplusCount = getDocuments(member.id()).getDocumentCount() - ownedCounts.getOrDefault(member.id(), 0);
            if (surplusCount != 0) {
                return member.id() + " stores " + surplusCount + " documents outside its arcs";
            }
        }
        return null;
    }

    private ReplicaContent readContent(String nodeId, Arc arc) {
        ArcStateMachine machine = Objects.requireNonNull(getReplica(nodeId, arc).findMachine());
        return new ReplicaContent(
                machine.getState(),
                machine.getSeals(),
                getDocuments(nodeId)
                        .getDocuments(arc.extent().getKeyPrefix(), arc.extent().interval())
                        .stream()
                        .map(document -> new ObservedDocument(
                                document.position().toString(),
                                document.version(),
                                new String(document.json(), StandardCharsets.ISO_8859_1)))
                        .toList());
    }

    private ArcReplica getReplica(String nodeId, Arc arc) {
        return Objects.requireNonNull(cluster.getInspector().findReplica(nodeId, arc.id()));
    }

    private DocumentTable getDocuments(String nodeId) {
        return cluster.getNode(nodeId).getProcess().getDisk().getStore().getDocuments();
    }
}
