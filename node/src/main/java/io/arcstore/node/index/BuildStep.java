package io.arcstore.node.index;

import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Limits;
import io.arcstore.model.Position;
import io.arcstore.model.PositionCodec;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.index.CompiledIndex;
import io.arcstore.model.index.GlobalEntry;
import io.arcstore.model.row.RowKey;
import io.arcstore.node.change.ArcIndexes;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.IndexState;
import io.arcstore.node.change.IndexWriter;
import io.arcstore.node.claim.ClaimResult;
import io.arcstore.node.claim.GlobalEntries;
import io.arcstore.node.claim.TaskWindow;
import io.arcstore.node.evaluation.ChangeWatch;
import io.arcstore.node.state.Command;
import io.arcstore.storage.api.DocumentCursor;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Adds the entries of the next documents to all indexes that an arc is building. A document that changes meanwhile gets them from its write. */
final class BuildStep implements IndexStep {
    private static final int JSON_BYTES_PER_WORK = 2048;
    private static final int KEY_BYTES_PER_WORK = 256;

    /** A global entry takes a call and a log entry of its own. */
    private static final int WORK_PER_CLAIM = 3;

    private final Extent extent;
    private final List<CompiledIndex> indexes = new ArrayList<>();
    private final List<RowKey> keys = new ArrayList<>();
    private final List<GlobalEntry> globalEntries = new ArrayList<>();
    private final IndexState state;
    private final Predicate<Position> hasIntent;
    private final Position start;

    /** The first claim of a global entry that has not succeeded. */
    private @Nullable ClaimResult failedClaim;

    /** Null at the end of the arc. */
    private @Nullable Position nextPosition;

    /** The index that cannot take the document at {@link #nextPosition}. */
    private @Nullable CompiledIndex failedIndex;

    /** {@code hasIntent} tells whether an intent of the pending state changes the document at a position. */
    BuildStep(Extent extent, ArcIndexes arcIndexes, Predicate<Position> hasIntent) {
        this.extent = extent;
        this.state = arcIndexes.getState();
        this.hasIntent = hasIntent;
        Position lowest = Position.MAX;
        List<IndexState.ArcIndex> states = arcIndexes.getState().indexes();
        for (int offset = 0; offset < states.size(); offset++) {
            Position position = states.get(offset).buildPosition();
            if (position != null && states.get(offset).isBuilding()) {
                indexes.add(arcIndexes.listCompiled().get(offset));
                lowest = Position.min(lowest, position);
            }
        }
        this.start = lowest;
    }

    @Override
    public int readStore(StoreView view, int maxWork) {
        Interval rest = new Interval(start, Position.MAX).intersect(extent.interval());
        if (rest.isEmpty()) {
            return 0;
        }
        int work = 0;
        try (DocumentCursor cursor = view.openCursor(extent.getKeyPrefix(), rest, false)) {
            for (Position position = cursor.advance(); position != null; position = cursor.advance()) {
                if (work < maxWork) {
                    Position boundary = findSkipBoundary(position);
                    if (boundary != null) {
                        cursor.skipTo(boundary);
                    }
                    work += boundary == null ? addKeys(cursor.getDocument()) : 1;
                    if (failedIndex == null) {
                        continue;
                    }
                }
                nextPosition = position;
                break;
            }
        }
        return work;
    }

    @Override
    public void callArcs(GlobalEntries entries, Runnable onDone) {
        TaskWindow.runTasks(
                entries.getScheduler(),
                globalEntries,
                (entry, onClaimed) -> {
                    if (failedClaim != null) {
                        onClaimed.run();
                        return;
                    }
                    entries.claimEntry(entry, 0, _ -> false, result -> {
                        failedClaim =
                                failedClaim != null || result instanceof ClaimResult.Claimed ? failedClaim : result;
                        onClaimed.run();
                    });
                },
                onDone);
    }

    @Override
    public Command.@Nullable AdvanceIndexes createCommand(ChangeWatch changes) {
        // A document that has not changed still had the values while the other one was probed.
        if (failedClaim instanceof ClaimResult.Duplicate(GlobalEntry entry, Position holder)
                && !changes.hasChanged(entry.document())
                && !hasIntent.test(entry.document())) {
            String message = "'" + PositionCodec.decodePath(entry.document()) + "' and '"
                    + PositionCodec.decodePath(holder) + "' have the same values";
            return new Command.AdvanceIndexes(new IndexState.Step.Failed(entry.indexId(), message), List.of());
        } else if (failedClaim != null) {
            return null;
        }
        if (failedIndex != null && nextPosition != null && !changes.hasChanged(nextPosition)) {
            String message = "'" + PositionCodec.decodePath(nextPosition) + "' " + failedIndex.describeLongKey();
            return new Command.AdvanceIndexes(new IndexState.Step.Failed(failedIndex.getId(), message), List.of());
        }
        List<Change> rows = new ArrayList<>();
        for (RowKey key : keys) {
            if (!changes.hasChanged(key.owner())) {
                rows.add(IndexWriter.createPut(key));
            }
        }
        return new Command.AdvanceIndexes(new IndexState.Step.Built(nextPosition), rows);
    }

    /** Returns null if an index matches {@code position}, or else the first boundary from which one can. */
    private @Nullable Position findSkipBoundary(Position position) {
        Position first = Position.MAX;
        for (CompiledIndex index : indexes) {
            Position boundary = index.getPattern().findSkipBoundary(position);
            if (boundary == null) {
                return null;
            }
            first = Position.min(first, boundary);
        }
        return first;
    }

    /** Returns the work. */
    private int addKeys(StoredDocument document) {
        int work = 0;
        for (CompiledIndex index : indexes) {
            if (index.getPattern().matchesPosition(document.position())) {
                byte[] values = index.findValues(document.json());
                work += 1 + document.json().length / JSON_BYTES_PER_WORK;
                if (values != null && values.length > Limits.MAX_INDEX_KEY_BYTES) {
                    failedIndex = index;
                } else if (values != null && index.isGlobal()) {
                    globalEntries.add(Objects.requireNonNull(state.findIndex(index.getId()))
                            .createEntry(values, document.position()));
                    work += WORK_PER_CLAIM;
                } else if (values != null) {
                    keys.add(index.createKey(document.position(), values));
                    work += keys.getLast().getByteCount() / KEY_BYTES_PER_WORK;
                }
            }
        }
        return work;
    }
}
