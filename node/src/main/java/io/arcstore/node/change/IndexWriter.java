package io.arcstore.node.change;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.index.CompiledIndex;
import io.arcstore.model.index.EntryChange;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Adds the index entries of the documents that one evaluation stores, and removes those of the documents that it replaces. */
public final class IndexWriter implements ChangeSetListener {
    private static final byte[] EMPTY = {};

    private final IndexState state;
    private final List<CompiledIndex> indexes;

    /** They precede the puts, and remove the entries of the previous documents, now or in a sweep. */
    private final IntervalSet deletedSubtrees = new IntervalSet();

    private long remainingBytes = Limits.MAX_BATCH_INDEX_BYTES;

    public IndexWriter(ArcIndexes arcIndexes) {
        this.state = arcIndexes.getState();
        this.indexes = arcIndexes.listCompiled();
    }

    /** Returns the change that adds the entry {@code key}. */
    public static Change.PutRow createPut(RowKey key) {
        return new Change.PutRow(new Row(key, EMPTY));
    }

    @Override
    public boolean needsPreviousDocument(Position position) {
        return countFields(position) > 0;
    }

    @Override
    public int countFields(Position position) {
        int fieldCount = 0;
        for (CompiledIndex index : indexes) {
            if (index.getPattern().matchesPosition(position)) {
                fieldCount += index.getDefinition().fields().size();
            }
        }
        return fieldCount;
    }

    @Override
    public void onEvaluated(Change.DocumentChange change, byte @Nullable [] previousJson, Consumer<Change> rowChanges) {
        Position position = change.position();
        for (int offset = 0; offset < indexes.size(); offset++) {
            CompiledIndex index = indexes.get(offset);
            if (!index.getPattern().matchesPosition(position)) {
                continue;
            }
            byte[] previous = isInDeletedSubtree(position) ? null : index.findValues(previousJson);
            byte[] values = change instanceof Change.Put put ? index.findValues(put.json()) : null;
            if (values != null && values.length > Limits.MAX_INDEX_KEY_BYTES) {
                throw new ArcstoreException(ErrorCode.TOO_LARGE, index.describeLongKey());
            }
            boolean isUnchanged = Arrays.equals(previous, values);
            if (previous != null && !isUnchanged && previous.length <= Limits.MAX_INDEX_KEY_BYTES) {
                addChange(createChange(offset, position, previous, /* isAdded= */ false), index, rowChanges);
            }
            // A build passes over the documents that change during its step.
            if (values != null && !(isUnchanged && state.indexes().get(offset).isComplete())) {
                addChange(createChange(offset, position, values, /* isAdded= */ true), index, rowChanges);
            }
        }
        if (change instanceof Change.DeleteSubtree) {
            deletedSubtrees.add(change.getInterval());
        }
    }

    private Change createChange(int offset, Position position, byte[] values, boolean isAdded) {
        CompiledIndex index = indexes.get(offset);
        if (index.isGlobal()) {
            return new Change.GlobalEntryChange(
                    new EntryChange(state.indexes().get(offset).createEntry(values, position), isAdded));
        }
        RowKey key = index.createKey(position, values);
        return isAdded ? createPut(key) : new Change.DeleteRow(key);
    }

    private boolean isInDeletedSubtree(Position position) {
        return deletedSubtrees.findContaining(position) != null;
    }

    private void addChange(Change change, CompiledIndex index, Consumer<Change> rowChanges) {
        remainingBytes -= change.countBytes();
        if (remainingBytes < 0) {
            throw new ArcstoreException(
                    ErrorCode.TOO_LARGE,
                    "brings the index entries of the batch above the limit of " + Limits.MAX_BATCH_INDEX_BYTES
                            + " bytes, in the index '" + index.getDefinition().name() + "'");
        }
        rowChanges.accept(change);
    }
}
