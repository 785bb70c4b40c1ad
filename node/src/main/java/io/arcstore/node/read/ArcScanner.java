package io.arcstore.node.read;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.store.Keyspace;
import io.arcstore.node.store.ScanExecutor;
import io.arcstore.node.store.ScanOutcome;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.wire.ReplyBytes;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.StoreView;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs scans against the applied state of one arc, from the cache if it can. */
public final class ArcScanner {
    /** A read of a whole arc is a page of an export. This size leaves a medium reservation room for the last document. */
    private static final ScanLimit EXPORT_LIMIT = ScanLimit.stopAfter(1792 << 10);

    private final NodeContext context;
    private final ReadMemory memory;

    public ArcScanner(NodeContext context) {
        this.context = context;
        this.memory = new ReadMemory(context.scheduler(), context.options().memory());
    }

    public ReadMemory getMemory() {
        return memory;
    }

    /**
     * Runs scans that lie in the interval of the arc and, if {@code root} is given, in its subtree. The results are of
     * the state now or later. The caller must check that the replica has kept its machine and extent until it gets them.
     */
    public void scan(
            ArcStateMachine machine,
            @Nullable Position root,
            List<Scan> scans,
            ScanLimit limit,
            BoundedScan.Caller caller,
            Consumer<List<ScanResult>> onResults) {
        if (root == null) {
            createScan(
                            scans,
                            EXPORT_LIMIT,
                            caller,
                            onResults,
                            (runLimit, callback) ->
                                    context.store().readSnapshot(createTask(machine, scans, runLimit), callback))
                    .start(memory.getMediumBytes());
            return;
        }
        List<ScanResult> cached = context.store().scanCache(machine.getKeyspace(), root.getRootHash(), scans);
        if (cached == null) {
            createScan(scans, limit, caller, onResults, createRootRead(machine, root, scans))
                    .start(memory.getSmallBytes());
        } else if (limit.maxBytes() < ScanLimit.FULL_REPLY.maxBytes()
                && ReplyBytes.sumResults(cached) > limit.maxBytes()) {
            caller.onTooLarge();
        } else {
            context.counters().increment(Counter.CACHE_HITS);
            onResults.accept(cached);
        }
    }

    /** Tries to cache what {@code scans} select in {@code root}, if that is small, and then runs {@code onDone}. */
    public void fillCache(ArcStateMachine machine, Position root, List<Scan> scans, Runnable onDone) {
        BoundedScan.Caller caller = new BoundedScan.Caller() {
            @Override
            public ReplyChannel getChannel() {
                return ReplyChannel.UNBUFFERED;
            }

            @Override
            public void onRefused(ErrorCode code, String reason) {
                onDone.run();
            }

            @Override
            public void onUnreadable() {
                onDone.run();
            }
        };
        scan(
                machine,
                root,
                scans,
                new ScanLimit(ScanLimit.FULL_REPLY.stopBytes(), memory.getSmallBytes()),
                caller,
                _ -> onDone.run());
    }

    private BoundedScan createScan(
            List<Scan> scans,
            ScanLimit limit,
            BoundedScan.Caller caller,
            Consumer<List<ScanResult>> onResults,
            BoundedScan.StoreRead storeRead) {
        return new BoundedScan(memory, scans, limit, storeRead, caller, onResults);
    }

    private BoundedScan.StoreRead createRootRead(ArcStateMachine machine, Position root, List<Scan> scans) {
        Keyspace keyspace = machine.getKeyspace();
        if (Scan.isOneLongScan(scans) && !machine.getArc().extent().encloses(Interval.ofSubtree(root))) {
            return (limit, callback) -> context.store()
                    .readRoots(
                            keyspace.keyPrefix(),
                            new long[] {root.getRootHash()},
                            createTask(machine, scans, limit),
                            callback);
        }
        context.counters().increment(Counter.CACHE_MISSES);
        return (limit, callback) -> context.store().scanRoot(keyspace, root.getRootHash(), scans, limit, callback);
    }

    private static Function<StoreView, Optional<ScanOutcome>> createTask(
            ArcStateMachine machine, List<Scan> scans, ScanLimit limit) {
        int keyPrefix = machine.getKeyspace().keyPrefix();
        return DamagedDataException.catchIn(view -> ScanExecutor.runScans(view, keyPrefix, scans, limit));
    }

    /** Returns the parts of {@code scans} that lie in the interval of {@code arc}. */
    public static List<Scan> clipScans(List<Scan> scans, Arc arc) {
        return scans.stream()
                .map(scan ->
                        scan.withInterval(scan.interval().intersect(arc.extent().interval())))
                .toList();
    }
}
