package io.arcstore.node.index;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.IntervalSet;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.index.CompiledIndex;
import io.arcstore.model.index.GlobalEntry;
import io.arcstore.model.row.KeyFamily;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.model.row.RowRange;
import io.arcstore.node.change.ArcIndexes;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.EntryRow;
import io.arcstore.node.change.IndexState;
import io.arcstore.node.change.IndexSweep;
import io.arcstore.node.claim.GlobalEntries;
import io.arcstore.node.claim.TaskWindow;
import io.arcstore.node.evaluation.ChangeWatch;
import io.arcstore.node.state.Command;
import io.arcstore.storage.api.RowView;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Deletes the next rows of the running {@link IndexSweep} that belong to a dropped index, or whose document no longer has their values. */
final class SweepStep implements IndexStep {
    /** Passing a key costs a fraction of reading a document. */
    private static final int KEYS_PER_WORK = 8;

    private static final int JSON_BYTES_PER_KEY = 256;
    private static final int DELETED_BYTES_PER_KEY = 32;
    private static final int KEYS_PER_PROBE = 4 * KEYS_PER_WORK;

    private final Extent extent;
    private final IndexSweep sweep;
    private final IntervalSet checkedOwners;
    private final Map<Long, CompiledIndex> indexesById = new HashMap<>();
    private final List<RowKey> staleKeys = new ArrayList<>();
    private final List<StampedEntry> globalEntries = new ArrayList<>();
    private final IndexState state;
    private byte @Nullable [] nextKey;
    private int keyCount;

    private record StampedEntry(GlobalEntry entry, long stamp) {}

    SweepStep(Extent extent, ArcIndexes arcIndexes) {
        this.state = arcIndexes.getState();
        this.extent = extent;
        this.sweep = arcIndexes.getState().sweep();
        this.checkedOwners = IntervalSet.copyOf(sweep.running().intervals());
        arcIndexes.listCompiled().forEach(index -> indexesById.put(index.getId(), index));
    }

    @Override
    public int readStore(StoreView view, int maxWork) {
        byte[] start = sweep.nextKey();
        for (Interval interval : sweep.running().passesAllRows()
                ? List.of(extent.interval())
                : checkedOwners.intersect(extent.interval())) {
            new RowView(view, extent).checkIntact(interval);
            // The intervals of one root have the same range.
            RowRange range =
                    RowRange.ofInterval(KeyFamily.LOCAL_INDEX, interval).startAt(start);
            if (nextKey == null && !range.isEmpty()) {
                view.getRowSource().visitKeys(range, (key, value, _) -> visitKey(key, value, view, maxWork));
                start = range.end();
            }
        }
        return keyCount / KEYS_PER_WORK;
    }

    /** An entry whose document does not answer stays until the next sweep. */
    @Override
    public void callArcs(GlobalEntries entries, Runnable onDone) {
        TaskWindow.runTasks(
                entries.getScheduler(),
                globalEntries,
                (stamped, onChecked) -> entries.removeIfStale(stamped.entry(), stamped.stamp(), onChecked),
                onDone);
    }

    @Override
    public Command.AdvanceIndexes createCommand(ChangeWatch changes) {
        List<Change> rows = new ArrayList<>();
        for (RowKey key : staleKeys) {
            CompiledIndex index = indexesById.get(CompiledIndex.getIndexId(key));
            if (index == null || !index.isEntryOf(key, changes.findJson(key.owner()))) {
                rows.add(new Change.DeleteRow(key));
            }
        }
        return new Command.AdvanceIndexes(new IndexState.Step.Swept(nextKey), rows);
    }

    private boolean visitKey(RowKey key, Supplier<byte[]> value, StoreView view, int maxWork) {
        if (keyCount >= KEYS_PER_WORK * maxWork) {
            nextKey = key.encode();
            return false;
        }
        keyCount++;
        IndexState.ArcIndex index = state.findIndex(CompiledIndex.getIndexId(key));
        if (index != null && index.isGlobal()) {
            if (sweep.running().checksGlobalEntries() && extent.contains(key.owner())) {
                addGlobalEntries(index, new Row(key, value.get()));
            }
        } else if (extent.contains(key.owner()) && isStale(key, view)) {
            staleKeys.add(key);
            keyCount += KEYS_PER_WORK + key.getByteCount() / DELETED_BYTES_PER_KEY;
        }
        return true;
    }

    private void addGlobalEntries(IndexState.ArcIndex index, Row row) {
        EntryRow value = EntryRow.decodeRow(row);
        for (Position candidate : value.candidates()) {
            byte[] values =
                    GlobalEntry.decodeValues(row.key(), index.definition().isUnique(), candidate);
            globalEntries.add(new StampedEntry(index.createEntry(values, candidate), value.stamp()));
            keyCount += KEYS_PER_PROBE;
        }
    }

    private boolean isStale(RowKey key, StoreView view) {
        CompiledIndex index = indexesById.get(CompiledIndex.getIndexId(key));
        if (index == null || checkedOwners.findContaining(key.owner()) == null) {
            return index == null;
        }
        StoredDocument document = view.findDocument(extent.getKeyPrefix(), key.owner());
        keyCount += KEYS_PER_WORK + (document == null ? 0 : document.json().length / JSON_BYTES_PER_KEY);
        return document == null || !index.isEntryOf(key, document.json());
    }
}
