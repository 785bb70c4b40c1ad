package io.arcstore.node.evaluation;

import io.arcstore.model.Extent;
import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.node.change.ChangeSet;
import io.arcstore.node.change.ChangeSetListener;
import io.arcstore.node.core.ByteSemaphore;
import io.arcstore.node.core.Counter;
import io.arcstore.protocol.DeferredTask;
import io.arcstore.protocol.write.Condition;
import io.arcstore.protocol.write.Operation;
import io.arcstore.protocol.write.Statement;
import io.arcstore.storage.api.RowView;
import io.arcstore.storage.api.StoreView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The parts of one root that wait for the store or for a worker thread, in order. It has one job at a time:
 *
 * <ul>
 *   <li>A load reads the documents and rows of many small parts, which the event loop then evaluates. Other parts of the root pass it.
 *   <li>A large part is evaluated on the worker. All parts of the root wait for it, since it would have to start again after theirs.
 * </ul>
 *
 * <p>A part leaves the queue if its job has not started within {@link #TIMEOUT_NANOS}.
 */
final class RootQueue {
    /** A load takes no further part from this many documents and rows on. */
    private static final int MAX_LOADED_KEYS = 256;

    /** Equals no barrier index, so a load that starts before its barrier is applied is discarded. */
    private static final long UNAPPLIED_BARRIER = -1;

    private static final long MEMORY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Below the third of its default timeout that a client reserves for a refusal. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final ArcLeader leader;
    private final EvaluationServices services;
    private final long rootHash;
    private final Deque<QueuedPart> waitingParts = new ArrayDeque<>();
    private final DeferredTask sweepTask;
    private boolean isRunning;
    private boolean isExclusive;
    private @Nullable StoreLoad load;

    private record QueuedPart(Part part, boolean isLarge, long queuedNanos) {}

    /** {@code evaluation} is null if a document is damaged. */
    private record LargeResult(
            StoreLoadReader.Result rows, @Nullable Evaluation evaluation) {}

    RootQueue(ArcLeader leader, EvaluationServices services, long rootHash) {
        this.leader = leader;
        this.services = services;
        this.rootHash = rootHash;
        this.sweepTask = new DeferredTask(services.scheduler(), SWEEP_INTERVAL_NANOS, this::removeExpiredParts);
    }

    /** Returns whether every part of the root must join this queue. */
    boolean isExclusive() {
        return isExclusive;
    }

    void addPart(Part part, boolean isLarge) {
        waitingParts.addLast(new QueuedPart(part, isLarge, services.scheduler().getNanos()));
        if (isRunning) {
            sweepTask.request();
        } else {
            startNextJob();
        }
    }

    void onProposed(ChangeSet resolved) {
        if (load != null) {
            load.applyChangeSet(resolved);
        }
    }

    /** The parts are in the order of their arrival. */
    private void removeExpiredParts() {
        while (!waitingParts.isEmpty()
                && services.scheduler().getNanos() - waitingParts.getFirst().queuedNanos() >= TIMEOUT_NANOS) {
            waitingParts.removeFirst().part().onQueueTimeout();
        }
        if (!waitingParts.isEmpty()) {
            sweepTask.request();
        }
    }

    private void returnPart(QueuedPart queued) {
        waitingParts.addFirst(queued);
        sweepTask.request();
    }

    private void startNextJob() {
        isRunning = !waitingParts.isEmpty();
        if (!isRunning) {
            leader.removeQueue(rootHash);
        } else if (waitingParts.getFirst().isLarge()) {
            QueuedPart first = waitingParts.getFirst();
            long heapBytes = StatementEvaluator.getMaxHeapBytes(
                    Statement.countBytes(first.part().getStatements()));
            sweepTask.request();
            runJob(services.budgets().getLargeWrites(), heapBytes, onDone -> {
                // It stays in the queue while it waits for the memory, so that it can expire.
                if (first.equals(waitingParts.peekFirst())) {
                    evaluateOffLoop(waitingParts.removeFirst(), onDone);
                } else {
                    onDone.run();
                }
            });
        } else {
            runJob(services.budgets().getRuns(), 2 * services.maxLoopBytes(), this::loadParts);
        }
    }

    /** {@code job} gets the action that ends it. Jobs can end at once, so the next one starts from a new stack. */
    private void runJob(ByteSemaphore budget, long heapBytes, Consumer<Runnable> job) {
        budget.acquire(
                heapBytes,
                () -> job.accept(() -> {
                    load = null;
                    isExclusive = false;
                    budget.release(heapBytes);
                    services.scheduler().defer(this::startNextJob);
                }));
    }

    private void loadParts(Runnable onDone) {
        StoreLoad started = new StoreLoad();
        List<QueuedPart> parts = new ArrayList<>();
        List<StoreLoad.Keys> missingKeys = new ArrayList<>();
        while (!waitingParts.isEmpty()
                && !waitingParts.getFirst().isLarge()
                && started.getKeyCount() < MAX_LOADED_KEYS) {
            parts.add(waitingParts.removeFirst());
            missingKeys.add(leader.addKeys(parts.getLast().part(), started));
        }
        if (parts.isEmpty()) {
            // They have expired while the job waited for its memory.
            onDone.run();
            return;
        }
        load = started;
        long barrierIndex = leader.isReady(rootHash) ? leader.getBarrierIndex() : UNAPPLIED_BARRIER;
        services.counters().increment(Counter.WRITE_LOADS);
        Consumer<List<StoredDocument>> cacheFiller = parts.stream().anyMatch(queued -> expectsDocument(queued.part()))
                ? services.store().startDocumentFill(leader.getMachine().getKeyspace(), rootHash)
                : _ -> {};
        Function<StoreLoadReader, StoreLoadReader.Result> task = reader -> {
            StoreLoadReader.Result result = reader.readParts(missingKeys, services.maxLoopBytes());
            cacheFiller.accept(result.listStoredDocuments());
            return result;
        };
        readStore(task, result -> {
            started.addStoredValues(result);
            int finishedCount = result.byteCounts().size();
            parts.subList(finishedCount, parts.size()).reversed().forEach(this::returnPart);
            for (int index = 0; index < finishedCount; index++) {
                finishLoad(parts.get(index).part(), started, result.byteCounts().get(index), barrierIndex);
            }
            onDone.run();
        });
    }

    /**
     * A document that a write reads is likely to be read again, unless it expires. But the next part that also creates one, or has a key, needs a
     * load anyway, and each change of a cached document costs a copy of its root.
     */
    private static boolean expectsDocument(Part part) {
        return part.listRowKeys().isEmpty()
                && part.getStatements().stream()
                        .noneMatch(statement -> statement.conditions().contains(new Condition.Absent()))
                && part.getStatements().stream()
                        .anyMatch(statement ->
                                statement.readsDocument() && !(statement.operation() instanceof Operation.Expire));
    }

    private void finishLoad(Part part, StoreLoad finished, long byteCount, long barrierIndex) {
        if (!part.admitPart()) {
            return;
        }
        if (barrierIndex != leader.getBarrierIndex()) {
            addPart(part, false);
        } else if (byteCount == StoreLoadReader.DAMAGED) {
            part.onDamaged();
        } else if (byteCount > services.maxLoopBytes()) {
            leader.deferPart(part, byteCount);
        } else {
            leader.evaluateOnLoop(part, finished::findDocument, finished::findRowChange);
        }
    }

    private void evaluateOffLoop(QueuedPart queued, Runnable onDone) {
        Part part = queued.part();
        if (!part.admitPart()) {
            onDone.run();
            return;
        }
        if (!services.budgets().admitLargeEvaluation()) {
            returnPart(queued);
            services.scheduler().schedule(MEMORY_POLL_NANOS, onDone);
            return;
        }
        StoreLoad started = new StoreLoad();
        StoreLoad.Keys missingRows =
                new StoreLoad.Keys(List.of(), leader.addKeys(part, started).rowKeys());
        load = started;
        isExclusive = true;
        long barrierIndex = leader.getBarrierIndex();
        Map<Position, @Nullable Document> pendingDocuments = started.copyDocuments();
        Extent extent = leader.getMachine().getArc().extent();
        List<ChangeSetListener> listeners = leader.createListeners(part);
        List<Statement> statements = part.getStatements();
        long nowMillis = services.scheduler().getWallClockMillis();
        services.counters().increment(Counter.LARGE_EVALUATIONS);
        Function<StoreLoadReader, LargeResult> task = reader -> new LargeResult(
                reader.readParts(List.of(missingRows), Long.MAX_VALUE),
                reader.evaluateStatements(
                        statements,
                        nowMillis,
                        pendingDocuments,
                        documentReader -> services.createEvaluator(extent, listeners, documentReader, Long.MAX_VALUE)));
        readStore(task, result -> {
            started.addStoredValues(result.rows());
            if (part.admitPart()) {
                if (started.hasChanged() || barrierIndex != leader.getBarrierIndex()) {
                    addPart(part, true);
                } else if (result.evaluation() == null
                        || result.rows().byteCounts().getFirst() == StoreLoadReader.DAMAGED) {
                    part.onDamaged();
                } else {
                    part.onEvaluated(result.evaluation(), ArcLeader.collectRows(part, started::findRowChange));
                }
            }
            onDone.run();
        });
    }

    private <T> void readStore(Function<StoreLoadReader, T> task, Consumer<T> callback) {
        Extent extent = leader.getMachine().getArc().extent();
        Function<StoreView, RowView> rows = services.store().rows().captureRows(extent);
        services.store()
                .readRoots(
                        extent.getKeyPrefix(),
                        new long[] {rootHash},
                        view -> task.apply(new StoreLoadReader(view, rows, extent)),
                        callback);
    }
}
