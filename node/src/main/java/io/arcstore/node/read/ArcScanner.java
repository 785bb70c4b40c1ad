package io.arcstore.node.read;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Position;
import io.arcstore.node.core.BulkPacer;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.core.PageActivity;
import io.arcstore.node.port.ReplyChannel;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.store.BufferedStore;
import io.arcstore.node.store.Keyspace;
import io.arcstore.node.store.ScanExecutor;
import io.arcstore.node.store.ScanOutcome;
import io.arcstore.node.store.SlicedScan;
import io.arcstore.protocol.RequestClass;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanLimit;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.wire.ReplyBytes;
import io.arcstore.storage.api.DamagedDataException;
import io.arcstore.storage.api.StoreSnapshot;
import io.arcstore.storage.api.StoreView;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Runs scans against the applied state of one arc, from the cache if it can. */
public final class ArcScanner {
    /** A read of a whole arc is a page of an export. This size leaves a medium reservation room for the last document. */
    private static final ScanLimit EXPORT_LIMIT = ScanLimit.stopAfter(1792 << 10);

    /** While the node serves pages, it builds large results at this rate. */
    private static final long LARGE_RESULT_BYTES_PER_SECOND = 48 << 20;

    /** A slice of 4,096 steps, at the default size of a small reply, takes about as long as the scan of such a reply. */
    private static final int REPLY_BYTES_PER_STEP = 64;

    private final NodeContext context;
    private final ReadMemory memory;
    private final PageActivity pages;
    private final BulkPacer pacer;
    private final LongScanThreads longScanThreads = new LongScanThreads();
    private final int sliceStepCount;

    public ArcScanner(NodeContext context) {
        this.context = context;
        this.memory = new ReadMemory(context.scheduler(), context.options().memory());
        this.pages = new PageActivity(context.scheduler());
        this.pacer = new BulkPacer(context.scheduler(), pages, LARGE_RESULT_BYTES_PER_SECOND);
        this.sliceStepCount = (int) (memory.getSmallBytes() / REPLY_BYTES_PER_STEP);
    }

    public ReadMemory getMemory() {
        return memory;
    }

    BufferedStore getStore() {
        return context.store();
    }

    public PageActivity getPageActivity() {
        return pages;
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
        if (Scan.findIndex(scans) != null) {
            new IndexRead(context, machine, scans.getFirst(), caller, sliceStepCount)
                    .startScan(memory, limit, onResults);
            return;
        }
        if (root == null) {
            new BoundedScan(memory, scans, EXPORT_LIMIT, new ArcRead(machine, null, scans, caller), caller, onResults)
                    .start(memory.getMediumBytes());
            return;
        }
        scanRoot(machine, root, scans, limit, caller, results -> {
            countPage(results);
            onResults.accept(results);
        });
    }

    /** Returns the results of scans inside {@code root} if the cache holds all that they need. Any thread may call it. */
    @Nullable
    List<ScanResult> scanCache(Keyspace keyspace, Position root, List<Scan> scans, boolean allowsCompressed) {
        List<ScanResult> cached = context.store().scanCache(keyspace, root.getRootHash(), scans, allowsCompressed);
        if (cached != null) {
            context.counters().increment(Counter.CACHE_HITS);
        }
        return cached;
    }

    /**
     * Starts a small read of the store, unless it would have to wait for memory. Any thread may call it.
     *
     * @param onResults runs on the thread of {@code caller}. It gets null if the results are not small, need a long scan, or are damaged
     */
    boolean tryScanStore(
            Keyspace keyspace,
            Arc arc,
            Position root,
            List<Scan> scans,
            ReadCaller caller,
            Consumer<@Nullable List<ScanResult>> onResults) {
        if (!isCacheable(arc, root, scans) || !memory.tryReserveSmallBytes()) {
            return false;
        }
        context.counters().increment(Counter.CACHE_MISSES);
        ScanLimit limit = new ScanLimit(ScanLimit.FULL_REPLY.stopBytes(), memory.getSmallBytes());
        context.store()
                .scanRootDetached(
                        keyspace,
                        root.getRootHash(),
                        scans,
                        limit,
                        getPageStepCount(scans),
                        caller.acceptsCompression(),
                        outcome -> caller.postTask(() -> {
                            onResults.accept(
                                    outcome.orElse(null) instanceof ScanOutcome.Results(List<ScanResult> results)
                                            ? results
                                            : null);
                            memory.releaseSmallBytes();
                        }));
        return true;
    }

    /** Takes note of the results of a read of one root. Any thread may call it. */
    void countPage(List<ScanResult> results) {
        // A series of long counts must not yield to itself.
        if (ReplyBytes.sumResults(results) <= memory.getSmallBytes()
                && (results.isEmpty() || results.getLast().count() == 0)) {
            pages.countSmallRead();
        }
    }

    /** On a thread that serves pages, a filter decodes at most as many documents as a small reply can have. */
    private int getPageStepCount(List<Scan> scans) {
        return Scan.hasSelection(scans) ? sliceStepCount / 4 : sliceStepCount;
    }

    private static boolean isCacheable(Arc arc, Position root, List<Scan> scans) {
        return !Scan.isOneLongScan(scans) || arc.extent().encloses(Interval.ofSubtree(root));
    }

    /** Tries to cache what {@code scans} select in {@code root}, if that is small, and then yields a lower bound of its size. */
    public void fillCache(ArcStateMachine machine, Position root, List<Scan> scans, LongConsumer onDone) {
        BoundedScan.Caller caller = new BoundedScan.Caller() {
            @Override
            public ReplyChannel getChannel() {
                return ReplyChannel.UNBUFFERED;
            }

            @Override
            public void onRefused(ErrorCode code, String reason) {
                onDone.accept(0);
            }

            @Override
            public void onTooLarge(long minBytes) {
                onDone.accept(minBytes);
            }

            @Override
            public void onUnreadable() {
                onDone.accept(0);
            }
        };
        scanRoot(
                machine,
                root,
                scans,
                new ScanLimit(ScanLimit.FULL_REPLY.stopBytes(), memory.getSmallBytes()),
                caller,
                results -> onDone.accept(ReplyBytes.sumResults(results)));
    }

    private void scanRoot(
            ArcStateMachine machine,
            Position root,
            List<Scan> scans,
            ScanLimit limit,
            BoundedScan.Caller caller,
            Consumer<List<ScanResult>> onResults) {
        List<ScanResult> cached = scanCache(machine.getKeyspace(), root, scans, true);
        if (cached == null) {
            boolean isLarge = caller.getChannel().getRequestClass() == RequestClass.LARGE;
            new BoundedScan(memory, scans, limit, new ArcRead(machine, root, scans, caller), caller, onResults)
                    .start(isLarge ? memory.getMediumBytes() : memory.getSmallBytes());
        } else if (limit.maxBytes() < ScanLimit.FULL_REPLY.maxBytes()
                && ReplyBytes.sumResults(cached) > limit.maxBytes()) {
            caller.onTooLarge(ReplyBytes.sumResults(cached));
        } else {
            onResults.accept(cached);
        }
    }

    /** The runs of one read against the store. A large run waits for the pacer, and a long one proceeds in slices. */
    private final class ArcRead implements BoundedScan.StoreRead {
        private final ArcStateMachine machine;
        private final Keyspace keyspace;
        private final @Nullable Position root;
        private final List<Scan> scans;
        private final ReplyChannel channel;
        private final BoundedScan.Caller caller;
        private final long startNanos = context.getNanos();

        ArcRead(ArcStateMachine machine, @Nullable Position root, List<Scan> scans, BoundedScan.Caller caller) {
            this.machine = machine;
            this.keyspace = machine.getKeyspace();
            this.root = root;
            this.scans = scans;
            this.channel = caller.getChannel();
            this.caller = caller;
        }

        @Override
        public void readStore(ScanLimit limit, boolean isLong, Consumer<Optional<ScanOutcome>> callback) {
            if (limit.maxBytes() <= memory.getSmallBytes() || caller.pausesCommits()) {
                startRun(limit, isLong, callback);
                return;
            }
            pacer.submitTask(
                    limit.maxBytes(),
                    () -> startRun(limit, isLong, outcome -> {
                        pacer.refundBytes(limit.maxBytes()
                                - outcome.map(ScanOutcome::byteCount).orElse(0L));
                        callback.accept(outcome);
                    }));
        }

        private void startRun(ScanLimit limit, boolean isLong, Consumer<Optional<ScanOutcome>> callback) {
            BufferedStore store = context.store();
            if (isLong || (root == null && Scan.hasSelection(scans))) {
                StoreSnapshot snapshot = store.openSnapshot();
                int concurrency = longScanThreads.startScan(snapshot.getConcurrency(), pages.isActive());
                Consumer<Optional<ScanOutcome>> onScanned = outcome -> {
                    longScanThreads.endScan();
                    callback.accept(outcome);
                };
                new SlicedScan(
                                snapshot,
                                keyspace.keyPrefix(),
                                sliceStepCount,
                                concurrency,
                                this::isAbandoned,
                                onScanned)
                        .runScans(
                                scans,
                                limit,
                                WorkLimit.countSlices(
                                        machine.getArc(),
                                        root != null,
                                        scans,
                                        caller.getConflictCount(),
                                        sliceStepCount));
            } else if (root == null) {
                store.readSnapshot(createTask(limit), callback);
            } else if (!isCacheable(machine.getArc(), root, scans)) {
                store.readRoots(keyspace.keyPrefix(), new long[] {root.getRootHash()}, createTask(limit), callback);
            } else {
                context.counters().increment(Counter.CACHE_MISSES);
                // Misses overflow to the event loop under load, where plain text would double their cost; see
                // journal/page-tail.md.
                boolean keepsCompression = caller.acceptsCompression() && limit.maxBytes() <= memory.getSmallBytes();
                store.scanRoot(
                        keyspace,
                        root.getRootHash(),
                        scans,
                        limit,
                        getPageStepCount(scans),
                        keepsCompression,
                        callback);
            }
        }

        private boolean isAbandoned() {
            return caller.isAbandoned() || context.getNanos() - startNanos >= channel.getReadTimeoutNanos();
        }

        private Function<StoreView, Optional<ScanOutcome>> createTask(ScanLimit limit) {
            return DamagedDataException.catchIn(
                    view -> ScanExecutor.runSlice(view, keyspace.keyPrefix(), scans, limit, getPageStepCount(scans)));
        }
    }

    /** Returns the parts of {@code scans} that lie in the interval of {@code arc}. */
    public static List<Scan> clipScans(List<Scan> scans, Arc arc) {
        return scans.stream()
                .map(scan ->
                        scan.withInterval(scan.interval().intersect(arc.extent().interval())))
                .toList();
    }
}
