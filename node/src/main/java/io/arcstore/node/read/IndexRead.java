package io.arcstore.node.read;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Extent;
import io.arcstore.model.Topology;
import io.arcstore.model.index.CompiledIndex;
import io.arcstore.node.change.IndexState;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.store.CandidateKeys;
import io.arcstore.node.store.ScanOutcome;
import io.arcstore.protocol.IndexScope;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.RowSource;
import io.arcstore.storage.api.StoreView;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves the scan of an index from the applied state of one arc, if that has all of its entries. The cache holds none. */
record IndexRead(
        NodeContext context, ArcStateMachine machine, Scan scan, BoundedScan.Caller caller, int sliceStepCount) {
    /** About 65,000 small documents. Each earlier conflict of the read halves it twice, so that it fits a commit pause. */
    private static final int LONG_SCAN_SLICES = 32;

    private static final int MIN_LONG_SCAN_STEPS = 16;

    void startScan(ReadMemory memory, ScanLimit limit, Consumer<List<ScanResult>> onResults) {
        CompiledIndex index = admitIndex();
        if (index == null) {
            return;
        }
        context.counters().increment(Counter.INDEX_SCANS);
        Consumer<List<ScanResult>> onScanned = results -> {
            // The store can have shown a later state, in which the index was being deleted.
            if (admitIndex() != null) {
                onResults.accept(results);
            }
        };
        BoundedScan.StoreRead storeRead = (runLimit, isLong, callback) -> readStore(index, runLimit, isLong, callback);
        new BoundedScan(memory, List.of(scan), limit, storeRead, caller, onScanned).start(memory.getSmallBytes());
    }

    /** Returns the index, or else refuses the read. A salvage deletes rows before its entry starts the rebuild. */
    private @Nullable CompiledIndex admitIndex() {
        IndexScope scope = Objects.requireNonNull(scan.index());
        String name = scope.definition().name();
        Topology topology = context.topology().get();
        IndexState.ArcIndex state = machine.getIndexes().getState().findIndex(scope.indexId());
        if ((topology.getEpoch() >= scope.readyEpoch()
                        && !topology.getCluster().getIndexCatalog().hasIndex(scope.indexId()))
                || (state != null
                        && (!state.definition().equals(scope.definition())
                                || state.buildEpoch() > scope.readyEpoch()))) {
            caller.onRefused(ErrorCode.NOT_FOUND, "has no index '" + name + "' for");
        } else if (state == null
                || !state.isComplete()
                || state.hasLostEntries()
                || machine.getDamage().isFrozen()
                || machine.getOutcomes().hasUnloggedSalvage()) {
            caller.onRefused(ErrorCode.UNAVAILABLE, "is building the index '" + name + "' of");
        } else {
            return machine.getIndexes().findCompiled(scope.indexId());
        }
        return null;
    }

    private void readStore(
            CompiledIndex index, ScanLimit limit, boolean isLong, Consumer<Optional<ScanOutcome>> callback) {
        Extent extent = machine.getArc().extent();
        if (index.isGlobal()) {
            if (extent.contains(Objects.requireNonNull(scan.index()).subtree())) {
                context.store().rows().readRows(extent, rows -> GlobalEntryScan.runScan(scan, rows), callback);
            } else {
                callback.accept(Optional.of(new ScanOutcome.Results(List.of(new ScanResult(List.of(), false)))));
            }
            return;
        }
        long longStepCount =
                ((long) LONG_SCAN_SLICES * sliceStepCount) >> (2 * Math.clamp(caller.getConflictCount(), 0, 4));
        IndexScan run = new IndexScan(
                scan, index, extent, limit, isLong ? Math.max(MIN_LONG_SCAN_STEPS, longStepCount) : sliceStepCount / 4);
        Function<RowSource, CandidateKeys> keys = isLong
                ? stored -> new CandidateKeys(stored, List.of())
                : context.store().rows().captureKeys();
        Function<StoreView, Optional<ScanOutcome>> task =
                DamagedDataException.catchIn(view -> run.runScan(view, keys.apply(view.getRowSource()), isLong));
        if (isLong) {
            context.store().readSnapshot(task, callback);
        } else {
            long rootHash = scan.interval().start().getRootHash();
            context.store().readRoots(extent.getKeyPrefix(), new long[] {rootHash}, task, callback);
        }
    }
}
