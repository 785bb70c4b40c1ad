package io.arcstore.node.transaction;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.index.EntryChange;
import io.arcstore.node.change.Change;
import io.arcstore.node.state.Outcome;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.CommitResponse;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.write.OperationResult;
import io.arcstore.protocol.write.PreparedPart;
import io.arcstore.protocol.write.Statement;
import io.arcstore.protocol.write.TransactionAttempt;
import io.arcstore.protocol.write.WriteResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Prepares the parts of one attempt in parallel, combines their votes, and aborts their intents if the attempt ends without a commit. */
final class VoteCollector {
    private static final long PROGRESS_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    private final CommitServices services;
    private final TransactionAttempt attempt;
    private final List<PartPlan> parts;
    private final Listener listener;

    /** By the index of the part. */
    private final NavigableMap<Integer, PreparedPart> preparedParts = new TreeMap<>();

    private final List<OperationResult> results = new ArrayList<>();
    private final ResultMemory.Share resultShare;
    private final List<CommitResponse.Predecessor> predecessors = new ArrayList<>(0);

    /** The first operation of the parts whose votes have predecessors. */
    private int firstSpeculativeIndex = Integer.MAX_VALUE;

    private final List<EntryChange> entryChanges = new ArrayList<>(0);
    private int voteCount;
    private long lastVoteNanos;
    private long lastVersion;
    private long lastTimeMicros;
    private long resultBytes;
    private Outcome.@Nullable Refused failure;
    private boolean isAborted;

    /** Gets one call, unless the attempt is aborted before. */
    interface Listener {
        /** Each part is prepared or has failed. A failure too needs all votes, since one of them can be the result of the key. */
        void onAllVotes();

        /** {@code response} of {@code part} ends the attempt without a decision. */
        void onOtherResponse(PartPlan part, Response response);
    }

    VoteCollector(CommitServices services, TransactionAttempt attempt, List<PartPlan> parts, Listener listener) {
        this.services = services;
        this.attempt = attempt;
        this.parts = parts;
        this.listener = listener;
        this.resultShare = services.resultMemory().createShare();
    }

    void sendPrepares(Request.Write write) {
        for (int index = 0; index < parts.size() && !isAborted; index++) {
            PartPlan part = parts.get(index);

            CommitRequest.Prepare prepare = new CommitRequest.Prepare(
                    part.arc().id(),
                    part.address(),
                    part.arc().extent(),
                    attempt,
                    part.primary(),
                    part.statements(),
                    part.hasFirstStatement() ? write.id().key() : null,
                    write.transaction() == null
                            ? null
                            : write.transaction().findSeenPosition(part.arc().id()),
                    countWideParts());
            sendPrepare(index, prepare);
        }
    }

    /** The large parts of one attempt queue behind each other, so a call that has waited long is repeated while the others still vote. */
    private void sendPrepare(int partIndex, CommitRequest.Prepare prepare) {
        long sentNanos = services.scheduler().getNanos();
        services.steps()
                .sendStep(
                        prepare.address(),
                        Statement.countBytes(prepare.statements()),
                        arc -> !isAborted
                                        && arc.id() == prepare.arcId()
                                        && arc.extent().equals(prepare.extent())
                                ? prepare
                                : null,
                        response -> {
                            long progressNanos = services.scheduler().getNanos() - PROGRESS_WINDOW_NANOS;
                            if ((response instanceof Response.ErrorResponse
                                            || response instanceof CommitResponse.Conflict)
                                    && !isAborted
                                    && voteCount > 0
                                    && sentNanos - progressNanos < 0
                                    && lastVoteNanos - progressNanos > 0) {
                                sendPrepare(partIndex, prepare);
                            } else {
                                onResponse(partIndex, response);
                            }
                        });
    }

    boolean isComplete() {
        return voteCount == parts.size();
    }

    int countWideParts() {
        return parts.size() >= CommitRequest.Prepare.MIN_WIDE_PART_COUNT ? parts.size() : 0;
    }

    boolean hasParts() {
        return !parts.isEmpty();
    }

    /** Returns them in the order of the plan. */
    List<PreparedPart> listPreparedParts() {
        return List.copyOf(preparedParts.values());
    }

    /** Returns those of the votes, and of the decider's {@code ownChanges}. */
    List<EntryChange> listEntryChanges(List<Change> ownChanges) {
        List<EntryChange> own = Change.listEntryChanges(ownChanges);
        return entryChanges.isEmpty()
                ? own
                : Stream.concat(entryChanges.stream(), own.stream()).toList();
    }

    List<CommitResponse.Predecessor> getPredecessors() {
        return predecessors;
    }

    /** Returns whether a failure of {@code operationIndex} would be the first one whatever becomes of the predecessors. */
    boolean precedesSpeculation(int operationIndex) {
        return operationIndex < firstSpeculativeIndex;
    }

    void raiseMaxVersion(long version) {
        lastVersion = Math.max(lastVersion, version);
    }

    long getMaxVersion() {
        return lastVersion;
    }

    long getMaxTimeMicros() {
        return lastTimeMicros;
    }

    Outcome.@Nullable Refused findFailure() {
        return failure;
    }

    /** Returns those of all parts, in the order of the operations. */
    List<OperationResult> listResults() {
        results.sort(Comparator.comparingInt(OperationResult::operationIndex));
        return List.copyOf(results);
    }

    void addResults(PartPlan part, List<OperationResult> partResults) {
        long byteCount = WriteResult.countBytes(partResults);
        resultBytes += byteCount;
        if (resultBytes <= ResultMemory.MAX_REQUEST_BYTES) {
            resultShare.addBytes(byteCount);
            results.addAll(part.translateResults(partResults));
        } else if (failure == null) {
            failure = new Outcome.Refused(
                    ErrorCode.TOO_LARGE,
                    "the gets of the transaction return more than " + ResultMemory.MAX_REQUEST_BYTES + " bytes",
                    true);
        }
    }

    /** Keeps the failure of the earliest operation. One of a whole part, such as a fence, precedes those. */
    void addFailure(PartPlan part, ErrorCode code, String message, @Nullable Integer statementIndex) {
        Integer operationIndex =
                statementIndex == null ? null : part.operationIndexes().get(statementIndex);
        if (failure == null
                || Objects.requireNonNullElse(operationIndex, -1)
                        < Objects.requireNonNullElse(failure.operationIndex(), -1)) {
            failure = new Outcome.Refused(code, message, true, operationIndex);
        }
    }

    /** No commit row of the attempt has been or will be proposed. An intent whose vote is still on its way is aborted on its arrival. */
    void abortParts() {
        isAborted = true;
        releaseResults();
        preparedParts.values().forEach(this::abortPart);
        preparedParts.clear();
    }

    /** The request has been answered, or this attempt will not answer it. */
    void releaseResults() {
        results.clear();
        resultShare.release();
    }

    private void abortPart(PreparedPart part) {
        services.callPart(
                part.address(), arcId -> new CommitRequest.Abort(arcId, part.address(), part.intentId()), _ -> {});
    }

    private void onResponse(int partIndex, Response response) {
        PartPlan part = parts.get(partIndex);
        if (response instanceof CommitResponse.Prepared vote) {
            preparedParts.put(partIndex, new PreparedPart(part.address(), vote.intentId(), part.primary()));
        } else if (response instanceof CommitResponse.Failed vote && vote.intentId() != null) {
            preparedParts.put(partIndex, new PreparedPart(part.address(), vote.intentId(), part.primary()));
        }
        if (isAborted) {
            abortParts();
            return;
        }
        switch (response) {
            case CommitResponse.Prepared vote
            when !resultShare.canAddBytes(WriteResult.countBytes(vote.results())) -> {
                abortParts();
                listener.onOtherResponse(
                        part,
                        Response.ErrorResponse.of(
                                ErrorCode.OVERLOADED,
                                "the results of other transactions fill the memory of its decider"));
                return;
            }
            case CommitResponse.Prepared vote -> {
                lastVersion = Math.max(lastVersion, vote.lastVersion());
                lastTimeMicros = Math.max(lastTimeMicros, vote.timeMicros());
                addResults(part, vote.results());
                entryChanges.addAll(vote.entryChanges());
                if (predecessors.addAll(vote.predecessors())) {
                    firstSpeculativeIndex = Math.min(
                            firstSpeculativeIndex, part.operationIndexes().getFirst());
                }
            }
            case CommitResponse.Failed vote -> addFailure(part, vote.code(), vote.message(), vote.operationIndex());
            default -> {
                abortParts();
                listener.onOtherResponse(part, response);
                return;
            }
        }
        voteCount++;
        lastVoteNanos = services.scheduler().getNanos();
        if (isComplete()) {
            listener.onAllVotes();
        }
    }
}
