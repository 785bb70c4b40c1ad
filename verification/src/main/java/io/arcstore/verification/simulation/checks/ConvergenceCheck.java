package io.arcstore.verification.simulation.checks;

import io.arcstore.model.Arc;
import io.arcstore.model.Extent;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.model.row.Row;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcState;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Seals;
import io.arcstore.verification.history.ObservedDocument;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.DocumentTable;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks that the replicas of a healthy cluster without load become identical, and that nothing else is stored. */
final class ConvergenceCheck {
    private final SimulatedCluster cluster;

    private record ReplicaContent(
            ArcState state, Seals seals, int resultCount, List<ObservedDocument> documents, List<Row> rows) {}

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
        Map<String, List<Extent>> ownedExtents = new HashMap<>();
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
                if (!Objects.requireNonNull(getReplica(nodeId, arc).findMachine())
                        .getTransactionRows()
                        .isEmpty()) {
                    return nodeId + " has an intent or a commit row of arc " + arc.id();
                }
                ownedExtents.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(arc.extent());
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
            List<Extent> extents = ownedExtents.getOrDefault(member.id(), List.of());
            List<Row> surplusRows = getDocuments(member.id())
                    .getRowSource()
                    .listRows(key -> extents.stream().noneMatch(extent -> extent.contains(key.owner())));
            if (!surplusRows.isEmpty()) {
                return member.id() + " stores rows outside its arcs: " + surplusRows;
            }
        }
        return null;
    }

    private ReplicaContent readContent(String nodeId, Arc arc) {
        ArcStateMachine machine = Objects.requireNonNull(getReplica(nodeId, arc).findMachine());
        return new ReplicaContent(
                machine.getState(),
                machine.getSeals(),
                machine.getResults().getRequestCount() + machine.getResults().getKeyCount(),
                getDocuments(nodeId)
                        .getDocuments(arc.extent().getKeyPrefix(), arc.extent().interval())
                        .stream()
                        .map(document -> new ObservedDocument(
                                document.position().toString(),
                                document.version(),
                                document.expiresAt() + " " + new String(document.json(), StandardCharsets.ISO_8859_1)))
                        .toList(),
                getDocuments(nodeId).getRowSource().listRows(key -> arc.extent().contains(key.owner())).stream()
                        .filter(row -> !machine.getKeyRowClock().isExpired(row))
                        .filter(row -> !machine.getCapture().isExpired(row))
                        .toList());
    }

    private ArcReplica getReplica(String nodeId, Arc arc) {
        return Objects.requireNonNull(cluster.getInspector().findReplica(nodeId, arc.id()));
    }

    private DocumentTable getDocuments(String nodeId) {
        return cluster.getNode(nodeId).getProcess().getDisk().getStore().getDocuments();
    }
}
