package io.arcstore.verification.simulation.checks;

import io.arcstore.model.Arc;
import io.arcstore.model.Index;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.index.CompiledIndex;
import io.arcstore.model.index.GlobalEntry;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.node.change.EntryRow;
import io.arcstore.node.index.IndexMaintenance;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.DocumentTable;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks that the builds end, and that every replica then has exactly the entries of the documents. The cluster is healthy and has no load. */
public final class IndexCheck {
    private final SimulatedCluster cluster;

    private record Entry(RowKey key, Position document) {}

    public IndexCheck(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Stale global entries may last until their periodic sweep, so it sets the wall clocks beyond that. */
    public void awaitExactEntries() {
        cluster.awaitNoProblem(() -> findProblem(/* permitsStaleEntries= */ true));
        if (listIndexes().stream().anyMatch(Index::isGlobal)) {
            cluster.getNodes().stream()
                    .filter(node -> node.isRunning())
                    .forEach(node ->
                            node.getProcess().getLoop().jumpClock(0, 100 * IndexMaintenance.ENTRY_CHECK_MILLIS));
        }
        cluster.awaitNoProblem(() -> findProblem(/* permitsStaleEntries= */ false));
    }

    private List<Index> listIndexes() {
        return cluster.getTopology().getCluster().getIndexCatalog().indexes();
    }

    private @Nullable String findProblem(boolean permitsStaleEntries) {
        String problem = cluster.getInspector().findProblem();
        if (problem != null || listIndexes().stream().anyMatch(index -> index.getState() == Index.State.BUILDING)) {
            return problem != null ? problem : "an index is still being built: " + listIndexes();
        }
        List<Entry> expected = listExpectedEntries();
        cluster.getEnvironment().coverage().add("index_entries_checked", expected.size());
        for (Placement placement : cluster.getTopology().getPlacements()) {
            Arc arc = placement.arc();
            for (String nodeId : arc.owners()) {
                Set<Entry> missing = new LinkedHashSet<>(expected);
                missing.removeIf(entry -> !arc.extent().contains(entry.key().owner()));
                List<Entry> stale = listStoredEntries(nodeId, arc).stream()
                        .filter(entry -> !missing.remove(entry))
                        .toList();
                if (!missing.isEmpty()) {
                    return nodeId + " lacks the index entries " + missing;
                } else if (!stale.isEmpty() && !permitsStaleEntries) {
                    return nodeId + " has the stale index entries " + stale;
                }
            }
        }
        return null;
    }

    private List<Entry> listExpectedEntries() {
        List<Entry> entries = new ArrayList<>();
        for (Index index :
                listIndexes().stream().filter(index -> index.failure() == null).toList()) {
            CompiledIndex compiled = new CompiledIndex(index.id(), index.definition());
            for (Placement placement : cluster.getTopology().getPlacements()) {
                Arc arc = placement.arc();
                for (StoredDocument document : getTable(arc.owners().getFirst())
                        .getDocuments(arc.extent().getKeyPrefix(), arc.extent().interval())) {
                    Position position = document.position();
                    byte[] values = compiled.getPattern().matchesPosition(position)
                            ? compiled.findValues(document.json())
                            : null;
                    if (values != null) {
                        RowKey key = index.isGlobal()
                                ? new GlobalEntry(
                                                index.id(),
                                                0,
                                                "",
                                                index.definition().isUnique(),
                                                values,
                                                position)
                                        .createKey()
                                : compiled.createKey(position, values);
                        entries.add(new Entry(key, position));
                    }
                }
            }
        }
        return entries;
    }

    private List<Entry> listStoredEntries(String nodeId, Arc arc) {
        List<Entry> entries = new ArrayList<>();
        for (Row row : getTable(nodeId)
                .getRowSource()
                .listRows(key ->
                        key.family() == KeyFamily.LOCAL_INDEX && arc.extent().contains(key.owner()))) {
            List<Position> documents = row.value().length == 0
                    ? List.of(row.key().owner())
                    : EntryRow.decodeRow(row).candidates();
            documents.forEach(document -> entries.add(new Entry(row.key(), document)));
        }
        return entries;
    }

    private DocumentTable getTable(String nodeId) {
        return cluster.getNode(nodeId).getProcess().getDisk().getStore().getDocuments();
    }
}
