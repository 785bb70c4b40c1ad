package io.arcstore.node.evaluation;

import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.row.RowKey;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.ChangeSet;
import io.arcstore.protocol.RequestId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the unapplied change sets of a leader do. With the applied state it forms the state after the leader's last entry, on which the
 * next request is evaluated. Raft's log matching ensures that an entry commits only after all that it was evaluated on.
 */
final class PendingState {
    private final Map<Position, Update> updatesByPosition = new HashMap<>();
    private final Map<Position, Update> subtreeDeletesByPosition = new HashMap<>();
    private final Map<RowKey, RowUpdate> rowUpdatesByKey = new HashMap<>();
    private final Set<RequestId> requestIds = new HashSet<>();
    private long lastVersion;
    private long lastTimeMicros;

    /** The last change of a position. Change sets are ordered by {@code timeMicros}. */
    private record Update(long timeMicros, Document document) {}

    private record RowUpdate(long timeMicros, Change.RowChange change) {}

    /** Returns the last version after the last change set, or 0 before the first. */
    long getLastVersion() {
        return lastVersion;
    }

    long getLastTimeMicros() {
        return lastTimeMicros;
    }

    /** Returns whether an unapplied entry records a result for {@code id}. */
    boolean hasResult(RequestId id) {
        return requestIds.contains(id);
    }

    /** Returns the document at {@code position}, or null if no unapplied entry changes it. */
    @Nullable
    Document findDocument(Position position) {
        Update update = updatesByPosition.get(position);
        for (int depth = subtreeDeletesByPosition.isEmpty() ? 0 : PositionCodec.countSegments(position);
                depth > 0;
                depth--) {
            // Within one change set, subtree deletes come first.
            Update delete = subtreeDeletesByPosition.get(PositionCodec.truncate(position, depth));
            if (delete != null && (update == null || delete.timeMicros() > update.timeMicros())) {
                update = delete;
            }
        }
        return update == null ? null : update.document();
    }

    /** Returns the last unapplied change of the row {@code key}, or null. */
    Change.@Nullable RowChange findRowChange(RowKey key) {
        RowUpdate update = rowUpdatesByKey.get(key);
        return update == null ? null : update.change();
    }

    /** Adds the next entry, whose patches are resolved, and which raises the last version to {@code newLastVersion}. */
    void addChangeSet(ChangeSet changeSet, long newLastVersion) {
        lastVersion = newLastVersion;
        lastTimeMicros = changeSet.timeMicros();
        for (Change change : changeSet.changes()) {
            switch (change) {
                case Change.DocumentChange document ->
                    getUpdates(document)
                            .put(
                                    document.position(),
                                    new Update(lastTimeMicros, Document.after(document, changeSet.version())));
                case Change.GlobalEntryChange _ -> {}
                case Change.RowChange row -> rowUpdatesByKey.put(row.key(), new RowUpdate(lastTimeMicros, row));
            }
        }
        if (changeSet.result() != null) {
            requestIds.add(changeSet.result().id());
        }
    }

    /** Returns a state that has only the documents of this one. */
    PendingState copyDocuments() {
        PendingState copy = new PendingState();
        copy.updatesByPosition.putAll(updatesByPosition);
        copy.subtreeDeletesByPosition.putAll(subtreeDeletesByPosition);
        return copy;
    }

    /** Removes the oldest change set, which the applied state now has. */
    void removeChangeSet(ChangeSet changeSet) {
        long timeMicros = changeSet.timeMicros();
        for (Change change : changeSet.changes()) {
            switch (change) {
                case Change.DocumentChange document ->
                    getUpdates(document)
                            .computeIfPresent(
                                    document.position(),
                                    (_, update) -> update.timeMicros() == timeMicros ? null : update);
                case Change.GlobalEntryChange _ -> {}
                case Change.RowChange row ->
                    rowUpdatesByKey.computeIfPresent(
                            row.key(), (_, update) -> update.timeMicros() == timeMicros ? null : update);
            }
        }
        if (changeSet.result() != null) {
            requestIds.remove(changeSet.result().id());
        }
    }

    private Map<Position, Update> getUpdates(Change.DocumentChange change) {
        return change instanceof Change.DeleteSubtree ? subtreeDeletesByPosition : updatesByPosition;
    }
}
