package io.arcstore.node.write;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Fence;
import io.arcstore.model.Position;
import io.arcstore.model.index.EntryChange;
import io.arcstore.model.row.RowKey;
import io.arcstore.node.change.Change;
import io.arcstore.node.change.ChangeSet;
import io.arcstore.node.change.Lock;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.evaluation.ArcLeader;
import io.arcstore.node.evaluation.LockRequest;
import io.arcstore.node.evaluation.LockTable;
import io.arcstore.node.evaluation.Part;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.IdempotencyRow;
import io.arcstore.node.state.Outcome;
import io.arcstore.protocol.IdempotencyKey;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.write.Statement;
import io.arcstore.protocol.write.TransactionAttempt;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What every {@link Part} does at its leader: it waits for readiness, locks, seals and memory, proposes at most one entry, and answers
 * once. All its waits share one timeout.
 */
public abstract class LeaderPart implements Part {
    /** How long a transaction waits for an older one, which usually just has to finish. */
    private static final long YOUNGER_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** The low bits of a start stamp, which order the requests of one millisecond. */
    private static final int TIE_BREAKER_BITS = 16;

    /** The restart of a wide transaction repeats all its parts, and its peers hold their locks for longer. A deadlock costs this wait. */
    private static final long YOUNGER_WAIT_NANOS_PER_PART = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long MAX_YOUNGER_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    protected final WriteServices services;
    protected final ArcLeader leader;
    protected final ArcReplica replica;
    protected final ArcStateMachine machine;
    protected final Arrival arrival;
    protected final boolean changesDocuments;

    /** Any position of the root. */
    private final Position root;

    private final List<Statement> statements;
    private final @Nullable IdempotencyKey key;
    private final List<RowKey> rowKeys;

    private final Consumer<Response> responder;

    private @Nullable LockRequest lockRequest;
    private @Nullable Long waitDeadlineNanos;
    private @Nullable Long conflictDeadlineNanos;
    private boolean isPaced;
    private boolean needsOnlySharedLocks;

    /** Gives the turn in the {@link WritePacer} to the next large write. */
    private @Nullable Runnable pacedTurn;

    /** @param key present if the first of {@code statements} is the first of a request with that key */
    protected LeaderPart(
            WriteServices services,
            ArcLeader leader,
            Position root,
            List<Statement> statements,
            @Nullable IdempotencyKey key,
            Arrival arrival,
            Consumer<Response> responder) {
        this.services = services;
        this.leader = leader;
        this.replica = leader.getReplica();
        this.machine = leader.getMachine();
        this.root = root;
        this.statements = statements;
        this.key = key;
        this.arrival = arrival;
        this.responder = responder;
        this.changesDocuments = Statement.hasWrite(statements);
        this.rowKeys = key == null
                ? List.of()
                : List.of(IdempotencyRow.createKey(statements.getFirst().position(), key));
    }

    @Override
    public final long getRootHash() {
        return root.getRootHash();
    }

    @Override
    public final List<Statement> getStatements() {
        return statements;
    }

    @Override
    public List<RowKey> listRowKeys() {
        return rowKeys;
    }

    @Override
    public final void paceEvaluation(long byteCount, Runnable start) {
        // A redirection would discard the intents of the other parts, and the next attempt would meet them.
        Outcome.Refused refusal =
                holdsOtherLocks() ? null : AdmissionRules.findConnectionRefusal(arrival, byteCount, isRetry());
        if (isPaced) {
            start.run();
        } else if (refusal != null) {
            sendRefusal(refusal);
        } else {
            isPaced = true;
            onPacingStarted(byteCount);
            services.pacer()
                    .submitLargeEvaluation(
                            byteCount,
                            // A decider has waited for its votes, not here.
                            holdsOtherLocks()
                                    ? Arrival.ofStep(services.context().getNanos(), arrival.channel())
                                    : arrival,
                            // A second charge would make the write wait for its own first one.
                            WritePacer.isEvaluationCharged(statements, byteCount) ? () -> true : this::isObsolete,
                            onAnswered -> {
                                pacedTurn = onAnswered;
                                start.run();
                            },
                            this::refuseAsOverloaded);
        }
    }

    @Override
    public final void onDamaged() {
        replica.recordDamageRefusal();
        sendRefusal(services.errorResponses().describeDamage(replica.getArcId()));
    }

    @Override
    public final void onQueueTimeout() {
        if (admitLeadership()) {
            onLockConflict("arc " + replica.getArcId()
                    + " has more documents to read for the writes of this root than it can in time");
        }
    }

    /** Runs once, when the part begins to wait for an evaluation on a worker thread that reads at least {@code byteCount} bytes. */
    protected void onPacingStarted(long byteCount) {}

    /** Returns whether an earlier attempt may have been applied, so that a refusal would leave the outcome unknown. */
    protected boolean isRetry() {
        return false;
    }

    /** Returns whether the part would be answered without an evaluation. */
    protected boolean isObsolete() {
        return !leader.isLeading();
    }

    /** Returns whether the request can hold locks in other arcs while it waits here. */
    protected boolean holdsOtherLocks() {
        return false;
    }

    /** Returns the number of parts of its transaction if those are many, and otherwise 0. */
    protected int countWideParts() {
        return 0;
    }

    /** Returns whether it may increment {@code position} after an unfinished intent. A part that needs a worker thread never does. */
    protected boolean canFollowIntent(Position position) {
        return false;
    }

    protected final boolean isPaced() {
        return isPaced;
    }

    /** Answers after a lock or the queue of the root has kept it waiting for too long. */
    protected void onLockConflict(String message) {
        refuseAttempt(ErrorCode.UNAVAILABLE, message);
    }

    /** Every answer passes through here. */
    protected void sendResponse(Response response) {
        leaveLockQueue();
        responder.accept(response);
        endPacedTurn();
    }

    protected final boolean admitLeadership() {
        if (!leader.isLeading()) {
            sendResponse(services.errorResponses().createNotOwner(replica.getArcId(), root, "no longer leads"));
        }
        return leader.isLeading();
    }

    /** Returns whether nothing can be evaluated yet. A write also waits for a fence that is about to open. */
    protected boolean mustWait() {
        return !leader.isReady(getRootHash())
                || (changesDocuments
                        && machine.getArc().fence().isClosed()
                        && !findDesiredFence().isClosed());
    }

    /** {@code mustWait} is the result of {@link #mustWait} in this turn of the event loop. */
    protected final boolean admitReadiness(boolean mustWait) {
        if (machine.getDamage().isSuspended()) {
            onDamaged();
            return false;
        }
        if (mustWait) {
            awaitCondition(
                    () -> !leader.isLeading() || !mustWait(),
                    ErrorCode.UNAVAILABLE,
                    "is busy with a transaction or a change of its placement");
        }
        return !mustWait;
    }

    protected final Fence findDesiredFence() {
        return AdmissionRules.findDesiredFence(replica, machine.getArc());
    }

    /** See {@link TransactionAttempt#startStamp}. The clocks of nodes differ, which affects only fairness. */
    protected final long computeStartStamp(long tieBreaker) {
        NodeContext context = services.context();
        long ageMillis = TimeUnit.NANOSECONDS.toMillis(context.getNanos() - arrival.getCallStartNanos());
        long startMillis = Math.clamp(
                context.scheduler().getWallClockMillis() - ageMillis, 0, (Long.MAX_VALUE >> TIE_BREAKER_BITS) - 1);
        return (startMillis << TIE_BREAKER_BITS) | (tieBreaker & ((1 << TIE_BREAKER_BITS) - 1));
    }

    protected final boolean needsDiskSpace() {
        return DiskAdmission.isAnyDiskFull(services.context(), machine.getArc())
                && DiskAdmission.insertsData(statements);
    }

    /**
     * Waits for the locks by wait-die: a request that holds other locks waits only briefly for an older one, so no cycle lasts.
     *
     * @param holder the attempt that will hold them, or null for a decider
     */
    protected final boolean admitLocks(LongSupplier startStamp, @Nullable TransactionAttempt holder) {
        LockTable locks = leader.getLocks();
        if (locks.isEmpty()) {
            return true;
        }
        if (lockRequest == null) {
            lockRequest = new LockRequest(
                    getRootHash(),
                    needsOnlySharedLocks ? Lock.listSharedLocks(statements) : Lock.listLocks(statements),
                    key,
                    startStamp.getAsLong(),
                    holder,
                    position -> !isPaced && canFollowIntent(position));
        }
        long oldestStamp = locks.findOldestConflict(lockRequest);
        if (oldestStamp == LockTable.NO_CONFLICT) {
            return true;
        }
        long nowNanos = services.context().getNanos();
        long timeoutNanos = getWaitDeadline() - nowNanos;
        if (holdsOtherLocks()) {
            // An older request looks again at the same interval, because the lock can pass to a still older one.
            long deadlineNanos = nowNanos
                    + Math.clamp(
                            countWideParts() * YOUNGER_WAIT_NANOS_PER_PART, YOUNGER_WAIT_NANOS, MAX_YOUNGER_WAIT_NANOS);
            if (oldestStamp <= lockRequest.getStartStamp()) {
                deadlineNanos = Objects.requireNonNullElse(conflictDeadlineNanos, deadlineNanos);
                conflictDeadlineNanos = deadlineNanos;
            }
            timeoutNanos = Math.min(timeoutNanos, deadlineNanos - nowNanos);
        }
        if (timeoutNanos <= 0) {
            onLockConflict("another transaction locks a document of the write in arc " + replica.getArcId());
        } else if (!locks.awaitLocks(lockRequest, timeoutNanos, this::submitAgain)) {
            refuseAsOverloaded();
        }
        return false;
    }

    /** With {@code isShared}, {@link #admitLocks} admits an evaluation whose changes must be discarded. */
    protected final void setSharedLocking(boolean isShared) {
        if (isShared != needsOnlySharedLocks) {
            leaveLockQueue();
            lockRequest = null;
            needsOnlySharedLocks = isShared;
        }
    }

    protected final boolean needsOnlySharedLocks() {
        return needsOnlySharedLocks;
    }

    protected final boolean admitSeals() {
        Position sealedPosition = changesDocuments ? machine.getSeals().findSealedInsert(statements) : null;
        if (sealedPosition == null) {
            return true;
        }
        Outcome.Refused refusal =
                AdmissionRules.awaitUnsealing(services, replica, sealedPosition, getWaitDeadline(), this::submitAgain);
        if (refusal != null) {
            sendRefusal(refusal);
        }
        return false;
    }

    protected final boolean admitMemory() {
        if (replica.isOverloaded() || !services.budgets().admitWrite(replica, Statement.countBytes(statements))) {
            if (!services.capacityWaiter().tryAwaitCapacity(arrival, this::submitAgain)) {
                refuseAsOverloaded();
            }
        } else if (!leader.hasEvaluationMemory()
                && statements.stream()
                        .anyMatch(statement -> statement.operation().readsDocument())) {
            awaitCondition(
                    leader::hasEvaluationMemory, ErrorCode.OVERLOADED, "has too many bytes of writes in progress");
        } else {
            return true;
        }
        return false;
    }

    /**
     * Runs {@code onApplied} once {@code changeSet} is applied, and answers OUTCOME_UNKNOWN if the leadership ends before that.
     *
     * @param resolvedChanges as in {@link ArcLeader#proposeChangeSet}
     * @param valueBytes the size of the results that are held until then
     */
    protected final void commitEntry(
            ChangeSet changeSet, List<Change> resolvedChanges, long valueBytes, Runnable onApplied) {
        leaveLockQueue();
        long heldBytes =
                Math.max(0, Change.countBytes(resolvedChanges) + valueBytes - Statement.countBytes(statements));
        leader.proposeChangeSet(getRootHash(), changeSet, resolvedChanges, heldBytes, outcome -> {
            if (outcome instanceof Outcome.Refused unknown) {
                sendRefusal(unknown);
            } else {
                cleanRemovedEntries(changeSet);
                // A decider answers only after the finishes, which may need turns themselves.
                onApplied.run();
                endPacedTurn();
            }
        });
    }

    /** Runs {@code onApplied} once the pending state is committed, after which an answer may reveal it. */
    protected final void commitPendingState(Runnable onApplied) {
        commitEntry(new ChangeSet(leader.chooseTime(0), 0, List.of(), null), List.of(), 0, onApplied);
    }

    /** {@code reason} follows the arc in the refusal at the timeout. */
    protected final void awaitCondition(BooleanSupplier condition, ErrorCode timeoutCode, String reason) {
        if (services.context().getNanos() - getWaitDeadline() >= 0) {
            refuseAttempt(timeoutCode, "arc " + replica.getArcId() + " " + reason);
        } else {
            replica.await(condition, getWaitDeadline(), this::submitAgain);
        }
    }

    protected final void submitAgain() {
        leader.submitPart(this);
    }

    protected final void refuseAsOverloaded() {
        sendResponse(services.errorResponses().createOverloaded(replica.getArcId()));
    }

    protected final void refuseAttempt(ErrorCode code, String message) {
        sendRefusal(new Outcome.Refused(code, message, false));
    }

    protected final void sendRefusal(Outcome.Refused refused) {
        sendResponse(services.errorResponses().create(replica.getArcId(), root, refused));
    }

    /** Ends a part that leaves its answer to another one. */
    protected void releaseResources() {
        leaveLockQueue();
        endPacedTurn();
    }

    private void cleanRemovedEntries(ChangeSet applied) {
        if (machine.getIndexes().getState().hasGlobalIndex()) {
            services.entries()
                    .scheduleCleanup(Change.listEntryChanges(applied.changes()).stream()
                            .filter(change -> !change.isAdded())
                            .map(EntryChange::entry)
                            .toList());
        }
    }

    private void endPacedTurn() {
        Runnable turn = pacedTurn;
        pacedTurn = null;
        if (turn != null) {
            turn.run();
        }
    }

    private void leaveLockQueue() {
        if (lockRequest != null) {
            leader.getLocks().removeRequest(lockRequest);
        }
    }

    /** The timeout starts with the first wait. */
    private long getWaitDeadline() {
        if (waitDeadlineNanos == null) {
            waitDeadlineNanos = services.context().getNanos() + WriteServices.WAIT_NANOS;
        }
        return waitDeadlineNanos;
    }
}
