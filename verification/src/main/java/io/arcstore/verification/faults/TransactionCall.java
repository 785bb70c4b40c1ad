package io.arcstore.verification.faults;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.verification.faults.TransactionSender.Answer;
import io.arcstore.verification.history.HistoryRecorder;
import io.arcstore.verification.history.Operation.Outcome;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * One request in the history of a {@link RootGroup}, with the repetitions of its idempotency key. It is recorded as complete at the first
 * success, so a repetition that is acknowledged before the request is visible fails the history check.
 */
final class TransactionCall {
    private final RootGroup group;
    private final TransactionSender.Request request;
    private final RecordingClient client;
    private final HistoryRecorder.PendingWrite write;
    private @Nullable Answer firstAnswer;
    private @Nullable Throwable lastFailure;
    private int failureCount;

    /** {@code client} only names the caller and classifies failures. */
    TransactionCall(RootGroup group, TransactionSender.Request request, RecordingClient client) {
        this.group = group;
        this.request = request;
        this.client = client;
        this.write = group.getRecorder().invokeRequest(client.name(), request.mutations(), request.isTransaction());
    }

    /** Sends the request once. The result is null unless it has succeeded by then. */
    CompletableFuture<@Nullable Answer> sendOnce(TransactionSender sender) {
        return sendCopy(sender).thenApply(_ -> recordEnd());
    }

    /** Sends the request through both senders, which needs an idempotency key. */
    CompletableFuture<@Nullable Answer> sendTwice(
            TransactionSender first, TransactionSender second, boolean isConcurrent) {
        CompletableFuture<Void> firstCopy = sendCopy(first);
        CompletableFuture<Void> bothCopies = isConcurrent
                ? CompletableFuture.allOf(firstCopy, sendCopy(second))
                : firstCopy.thenCompose(_ -> sendCopy(second));
        return bothCopies.thenApply(_ -> recordEnd());
    }

    private CompletableFuture<Void> sendCopy(TransactionSender sender) {
        boolean hasSucceeded = hasSucceeded();
        return sender.sendRequest(request).handle((answer, failure) -> {
            if (failure == null) {
                onAnswer(answer);
            } else {
                onFailure(failure, hasSucceeded);
            }
            return null;
        });
    }

    private synchronized boolean hasSucceeded() {
        return firstAnswer != null;
    }

    private synchronized void onAnswer(Answer answer) {
        if (firstAnswer == null) {
            firstAnswer = answer;
            write.recordOutcome(Outcome.APPLIED, answer.version(), answer.results(), null);
            client.findings().incrementCount("transactions applied");
            request.mutations().stream()
                    .filter(mutation -> mutation.kind().storesDocument())
                    .forEach(mutation -> group.getRoot(mutation.coordinate())
                            .observeVersion(mutation.coordinate(), answer.version()));
            return;
        }
        client.findings().incrementCount("repeated transactions with an idempotency key");
        if (!answer.equals(firstAnswer)) {
            client.findings()
                    .addViolation(
                            Promise.TRANSACTIONS, request + " got " + firstAnswer + ", and its repetition " + answer);
        }
    }

    /** A copy that was sent after a success must not be evaluated again. */
    private synchronized void onFailure(Throwable failure, boolean wasSentAfterSuccess) {
        ErrorCode code = client.getErrorCode(failure);
        client.findings().incrementCount("transactions " + code);
        boolean isEvaluated = code == ErrorCode.CONDITION_FAILED || code == ErrorCode.NOT_FOUND;
        if (code != ErrorCode.OUTCOME_UNKNOWN && (!isEvaluated || wasSentAfterSuccess)) {
            client.checkRefusal(code, request.mutations(), failure);
        }
        lastFailure = failure;
        failureCount++;
    }

    /** Copies that have all failed can have different causes, so their receipts decide. */
    private synchronized @Nullable Answer recordEnd() {
        if (firstAnswer != null || lastFailure == null) {
            return firstAnswer;
        }
        ErrorCode code = client.getErrorCode(lastFailure);
        if (code == ErrorCode.OUTCOME_UNKNOWN) {
            group.countUnknownWrite();
        }
        switch (failureCount > 1 ? ErrorCode.OUTCOME_UNKNOWN : code) {
            case CONDITION_FAILED -> recordFailure(Outcome.CONDITION_FAILED, lastFailure);
            case NOT_FOUND -> recordFailure(Outcome.NOT_FOUND, lastFailure);
            case OUTCOME_UNKNOWN -> write.recordUnknown();
            default -> write.recordRefused();
        }
        return null;
    }

    private void recordFailure(Outcome outcome, Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (cause instanceof ArcstoreException refusal
                && refusal.getOperationIndex().isPresent()) {
            write.recordOutcome(outcome, 0, null, refusal.getOperationIndex().getAsInt());
        } else {
            write.recordRefused();
            client.findings()
                    .addViolation(Promise.TRANSACTIONS, request + " failed without an operation index: " + failure);
        }
    }
}
