package io.arcstore.verification.simulation.checks;

import io.arcstore.model.Arc;
import io.arcstore.model.Extent;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.node.Node;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.ChangeSet;
import io.arcstore.node.change.ChangeSetListener;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.verification.simulation.cluster.ClusterConfig;
import io.arcstore.verification.simulation.cluster.SimulatedCluster;
import io.arcstore.verification.simulation.environment.DocumentTable;
import io.arcstore.verification.simulation.environment.NodeProcess;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes leaders write hidden rows with each document, as an index and an expiry time do. Each document must then have the
 * row of its content on every replica, whatever moves, splits and repairs have happened. Deleted documents leave rows behind.
 * The workload must use no expiry time, since a leader would then delete these rows as stale.
 */
public final class DerivedRows implements ChangeSetListener {
    private static final int SECOND_COUNT = 2;

    /** An arc writes no rows until it has switched to change sets. All nodes of a cluster share this set. */
    private final Set<DocumentVersion> versionsWithRows = new HashSet<>();

    private record DocumentVersion(Position position, long version) {}

    private DerivedRows() {}

    public static ClusterConfig addTo(ClusterConfig config) {
        DerivedRows listener = new DerivedRows();
        return config.withNodeFactory((nodeId, options, ports) -> {
            Node node = config.nodeFactory().createNode(nodeId, options, ports);
            node.getReplicas().getChangeSetListeners().add(listener);
            return node;
        });
    }

    /** {@code cluster} must have converged. */
    public static void checkRows(SimulatedCluster cluster) {
        for (Placement placement : cluster.getTopology().getPlacements()) {
            for (String nodeId : placement.arc().owners()) {
                NodeProcess process = cluster.getNode(nodeId).getProcess();
                ArcStateMachine machine = cluster.getInspector()
                        .getMachine(nodeId, placement.arc().id());
                for (ChangeSetListener listener :
                        process.getEndpoint().getReplicas().getChangeSetListeners()) {
                    if (listener instanceof DerivedRows derived) {
                        int rowCount = derived.checkReplica(
                                nodeId,
                                process.getDisk().getStore().getDocuments(),
                                placement.arc().extent(),
                                machine.getExpiry().findState() != null);
                        cluster.getEnvironment().coverage().add("derived_rows_checked", rowCount);
                    }
                }
            }
        }
    }

    /** Returns the number of checked rows. An arc that was created again {@code hasAudit}, which deletes stale expiry rows. */
    private int checkReplica(String nodeId, DocumentTable table, Extent extent, boolean hasAudit) {
        List<Row> expectedRows = table.getDocuments(extent.getKeyPrefix(), extent.interval()).stream()
                .filter(document ->
                        versionsWithRows.contains(new DocumentVersion(document.position(), document.version())))
                .flatMap(document -> listRows(document.position(), document.json()).stream())
                .filter(row -> !hasAudit || row.key().family() != KeyFamily.EXPIRY)
                .toList();
        for (Row row : expectedRows) {
            if (!row.equals(table.getRowSource().findRow(row.key()))) {
                throw new AssertionError(nodeId + " has a document without its row " + row);
            }
        }
        return expectedRows.size();
    }

    @Override
    public void onApplied(Arc arc, ChangeSet changeSet) {
        for (Change change : changeSet.changes()) {
            if (change instanceof Change.Put put) {
                versionsWithRows.add(new DocumentVersion(put.position(), changeSet.version()));
            }
        }
    }

    @Override
    public void onEvaluated(Change.DocumentChange change, byte @Nullable [] previousJson, Consumer<Change> rowChanges) {
        if (change instanceof Change.Put put) {
            listRows(put.position(), put.json()).forEach(row -> rowChanges.accept(new Change.PutRow(row)));
        } else if (change instanceof Change.Delete delete) {
            rowChanges.accept(new Change.DeleteRow(createIndexKey(delete.position())));
        }
    }

    private static List<Row> listRows(Position position, byte[] json) {
        int hash = Arrays.hashCode(json);
        byte[] value = ByteBuffer.allocate(Integer.BYTES).putInt(hash).array();
        RowKey expiryKey = new RowKey(KeyFamily.EXPIRY, Math.floorMod(hash, SECOND_COUNT), position, new byte[0]);
        return List.of(new Row(createIndexKey(position), value), new Row(expiryKey, value));
    }

    private static RowKey createIndexKey(Position position) {
        return RowKey.of(KeyFamily.LOCAL_INDEX, position, new byte[0]);
    }
}
