package io.arcstore.verification.simulation.checks;

import io.arcstore.model.Arc;
import io.arcstore.model.ExpiryTimes;
import io.arcstore.model.Placement;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.node.change.ExpiryRows;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.DocumentTable;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares the expiry rows of a healthy cluster with its documents. */
public final class ExpiryRowCheck {
    private ExpiryRowCheck() {}

    /** Returns null if each replica has exactly the rows of its documents, and none of those expires up to {@code dueSecond}. */
    public static @Nullable String findProblem(SimulatedCluster cluster, long dueSecond) {
        for (Placement placement : cluster.getTopology().getPlacements()) {
            Arc arc = placement.arc();
            for (String nodeId : arc.owners()) {
                DocumentTable table = cluster.getNode(nodeId)
                        .getProcess()
                        .getDisk()
                        .getStore()
                        .getDocuments();
                List<RowKey> expected =
                        table
                                .getDocuments(
                                        arc.extent().getKeyPrefix(),
                                        arc.extent().interval())
                                .stream()
                                .filter(document -> document.expiresAt() != ExpiryTimes.NEVER)
                                .map(document -> ExpiryRows.createRow(document.position(), document.expiresAt())
                                        .key())
                                .toList();
                Set<RowKey> actual = table
                        .getRowSource()
                        .listRows(key ->
                                key.family() == KeyFamily.EXPIRY && arc.extent().contains(key.owner()))
                        .stream()
                        .map(Row::key)
                        .collect(Collectors.toSet());
                if (expected.stream().anyMatch(key -> key.second() <= dueSecond)) {
                    return nodeId + " has a document that is due at the second " + dueSecond + " among " + expected;
                } else if (!actual.containsAll(expected) || actual.size() != expected.size()) {
                    return nodeId + " has the expiry rows " + actual + "; expected " + expected;
                }
            }
        }
        return null;
    }
}
