package io.arcstore.node.change;

import io.arcstore.model.Index;
import io.arcstore.model.IndexDefinition;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.model.format.Tag;
import io.arcstore.model.index.GlobalEntry;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of the indexes of one arc. The children of a split inherit it.
 *
 * <p>Invariant: each document before the build position of an index has its entry. Any other row lies in what {@code sweep} still covers.
 *
 * @param epoch that of the catalog
 * @param settingsTimeMicros an intent up to this time has the rows of earlier indexes, so builds and sweeps wait for it
 * @param entryCheckMillis the wall clock at the start of the last sweep of the global entries
 */
public record IndexState(
        long epoch, long settingsTimeMicros, List<ArcIndex> indexes, IndexSweep sweep, long entryCheckMillis) {
    public static final IndexState INITIAL = new IndexState(0, 0, List.of(), IndexSweep.NONE, 0);

    /**
     * One index that the writes of the arc maintain.
     *
     * @param buildPosition where its build continues, or null if it is complete
     * @param failure why its build cannot continue, or null
     * @param hasLostEntries whether the arc may have lost global entries of other arcs, which only a new build of all arcs restores
     */
    public record ArcIndex(
            long id,
            IndexDefinition definition,
            long buildEpoch,
            @Nullable Position buildPosition,
            @Nullable String failure,
            boolean hasLostEntries) {
        public GlobalEntry createEntry(byte[] values, Position document) {
            return new GlobalEntry(id, buildEpoch, definition.name(), definition.isUnique(), values, document);
        }

        public boolean isGlobal() {
            return definition.scope() == IndexDefinition.Scope.GLOBAL;
        }

        public boolean isComplete() {
            return buildPosition == null;
        }

        public boolean isBuilding() {
            return buildPosition != null && failure == null;
        }

        ArcIndex withProgress(@Nullable Position position, @Nullable String newFailure) {
            return new ArcIndex(id, definition, buildEpoch, position, newFailure, hasLostEntries);
        }

        ArcIndex withLoss() {
            return new ArcIndex(id, definition, buildEpoch, Position.MIN, null, isGlobal());
        }
    }

    /** What one step of a leader has achieved, beside its rows. */
    public sealed interface Step {
        /** The indexes that are being built have the entries of all documents before {@code nextPosition}, or of all if that is null. */
        @Tag(9110)
        record Built(@Nullable Position nextPosition) implements Step {}

        @Tag(9111)
        record Failed(long indexId, String message) implements Step {}

        /** The running sweep continues at the row {@code nextKey}, or has ended if that is null. */
        @Tag(9112)
        @SuppressWarnings("ArrayRecordComponent")
        record Swept(byte @Nullable [] nextKey) implements Step {}

        /** A sweep of all global entries is due at {@code timeMillis}. */
        @Tag(9115)
        record EntryCheckDue(long timeMillis) implements Step {}
    }

    public @Nullable ArcIndex findIndex(long indexId) {
        for (ArcIndex index : indexes) {
            if (index.id() == indexId) {
                return index;
            }
        }
        return null;
    }

    public List<Long> listIds(Predicate<ArcIndex> filter) {
        return indexes.stream().filter(filter).map(ArcIndex::id).toList();
    }

    public boolean hasGlobalIndex() {
        for (ArcIndex index : indexes) {
            if (index.isGlobal()) {
                return true;
            }
        }
        return false;
    }

    public boolean isBuilding() {
        return indexes.stream().anyMatch(ArcIndex::isBuilding);
    }

    /** Applies the {@code catalog} of {@code newEpoch}, when the arc has the time {@code timeMicros}. */
    IndexState withCatalog(long newEpoch, List<Index> catalog, long timeMicros) {
        if (newEpoch <= epoch) {
            return this;
        }
        List<ArcIndex> next = catalog.stream()
                .map(index -> {
                    ArcIndex known = findIndex(index.id());
                    // An arc that lacks a ready index has lost its state.
                    return known != null && known.buildEpoch() == index.buildEpoch()
                            ? known
                            : new ArcIndex(
                                    index.id(),
                                    index.definition(),
                                    index.buildEpoch(),
                                    Position.MIN,
                                    null,
                                    index.isGlobal() && index.getState() == Index.State.READY);
                })
                .toList();
        boolean hasDroppedIndex =
                indexes.stream().anyMatch(known -> catalog.stream().noneMatch(index -> index.id() == known.id()));
        return new IndexState(
                newEpoch, timeMicros, next, hasDroppedIndex ? sweep.addDroppedIndex() : sweep, entryCheckMillis);
    }

    /** Trusts no row any longer, because rows or documents can have been lost without the others. */
    IndexState withRebuild(long timeMicros) {
        return epoch == 0
                ? this
                : new IndexState(
                        epoch,
                        timeMicros,
                        mapIndexes(ArcIndex::withLoss),
                        sweep.addInterval(Interval.ALL),
                        entryCheckMillis);
    }

    IndexState withSweep(IndexSweep newSweep) {
        return new IndexState(epoch, settingsTimeMicros, indexes, newSweep, entryCheckMillis);
    }

    IndexState withStep(Step step) {
        return switch (step) {
            case Step.Built(Position next) ->
                withIndexes(index -> index.isBuilding() && (next == null || isBefore(index, next))
                        ? index.withProgress(next, null)
                        : index);
            case Step.Failed failed ->
                withIndexes(index -> index.id() == failed.indexId()
                        ? index.withProgress(index.buildPosition(), failed.message())
                        : index);
            case Step.EntryCheckDue due ->
                new IndexState(epoch, settingsTimeMicros, indexes, sweep.addEntryCheck(), due.timeMillis());
            case Step.Swept swept -> withSweep(sweep.advanceTo(swept.nextKey()));
        };
    }

    private static boolean isBefore(ArcIndex index, Position position) {
        return index.buildPosition() != null && index.buildPosition().isBefore(position);
    }

    private IndexState withIndexes(UnaryOperator<ArcIndex> edit) {
        return new IndexState(epoch, settingsTimeMicros, mapIndexes(edit), sweep, entryCheckMillis);
    }

    private List<ArcIndex> mapIndexes(UnaryOperator<ArcIndex> edit) {
        return indexes.stream().map(edit).toList();
    }
}
