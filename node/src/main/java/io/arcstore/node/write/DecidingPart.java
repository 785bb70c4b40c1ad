package io.arcstore.node.write;

import io.arcstore.model.CoordinatePattern;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.IndexDefinition;
import io.arcstore.model.Position;
import io.arcstore.model.index.EntryChange;
import io.arcstore.model.index.UniqueViolations;
import io.arcstore.model.row.Row;
import io.arcstore.node.change.ChangeSet;
import io.arcstore.node.change.RecordedResult;
import io.arcstore.node.change.TransactionRow;
import io.arcstore.node.change.TransactionStep;
import io.arcstore.node.claim.ClaimResult;
import io.arcstore.node.claim.RequestClaims;
import io.arcstore.node.evaluation.ArcLeader;
import io.arcstore.node.evaluation.Evaluation;
import io.arcstore.node.state.IdempotencyRow;
import io.arcstore.node.state.Outcome;
import io.arcstore.protocol.IdempotencyKey;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.RequestId;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.write.OperationResult;
import io.arcstore.protocol.write.Statement;
import io.arcstore.protocol.write.WriteResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part that decides a valid request of a client, and records its result. It takes no lock.
 *
 * <p>The leader checks it in this order: whether it is a retry, its epoch and low watermark, its deadline, its idempotency key, the fence,
 * the locks, the resources, and its conditions. The checks are repeated after every wait, so all hold in the turn in which the entry is
 * appended. A result and a final refusal are sent once that entry is applied. Any other refusal concerns only this attempt, and is sent
 * at once.
 */
public abstract class DecidingPart extends LeaderPart {
    protected final Request.Write write;

    /** Those of all parts. */
    private final List<Statement> requestStatements;

    /** Present once the request has ended without a result. It is logged unless another attempt has a result by then. */
    private Outcome.@Nullable Refused finalRefusal;

    private @Nullable RequestClaims claims;

    /** {@code statements} are those of this part, and {@code hasKey} tells whether they start with the first of the request. */
    protected DecidingPart(
            WriteServices services,
            ArcLeader leader,
            WriteAttempt attempt,
            List<Statement> statements,
            boolean hasKey) {
        super(
                services,
                leader,
                attempt.write().root(),
                statements,
                hasKey ? attempt.write().id().key() : null,
                attempt.arrival(),
                attempt.responder());
        this.write = attempt.write();
        this.requestStatements = attempt.statements();
    }

    @Override
    public final boolean admitPart() {
        if (!admitLeadership()) {
            return false;
        }
        boolean mustWait = mustWait();
        // Until the leader is ready, an unapplied entry may have the result of a retry.
        Outcome screened =
                write.isRetry() && mustWait ? machine.getResults().find(write.id()) : machine.screenWrite(write);
        if (screened != null) {
            answerScreened(screened);
            return false;
        }
        Outcome.Refused lateRefusal = AdmissionRules.findDeadlineRefusal(arrival, write.arcId());
        if (lateRefusal != null) {
            sendRefusal(lateRefusal);
            return false;
        }
        if (!admitReadiness(mustWait)) {
            return false;
        }
        if (finalRefusal != null) {
            commitFailure(finalRefusal);
            return false;
        }
        // A repetition of a key changes nothing, so it passes a fence and a full disk.
        return (write.id().key() != null || admitChanges())
                && admitOtherParts()
                && admitLocks(this::getStartStamp, /* holder= */ null)
                && admitMemory();
    }

    @Override
    public final void onEvaluated(Evaluation evaluation, List<Row> rows) {
        IdempotencyKey key = write.id().key();
        IdempotencyRow keyRow = IdempotencyRow.findUnexpired(rows, machine.getKeyRowClock());
        if (key != null && keyRow != null) {
            commitPendingState(() -> answerRepetition(keyRow, key));
        } else if (key == null || admitChanges()) {
            decideRequest(evaluation);
        }
    }

    /** Returns whether all other parts have voted. Otherwise this part has answered, or will submit itself again. */
    protected abstract boolean admitOtherParts();

    /** Ends in {@link #commitSuccess} or {@link #commitFailure}. */
    protected abstract void decideRequest(Evaluation evaluation);

    /** Runs {@code onVisible} once the recorded success of this request is visible in all its roots, or else answers. */
    protected abstract void awaitRecordedRequest(Runnable onVisible);

    /** The same for an earlier request with this key, which an {@link IdempotencyRow} names by the first two parameters. */
    protected abstract void awaitKeyedRequest(@Nullable Position decider, long attemptId, Runnable onVisible);

    @Override
    protected final boolean isRetry() {
        return write.isRetry();
    }

    @Override
    protected final boolean isObsolete() {
        return !services.isNewForLeader(write);
    }

    @Override
    protected boolean mustWait() {
        return super.mustWait()
                || leader.hasPendingResult(getRecordedId())
                || write.arcEpoch() > machine.getArc().getEpoch();
    }

    @Override
    protected void onLockConflict(String message) {
        refuseAfterWait(ErrorCode.OVERLOADED, message);
    }

    /**
     * Refuses an attempt that has waited for too long, so that its client sends another. If the client has no time for that, it refuses the
     * request finally with {@code finalCode}: an attempt that is still waiting at the timeout would leave the outcome unknown.
     */
    protected final void refuseAfterWait(ErrorCode finalCode, String message) {
        if (arrival.hasExceededClientMaxWait(services.context().getNanos())) {
            refuseFinally(finalCode, message);
        } else {
            refuseAttempt(ErrorCode.UNAVAILABLE, message);
        }
    }

    protected final void refuseFinally(ErrorCode code, String message) {
        finalRefusal = new Outcome.Refused(code, message, true);
        submitAgain();
    }

    @Override
    protected void sendResponse(Response response) {
        releaseClaims(/* isCommitted= */ false);
        super.sendResponse(response);
    }

    @Override
    protected final void releaseResources() {
        releaseClaims(/* isCommitted= */ false);
        super.releaseResources();
    }

    /** Returns whether the request has claimed the global entries that it adds by {@code changes}. Otherwise it answers, or is evaluated again. */
    protected final boolean admitEntryChanges(List<EntryChange> changes, long attemptId) {
        if (claims == null && !changes.isEmpty()) {
            claims = new RequestClaims(services.entries(), leader.getClaims(), requestStatements);
        }
        return claims == null || claims.admitChanges(changes, attemptId, this::submitAgain, this::failClaims);
    }

    protected final long getStartStamp() {
        return computeStartStamp(write.id().clientId() + write.id().sequence());
    }

    /** A request without an effect can be evaluated again for each attempt. */
    protected final boolean isRecorded() {
        return write.id().key() != null || Statement.hasWrite(requestStatements);
    }

    /** The key has its row, and stays out of the results by request id. */
    protected final RequestId getRecordedId() {
        return write.id().key() == null ? write.id() : write.id().withKey(null);
    }

    /** Logs {@code success}, the evaluation of this part, with the {@code result} of the request and its row {@code commit}. */
    protected final void commitSuccess(
            Evaluation.Success success,
            WriteResult result,
            long timeMicros,
            TransactionRow.@Nullable Commit commit,
            Runnable onApplied) {
        long valueBytes = WriteResult.countBytes(result.results());
        RecordedResult.Values values = returnsValues() && valueBytes <= IdempotencyRow.MAX_RESULT_BYTES
                ? new RecordedResult.Values(write.getDeciderPosition(), result.results())
                : null;
        Evaluation.Success effects = addKeyRow(success, result, commit);
        ChangeSet changeSet = new ChangeSet(
                timeMicros,
                changesDocuments ? result.version() : 0,
                effects.changes(),
                isRecorded() ? new RecordedResult.Success(getRecordedId(), values) : null,
                commit == null ? null : TransactionStep.ofStored(commit));
        commitEntry(changeSet, effects.resolvedChanges(), valueBytes, onApplied);
        releaseClaims(/* isCommitted= */ true);
    }

    protected void commitFailure(Outcome.Refused refusal) {
        releaseClaims(/* isCommitted= */ false);
        RecordedResult result = isRecorded()
                ? new RecordedResult.Failure(getRecordedId(), refusal.code(), refusal.operationIndex())
                : null;
        commitEntry(
                new ChangeSet(leader.chooseTime(0), 0, List.of(), result), List.of(), 0, () -> sendRefusal(refusal));
    }

    private void failClaims(ClaimResult failure) {
        releaseClaims(/* isCommitted= */ false);
        switch (failure) {
            case ClaimResult.Duplicate duplicate ->
                commitFailure(new Outcome.Refused(
                        ErrorCode.UNIQUE_VIOLATION,
                        UniqueViolations.formatMessage(
                                duplicate.entry().document(), duplicate.entry().indexName()),
                        true,
                        Statement.findLastWrite(
                                requestStatements, duplicate.entry().document())));
            case ClaimResult.Conflict conflict -> onLockConflict(conflict.message());
            case ClaimResult.Failed failed
            when failed.code() == ErrorCode.UNAVAILABLE -> refuseAfterWait(failed.code(), failed.message());
            case ClaimResult.Failed failed -> refuseAttempt(failed.code(), failed.message());
            case ClaimResult.Claimed _ -> throw new IllegalArgumentException("expected a failure, but got " + failure);
        }
    }

    private void releaseClaims(boolean isCommitted) {
        if (claims != null) {
            claims.releaseClaims(isCommitted);
            claims = null;
        }
    }

    /** A recorded failure has no message, but only one unique index matches most documents. */
    private Outcome.Refused nameViolatedIndex(Outcome.Refused recorded) {
        Integer operationIndex = recorded.operationIndex();
        if (recorded.code() != ErrorCode.UNIQUE_VIOLATION
                || operationIndex == null
                || operationIndex >= requestStatements.size()) {
            return recorded;
        }
        Position position = requestStatements.get(operationIndex).position();
        List<String> names =
                services.context().topology().get().getCluster().getIndexCatalog().listDefinitions().stream()
                        .filter(index -> index.isUnique()
                                && CoordinatePattern.parse(index.pattern()).matchesPosition(position))
                        .map(IndexDefinition::name)
                        .toList();
        return names.size() == 1
                ? new Outcome.Refused(
                        recorded.code(),
                        UniqueViolations.formatMessage(position, names.getFirst()),
                        true,
                        operationIndex)
                : recorded;
    }

    private void answerRepetition(IdempotencyRow row, IdempotencyKey key) {
        Outcome outcome = row.answerRepetition(key);
        if (outcome instanceof Outcome.Applied) {
            awaitKeyedRequest(row.decider(), row.attemptId(), () -> sendRecordedOutcome(outcome, row.results()));
        } else {
            sendRecordedOutcome(outcome, null);
        }
    }

    /** Checks what only a change of documents needs. */
    private boolean admitChanges() {
        if (!changesDocuments) {
            return true;
        }
        Outcome.Refused restoreRefusal = AdmissionRules.findRestoreRefusal(
                write, services.context().topology().get());
        if (restoreRefusal != null) {
            sendRefusal(restoreRefusal);
        } else if (!write.isRetry() && findDesiredFence().isClosed()) {
            refuseAttempt(ErrorCode.DRAINING, machine.createDrainingRefusal().message());
        } else if (machine.getArc().fence().isClosed()) {
            // It is recorded, so that a delayed attempt of the same write is refused even after resume.
            commitFailure(machine.createDrainingRefusal());
        } else if (needsDiskSpace()) {
            sendRefusal(DiskAdmission.createRefusal(write.arcId()));
        } else {
            return admitSeals();
        }
        return false;
    }

    private Evaluation.Success addKeyRow(
            Evaluation.Success success, WriteResult result, TransactionRow.@Nullable Commit commit) {
        IdempotencyKey key = write.id().key();
        if (key == null || listRowKeys().isEmpty()) {
            return success;
        }
        IdempotencyRow row = IdempotencyRow.create(
                machine.getKeyRowClock(),
                key,
                result,
                commit == null ? null : commit.owner(),
                commit == null ? 0 : commit.id());
        return success.withRow(row.toRow(listRowKeys().getFirst()));
    }

    private boolean returnsValues() {
        for (Statement statement : requestStatements) {
            if (statement.operation().hasResult()) {
                return true;
            }
        }
        return false;
    }

    private void answerScreened(Outcome screened) {
        if (screened instanceof Outcome.Refused refused && !refused.isFinal()) {
            sendRefusal(refused);
            return;
        }
        List<OperationResult> results = returnsValues() ? machine.getResults().findValues(write.id()) : List.of();
        // The result can be from before the arc logged change sets.
        replica.confirmOutcome(screened, confirmed -> {
            if (confirmed instanceof Outcome.Applied) {
                awaitRecordedRequest(() -> sendRecordedOutcome(confirmed, results));
            } else {
                sendRecordedOutcome(confirmed, null);
            }
        });
    }

    /** {@code results} is null if they are no longer known. */
    protected final void sendRecordedOutcome(Outcome outcome, @Nullable List<OperationResult> results) {
        if (outcome instanceof Outcome.Applied applied && results != null) {
            sendResponse(services.createResult(replica, new WriteResult(applied.version(), results)));
        } else {
            sendRefusal(
                    outcome instanceof Outcome.Refused refused
                            ? nameViolatedIndex(refused)
                            : new Outcome.Refused(
                                    ErrorCode.OUTCOME_UNKNOWN,
                                    "an earlier attempt of this write was applied, but arc " + write.arcId()
                                            + " no longer has the values that it returned",
                                    true));
        }
    }
}
