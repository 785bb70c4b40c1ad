package io.arcstore.node.evaluation;

import io.arcstore.model.Position;
import io.arcstore.model.StoredDocument;
import io.arcstore.model.row.Row;
import io.arcstore.model.row.RowKey;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.ChangeSet;
import io.arcstore.node.change.ChangeSetListener;
import io.arcstore.node.change.IndexWriter;
import io.arcstore.node.core.Counter;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Outcome;
import io.arcstore.protocol.RequestId;
import io.arcstore.protocol.Scan;
import io.arcstore.protocol.ScanResult;
import io.arcstore.protocol.write.OperationResult;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates {@link Part}s and logs their effects, for one term of one arc. A change of leader discards all of it.
 *
 * <p>Invariant: while {@link #isReady}, every unapplied entry that can change the arc is a change set of this object, so its
 * {@link PendingState} over the applied state is the state that the next entry will be applied to. Entries of earlier terms and
 * all other commands, such as a split or a fence, are barriers: evaluation waits until they are applied.
 *
 * <p>The pending state is not committed. So nothing that an evaluation has seen, not even a failed condition, may leave the node before
 * an entry that was proposed after it has been applied. See journal/leader-evaluation.md.
 */
public final class ArcLeader {
    private static final int MICROS_PER_MILLISECOND = 1000;

    private final ArcReplica replica;
    private final ArcStateMachine machine;
    private final EvaluationServices services;
    private final long term;
    private final PendingState pending = new PendingState();
    private final Long2ObjectOpenHashMap<RootQueue> queuesByRootHash = new Long2ObjectOpenHashMap<>();
    private final LockTable locks;
    private final ClaimTable claims = new ClaimTable();

    /** The barrier after which {@link #locks} has taken the applied intents. */
    private long lockBarrierIndex = -1;

    private long evaluatedBytes;
    private @Nullable ChangeWatch watch;

    ArcLeader(ArcReplica replica, EvaluationServices services) {
        this.replica = replica;
        this.machine = Objects.requireNonNull(replica.findMachine());
        this.services = services;
        this.term = replica.getRaft().getTerm();
        this.locks = new LockTable(services.scheduler());
    }

    public ArcStateMachine getMachine() {
        return machine;
    }

    public ArcReplica getReplica() {
        return replica;
    }

    /** Returns the locks of the pending state. They are valid while {@link #isReady}. */
    public LockTable getLocks() {
        return locks;
    }

    public ClaimTable getClaims() {
        return claims;
    }

    public boolean isLeading() {
        return replica.getRaft().isLeader() && replica.getRaft().getTerm() == term;
    }

    /** Returns whether a part of the root {@code rootHash} can be evaluated, and its change set proposed, now. */
    public boolean isReady(long rootHash) {
        boolean isReady = isLeading()
                && replica.getRaft().canPropose()
                && machine.usesChangeSets()
                && replica.hasAppliedBarrier()
                && machine.canApply()
                && machine.getOutcomes().isLoggedThrough(machine.getAppliedIndex())
                && !machine.getTransactions().isLocked(rootHash);
        if (isReady && lockBarrierIndex != replica.getBarrierIndex()) {
            // No change set has followed the barrier yet, so the pending state is the applied one.
            lockBarrierIndex = replica.getBarrierIndex();
            locks.replaceIntents(machine.getTransactionRows().listIntents());
        }
        return isReady;
    }

    /** Lets the parts that wait for a lock learn that the leadership has ended. */
    void close() {
        locks.replaceIntents(List.of());
    }

    /** Returns whether there is memory for the documents that another evaluation would produce. */
    public boolean hasEvaluationMemory() {
        return services.budgets().admitEvaluation(evaluatedBytes);
    }

    /** Returns whether an unapplied entry records a result for {@code id}. */
    public boolean hasPendingResult(RequestId id) {
        return pending.hasResult(id);
    }

    /** Returns the last version of the pending state. The documents of the next change set need a higher one. */
    public long getLastVersion() {
        return Math.max(machine.getLastVersion(), pending.getLastVersion());
    }

    /** Returns the time of the next change set, which is at least {@code minTimeMicros}. */
    public long chooseTime(long minTimeMicros) {
        long wallClockMicros = services.scheduler().getWallClockMillis() * MICROS_PER_MILLISECOND;
        return Math.max(Math.max(wallClockMicros, minTimeMicros), getLastTimeMicros() + 1);
    }

    /** Evaluates {@code part} at once if its documents and rows are in memory, and otherwise after a load. */
    public void submitPart(Part part) {
        if (!part.admitPart()) {
            return;
        }
        RootQueue queue = queuesByRootHash.get(part.getRootHash());
        if (queue != null && queue.isExclusive()) {
            queue.addPart(part, false);
        } else {
            evaluateOnLoop(part, this::findDocumentInMemory, pending::findRowChange);
        }
    }

    /**
     * Logs {@code changeSet} and adds it to the pending state. {@link #isReady} must have held in this turn of the event loop.
     *
     * @param resolvedChanges the changes with the put that each patch stands for
     * @param heldBytes the heap beyond the request that the entry and its results take until {@code callback} runs
     * @param callback gets {@link Outcome.Completed} once the entry is applied, or OUTCOME_UNKNOWN
     */
    public void proposeChangeSet(
            long rootHash,
            ChangeSet changeSet,
            List<Change> resolvedChanges,
            long heldBytes,
            Consumer<Outcome> callback) {
        if (!isLeading() || changeSet.timeMicros() <= getLastTimeMicros()) {
            throw new IllegalStateException("arc " + replica.getArcId() + " cannot log the time "
                    + changeSet.timeMicros() + " of term " + term + " after the time " + getLastTimeMicros()
                    + " in term " + replica.getRaft().getTerm());
        }
        ChangeSet resolved = changeSet.withChanges(resolvedChanges);
        pending.addChangeSet(resolved, resolved.advanceVersion(getLastVersion()));
        if (watch != null) {
            watch.addChangeSet(resolved);
        }
        if (changeSet.step() != null) {
            locks.applyStep(changeSet.step());
        }
        RootQueue queue = queuesByRootHash.get(rootHash);
        if (queue != null) {
            queue.onProposed(resolved);
        }
        addEvaluatedBytes(heldBytes);
        services.counters().increment(Counter.CHANGE_SETS);
        // A replica that skipped a patch of a damaged document would lack its change row.
        ChangeSet logged = machine.getCapture().settings().isRecording() ? resolved : changeSet;
        replica.proposeChangeSet(rootHash, logged, resolved, outcome -> {
            pending.removeChangeSet(resolved);
            addEvaluatedBytes(-heldBytes);
            callback.accept(outcome);
        });
    }

    /** Starts following the changes beyond the applied state, in place of any earlier watch. {@link #isReady} must hold. */
    public ChangeWatch startWatch() {
        watch = new ChangeWatch(pending, getBarrierIndex());
        return watch;
    }

    /** Returns whether {@code ended} has all changes since its start, and an entry can be proposed now. */
    public boolean endWatch(ChangeWatch ended) {
        boolean isCurrent = ended.equals(watch);
        watch = null;
        return isCurrent && isReady(ArcReplica.BARRIER_KEY) && ended.isComplete(getBarrierIndex());
    }

    /** Returns the listeners for one evaluation of {@code part}. */
    List<ChangeSetListener> createListeners(Part part) {
        List<ChangeSetListener> listeners =
                services.createListeners(machine.getCapture().settings());
        return machine.getIndexes().listCompiled().isEmpty() || !part.derivesRows()
                ? listeners
                : Stream.concat(listeners.stream(), Stream.of(new IndexWriter(machine.getIndexes())))
                        .toList();
    }

    long getBarrierIndex() {
        return replica.getBarrierIndex();
    }

    /** Adds what {@code part} reads to {@code load}, and returns what must come from the store. */
    StoreLoad.Keys addKeys(Part part, StoreLoad load) {
        List<Position> positions = StatementEvaluator.listReadPositions(
                part.getStatements(), machine.getArc().extent(), createListeners(part));
        return load.addKeys(new StoreLoad.Keys(positions, part.listRowKeys()), pending);
    }

    /** The finders yield null for what must be loaded. */
    void evaluateOnLoop(
            Part part,
            Function<Position, @Nullable Document> pendingFinder,
            Function<RowKey, Change.@Nullable RowChange> rowFinder) {
        Function<Position, @Nullable Document> documentFinder = position -> {
            Change.Put put = part.findSpeculativePut(position);
            return put == null
                    ? pendingFinder.apply(position)
                    : Document.after(put, OperationResult.FoundDocument.OWN_VERSION);
        };
        List<Row> rows;
        Evaluation evaluation;
        try {
            rows = collectRows(part, rowFinder);
            evaluation = services.createEvaluator(
                            machine.getArc().extent(),
                            createListeners(part),
                            position -> requireLoaded(documentFinder.apply(position)),
                            services.maxLoopBytes())
                    .evaluateStatements(
                            part.getStatements(), services.scheduler().getWallClockMillis());
        } catch (StatementEvaluator.DeferredException deferred) {
            deferPart(part, deferred.workBytes);
            return;
        }
        part.onEvaluated(evaluation, rows);
    }

    static List<Row> collectRows(Part part, Function<RowKey, Change.@Nullable RowChange> rowFinder) {
        List<RowKey> keys = part.listRowKeys();
        return keys.isEmpty()
                ? List.of()
                : keys.stream()
                        .flatMap(key -> requireLoaded(rowFinder.apply(key)).getResult().stream())
                        .toList();
    }

    void deferPart(Part part, long workBytes) {
        if (workBytes == StatementEvaluator.DeferredException.NOT_LOADED) {
            getQueue(part).addPart(part, false);
        } else {
            part.paceEvaluation(workBytes, () -> getQueue(part).addPart(part, true));
        }
    }

    void removeQueue(long rootHash) {
        queuesByRootHash.remove(rootHash);
    }

    private RootQueue getQueue(Part part) {
        return queuesByRootHash.computeIfAbsent(
                part.getRootHash(), (long rootHash) -> new RootQueue(this, services, rootHash));
    }

    private long getLastTimeMicros() {
        return Math.max(machine.getLastTimeMicros(), pending.getLastTimeMicros());
    }

    private void addEvaluatedBytes(long byteCount) {
        evaluatedBytes += byteCount;
        services.budgets().addEvaluatedBytes(byteCount);
    }

    private @Nullable Document findDocumentInMemory(Position position) {
        Document document = pending.findDocument(position);
        if (document != null) {
            return document;
        }
        List<ScanResult> cached = services.store()
                .scanCache(machine.getKeyspace(), position.getRootHash(), List.of(Scan.ofDocument(position)));
        if (cached == null) {
            return null;
        }
        List<StoredDocument> found = cached.getFirst().documents();
        return Document.of(found.isEmpty() ? null : found.getFirst());
    }

    private static <T> T requireLoaded(@Nullable T value) {
        if (value == null) {
            throw new StatementEvaluator.DeferredException(StatementEvaluator.DeferredException.NOT_LOADED);
        }
        return value;
    }
}
