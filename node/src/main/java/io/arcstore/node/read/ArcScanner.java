package io.arcstore.node.read;

import io.arcstore.model.Arc;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.port.DamagedDataException;
import io.arcstore.node.port.StoreView;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.node.store.Keyspace;
import io.arcstore.node.store.ScanExecutor;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs scans against the applied state of one arc, from the cache if it can. */
public final class ArcScanner {
    /** A scan of a piece with at least this limit counts as a page of a cursor, which is not read again. */
    private static final int MIN_LONG_SCAN_LIMIT = 50;

    private static final int MAX_STORE_READS = 2048;

    private final NodeContext context;
    private int storeReadCount;

    public ArcScanner(NodeContext context) {
        this.context = context;
    }

    /**
     * Runs scans that lie in the interval of the arc and, if {@code root} is given, in its subtree. The results are of
     * the state now or later. The caller must check that the replica has kept its machine and extent until the callback,
     * which gets no results if the scans meet damage.
     *
     * @return false, without a callback, if too many reads of the store are in progress
     */
    public boolean scan(
            ArcStateMachine machine,
            @Nullable Position root,
            List<Scan> scans,
            Consumer<Optional<List<ScanResult>>> callback) {
        Keyspace keyspace = machine.getKeyspace();
        List<ScanResult> cached = root == null ? null : context.store().scanCache(keyspace, root.getRootHash(), scans);
        if (cached != null) {
            context.counters().increment(Counter.CACHE_HITS);
            callback.accept(Optional.of(cached));
            return true;
        }
        if (machine.getDamage().isStoreBehind()) {
            callback.accept(Optional.empty());
            return true;
        }
        if (storeReadCount >= MAX_STORE_READS) {
            return false;
        }
        storeReadCount++;
        Consumer<Optional<List<ScanResult>>> onRead = results -> {
            storeReadCount--;
            callback.accept(results);
        };
        Function<StoreView, Optional<List<ScanResult>>> uncachedScan = DamagedDataException.catchIn(
                view -> ScanExecutor.runScans(view, keyspace.lane(), scans, BufferedStore.MAX_SCAN_BYTES));
        if (root == null) {
            context.store().readSnapshot(uncachedScan, onRead);
        } else if (isOneLongScan(scans) && !machine.getArc().extent().encloses(Interval.ofSubtree(root))) {
            context.store().readRoots(keyspace.lane(), new long[] {root.getRootHash()}, uncachedScan, onRead);
        } else {
            context.counters().increment(Counter.CACHE_MISSES);
            context.store().scanRoot(keyspace, root.getRootHash(), scans, onRead);
        }
        return true;
    }

    public static boolean isOneLongScan(List<Scan> scans) {
        return scans.size() == 1 && scans.getFirst().limit() >= MIN_LONG_SCAN_LIMIT;
    }

    /** Returns the parts of {@code scans} that lie in the interval of {@code arc}. */
    public static List<Scan> clipScans(List<Scan> scans, Arc arc) {
        return scans.stream()
                .map(scan ->
                        scan.withInterval(scan.interval().intersect(arc.extent().interval())))
                .toList();
    }
}
