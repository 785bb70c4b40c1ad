package io.arcstore.node.change;

import io.arcstore.model.Extent;
import io.arcstore.model.Index;
import io.arcstore.model.index.CompiledIndex;
import io.arcstore.node.store.BufferedRows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link IndexState} of one replica, with its compiled indexes. Only the event loop uses it; what it returns is immutable. */
public final class ArcIndexes {
    private IndexState state;
    private List<CompiledIndex> compiled;

    public ArcIndexes(@Nullable IndexState stored) {
        this.state = stored == null ? IndexState.INITIAL : stored;
        this.compiled = compileIndexes(state);
    }

    public IndexState getState() {
        return state;
    }

    /** Returns null if the arc has never had an index. */
    public @Nullable IndexState findStoredState() {
        return state.epoch() == 0 ? null : state;
    }

    /** Returns them in the order of {@link IndexState#indexes}. */
    public List<CompiledIndex> listCompiled() {
        return compiled;
    }

    public @Nullable CompiledIndex findCompiled(long indexId) {
        for (CompiledIndex index : compiled) {
            if (index.getId() == indexId) {
                return index;
            }
        }
        return null;
    }

    public void applyCatalog(long epoch, List<Index> catalog, long timeMicros) {
        state = state.withCatalog(epoch, catalog, timeMicros);
        compiled = compileIndexes(state);
    }

    public void applyLoss(long timeMicros) {
        state = state.withRebuild(timeMicros);
    }

    public void applyStep(IndexState.Step step, List<Change> rowChanges, BufferedRows rows) {
        for (Change change : rowChanges) {
            ChangeWriter.writeRow((Change.RowChange) change, rows);
        }
        state = state.withStep(step);
    }

    /** The leader cannot list the documents of a subtree, so their entries stay until a sweep. */
    public void applyChange(Change.DocumentChange change, Extent extent) {
        if (!(change instanceof Change.DeleteSubtree delete)) {
            return;
        }
        for (CompiledIndex index : compiled) {
            if (!index.isGlobal() && index.getPattern().matchesBelow(delete.position())) {
                state = state.withSweep(
                        state.sweep().addInterval(delete.getInterval().intersect(extent.interval())));
                return;
            }
        }
    }

    private static List<CompiledIndex> compileIndexes(IndexState state) {
        return state.indexes().stream()
                .map(index -> new CompiledIndex(index.id(), index.definition()))
                .toList();
    }
}
