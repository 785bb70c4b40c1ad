package io.arcstore.node.state;

import io.arcstore.model.Extent;
import io.arcstore.model.Fence;
import io.arcstore.node.change.TransactionRow;
import io.arcstore.node.change.TransactionStep;
import io.arcstore.node.store.MetadataKind;
import io.arcstore.protocol.RequestId;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.storage.api.StoreOperation;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The applied intents and commit rows of one arc. They are replicated state, which a replica holds in memory, stores as metadata with
 * its {@link ArcState}, and sends in the header of a snapshot. Only the event loop uses it.
 */
public final class TransactionRows {
    private static final int MIN_BUSY_ROW_COUNT = 64;
    private static final Codec<StoredRow> CODEC = Codec.of(StoredRow.class);

    private final Long2ObjectMap<TransactionRow> rowsById = new Long2ObjectLinkedOpenHashMap<>(0);
    private final Map<RequestId, TransactionRow.Commit> decisionsByRequestId = new HashMap<>();

    /** The rows that the store lacks. One that is deleted before the next batch is never written. */
    private final LongSet unstoredIds = new LongLinkedOpenHashSet(0);

    /** The ids under which the store has a deleted or replaced row. */
    private final LongSet outdatedIds = new LongLinkedOpenHashSet(0);

    private final SecondaryIntents secondaries = new SecondaryIntents();
    private int intentCount;
    private int writeIntentCount;
    private long byteCount;

    /** The value of one metadata key. */
    public record StoredRow(long arcId, TransactionRow row) {
        public static StoredRow decode(byte[] value) {
            return CODEC.decode(value);
        }
    }

    public boolean isEmpty() {
        return rowsById.isEmpty();
    }

    /** Returns whether it has the rows of about 3,000 decisions per second, or of a backlog. */
    public boolean isBusy() {
        return rowsById.size() >= MIN_BUSY_ROW_COUNT;
    }

    public boolean hasIntent() {
        return intentCount > 0;
    }

    /** A decided transaction must finish, so no fence closes over an intent with changes. */
    public boolean permitsFence(Fence fence) {
        return !fence.isClosed() || writeIntentCount == 0;
    }

    public boolean hasWriteIntent() {
        return writeIntentCount > 0;
    }

    public SecondaryIntents getSecondaries() {
        return secondaries;
    }

    public long getByteCount() {
        return byteCount;
    }

    public List<TransactionRow> listRows() {
        return List.copyOf(rowsById.values());
    }

    public List<TransactionRow.Intent> listIntents() {
        return selectRows(rowsById, TransactionRow.Intent.class);
    }

    public List<TransactionRow.Commit> listCommits() {
        return selectRows(rowsById, TransactionRow.Commit.class);
    }

    public TransactionRow.@Nullable Commit findCommit(long id) {
        return rowsById.get(id) instanceof TransactionRow.Commit commit ? commit : null;
    }

    /** Returns the row of the decider of the request {@code id}, which has no key. */
    public TransactionRow.@Nullable Commit findDecision(RequestId id) {
        return decisionsByRequestId.get(id);
    }

    /** Adds a row from a snapshot or, with {@code isStored}, from the store. */
    public void loadRow(TransactionRow row, boolean isStored) {
        removeRow(row.id());
        rowsById.put(row.id(), row);
        if (row instanceof TransactionRow.Commit commit && commit.decision() != null) {
            decisionsByRequestId.put(commit.decision().requestId(), commit);
        }
        countRow(row, 1);
        secondaries.addRow(row);
        if (!isStored) {
            unstoredIds.add(row.id());
        }
    }

    /** Takes from {@code parent}, which has just been split and so has no intent, the rows of a child with {@code extent}. */
    public void takeRows(TransactionRows parent, Extent extent) {
        for (TransactionRow.Commit commit : parent.listCommits()) {
            if (extent.contains(commit.owner())) {
                parent.removeRow(commit.id());
                loadRow(commit, /* isStored= */ false);
            }
        }
    }

    void applyStep(TransactionStep step) {
        step.deletedIds().forEach(this::removeRow);
        if (step.storedRow() != null) {
            loadRow(step.storedRow(), /* isStored= */ false);
        }
    }

    /** Follows the loss of a split that has left {@code extent} to the arc, and before which every intent had ended. */
    void applyLostSplit(Extent extent) {
        for (TransactionRow row : listRows()) {
            if (!(row instanceof TransactionRow.Commit commit && extent.contains(commit.owner()))) {
                removeRow(row.id());
            }
        }
    }

    void removeAll() {
        listRows().forEach(row -> removeRow(row.id()));
    }

    /** Returns the changes that bring the store up to date, and that the caller stores together with the state of the arc. */
    List<StoreOperation.MetadataChange> takeStoreChanges(long arcId) {
        if (outdatedIds.isEmpty() && unstoredIds.isEmpty()) {
            return List.of();
        }
        List<StoreOperation.MetadataChange> changes = new ArrayList<>();
        for (long id : outdatedIds) {
            changes.add(new StoreOperation.DeleteMetadata(MetadataKind.TRANSACTION_ROW.createKey(arcId, id)));
        }
        for (long id : unstoredIds) {
            changes.add(new StoreOperation.PutMetadata(
                    MetadataKind.TRANSACTION_ROW.createKey(arcId, id),
                    CODEC.encode(new StoredRow(arcId, Objects.requireNonNull(rowsById.get(id))))));
        }
        outdatedIds.clear();
        unstoredIds.clear();
        return changes;
    }

    private void removeRow(long id) {
        TransactionRow row = rowsById.remove(id);
        if (row == null) {
            return;
        }
        if (row instanceof TransactionRow.Commit commit && commit.decision() != null) {
            decisionsByRequestId.remove(commit.decision().requestId(), commit);
        }
        countRow(row, -1);
        secondaries.removeRow(row);
        if (!unstoredIds.remove(id)) {
            outdatedIds.add(id);
        }
    }

    private void countRow(TransactionRow row, int sign) {
        byteCount += sign * row.countBytes();
        if (row instanceof TransactionRow.Intent intent) {
            intentCount += sign;
            writeIntentCount += intent.changesDocuments() ? sign : 0;
        }
    }

    private static <T> List<T> selectRows(Map<Long, TransactionRow> rows, Class<T> type) {
        return rows.isEmpty()
                ? List.of()
                : rows.values().stream()
                        .filter(type::isInstance)
                        .map(type::cast)
                        .toList();
    }
}
