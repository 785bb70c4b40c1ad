package io.arcstore.verification.simulation.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.Arc;
import io.arcstore.model.Extent;
import io.arcstore.model.Position;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.model.row.RowPage;
import io.arcstore.model.row.RowRange;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.ChangeSet;
import io.arcstore.node.change.ChangeSetListener;
import io.arcstore.storage.api.RowView;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.simulation.environment.EventQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A listener that keeps one row for the value of each document, as an index does. */
class ChangeSetListenerTest extends ChangeSetScenario implements ChangeSetListener {
    private final List<Long> appliedVersions = new ArrayList<>();

    @Override
    public boolean needsPreviousDocument(Position position) {
        return true;
    }

    @Override
    public void onEvaluated(Change.DocumentChange change, byte @Nullable [] previousJson, Consumer<Change> rowChanges) {
        if (previousJson != null) {
            rowChanges.accept(new Change.DeleteRow(RowKey.of(KeyFamily.LOCAL_INDEX, change.position(), previousJson)));
        }
        if (change instanceof Change.Put put) {
            rowChanges.accept(new Change.PutRow(
                    new Row(RowKey.of(KeyFamily.LOCAL_INDEX, put.position(), put.json()), new byte[0])));
        }
    }

    @Override
    public void onApplied(Arc arc, ChangeSet changeSet) {
        appliedVersions.add(changeSet.version());
    }

    @Test
    void rowsOfTheLeaderReachEveryReplica() {
        client.put(BILLING, OLD_VALUE).awaitValue();
        cluster.runFor(2 * EventQueue.SECOND);
        OWNERS.forEach(nodeId -> cluster.getNode(nodeId)
                .getProcess()
                .getEndpoint()
                .getReplicas()
                .getChangeSetListeners()
                .add(this));

        client.put(PROFILE, formatCounter(1)).awaitValue();
        long version = sendBatch(client, createIncrement(1), Mutation.delete(BILLING))
                .awaitValue()
                .version();
        cluster.runFor(2 * EventQueue.SECOND);

        assertThat(appliedVersions).filteredOn(applied -> applied == version).hasSize(OWNERS.size());
        for (String nodeId : OWNERS) {
            assertThat(listRowQualifiers(nodeId)).as(nodeId).containsExactly(formatCounter(2));
        }
    }

    private List<String> listRowQualifiers(String nodeId) {
        Extent extent = inspector.getArc(PROFILE).extent();
        RowRange range = RowRange.ofInterval(KeyFamily.LOCAL_INDEX, extent.interval());
        List<RowPage> pages = new ArrayList<>();
        getDisk(nodeId).getStore().read(view -> new RowView(view, extent).scanRows(range, 1 << 20), pages::add);
        cluster.waitUntil("the rows are read", () -> !pages.isEmpty());
        return pages.getFirst().rows().stream()
                .map(row -> new String(row.key().qualifier(), UTF_8))
                .toList();
    }
}
