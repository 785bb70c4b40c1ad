package io.arcstore.verification.faults;

import io.arcstore.client.ArcstoreClient;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.routing.Operation;
import io.arcstore.routing.Page;
import io.arcstore.routing.Subring;
import io.arcstore.verification.history.ClientOperations;
import io.arcstore.verification.history.HistoryRecorder;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.ObservedDocument;
import io.arcstore.verification.history.SubringQuery;
import io.arcstore.verification.limits.ReplyLimit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Sends calls through an {@link ArcstoreClient} and records each request and result in the history of its root. */
record RecordingClient(String name, ArcstoreClient client, Findings findings) {
    /** The codes with which a cluster under faults may refuse a valid call. */
    static final Set<ErrorCode> REFUSAL_CODES =
            Set.of(ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED, ErrorCode.DRAINING, ErrorCode.DISK_FULL);

    /** The result is the error code, or empty if the write was applied. */
    CompletableFuture<Optional<ErrorCode>> sendWrite(RootHistory root, List<Mutation> mutations) {
        List<Operation> operations =
                mutations.stream().map(RecordingClient::toOperation).toList();
        return recordWrite(root, mutations, () -> client.batchAsync(operations));
    }

    /** Sends a write with an idempotency key and, if it may have been applied, repeats it through {@code otherClient}. */
    CompletableFuture<?> sendRepeatedWrite(RootHistory root, List<Mutation> mutations, ArcstoreClient otherClient) {
        List<Operation> operations = new ArrayList<>(
                mutations.stream().map(RecordingClient::toOperation).toList());
        operations.set(0, operations.getFirst().withIdempotencyKey(root.createValue()));
        return recordWrite(
                root,
                mutations,
                () -> client.batchAsync(operations)
                        .exceptionallyCompose(failure -> getErrorCode(failure) == ErrorCode.OUTCOME_UNKNOWN
                                ? otherClient
                                        .batchAsync(operations)
                                        .exceptionallyCompose(_ -> CompletableFuture.failedFuture(failure))
                                : CompletableFuture.failedFuture(failure))
                        .thenCompose(version -> otherClient
                                .batchAsync(operations)
                                .handle((repeatedVersion, failure) -> {
                                    findings.incrementCount("repetitions with an idempotency key");
                                    if (failure != null && getErrorCode(failure) != ErrorCode.OUTCOME_UNKNOWN) {
                                        checkRefusal(getErrorCode(failure), mutations, failure);
                                    } else if (failure == null && !version.equals(repeatedVersion)) {
                                        findings.addViolation(
                                                Promise.HISTORY,
                                                mutations + " got version " + version + ", and its repetition "
                                                        + repeatedVersion);
                                    }
                                    return version;
                                })));
    }

    CompletableFuture<Optional<ErrorCode>> recordWrite(
            RootHistory root, List<Mutation> mutations, Supplier<CompletableFuture<Long>> sendCall) {
        HistoryRecorder.PendingWrite write = root.getRecorder().invokeWrite(name, mutations);
        return sendCall.get().handle((version, failure) -> {
            if (failure == null) {
                write.recordApplied(version);
                findings.incrementCount("writes applied");
                mutations.stream()
                        .filter(mutation -> mutation.value() != null)
                        .forEach(mutation -> root.observeVersion(mutation.coordinate(), version));
                return Optional.empty();
            }
            ErrorCode code = getErrorCode(failure);
            findings.incrementCount("writes " + code);
            switch (code) {
                case CONDITION_FAILED -> write.recordConditionFailed();
                case NOT_FOUND -> write.recordNotFound();
                case OUTCOME_UNKNOWN -> {
                    write.recordUnknown();
                    root.countUnknownWrite();
                }
                default -> {
                    write.recordRefused();
                    checkRefusal(code, mutations, failure);
                }
            }
            return Optional.of(code);
        });
    }

    /** The result is empty if the read failed. */
    CompletableFuture<Optional<Page>> sendRead(RootHistory root, List<SubringQuery> queries) {
        HistoryRecorder.PendingRead read = root.getRecorder().invokeRead(name, queries);
        return client.readAsync(root.getCoordinate(), toSubrings(root, queries)).handle((page, failure) -> {
            if (failure == null) {
                recordPage(root, read, page);
                return Optional.of(page);
            }
            recordReadFailure(queries, failure);
            return Optional.empty();
        });
    }

    void recordReadFailure(List<SubringQuery> queries, Throwable failure) {
        ErrorCode code = getErrorCode(failure);
        findings.incrementCount("reads " + code);
        checkRefusal(code, queries, failure);
        if (code == ErrorCode.DRAINING) {
            findings.addViolation(Promise.DRAIN, "the read " + queries + " was refused with " + code);
        }
    }

    /** Reads every document of {@code root}, and retries until that succeeds. */
    List<ObservedDocument> readAllDocuments(RootHistory root) {
        return root.getCoveringQueries().stream()
                .flatMap(query -> readUntilAnswered(root, List.of(query)).getFirst().stream())
                .toList();
    }

    void deleteAllDocuments(RootHistory root) {
        writeUntilApplied(root, () -> List.of(Mutation.deleteRecursive(root.getCoordinate())));
    }

    /** Sends writes from {@code writeFactory} until one is acknowledged. */
    void writeUntilApplied(RootHistory root, Supplier<List<Mutation>> writeFactory) {
        String goal = "a write to " + root.getCoordinate();
        Waits.waitUntilEmpty(goal, () -> {
            List<Mutation> mutations = writeFactory.get();
            List<Operation> operations =
                    mutations.stream().map(RecordingClient::toOperation).toList();
            Supplier<CompletableFuture<Long>> sendCall =
                    () -> client.batchAsync(operations).whenComplete((_, failure) -> {
                        if (failure != null) {
                            findings.logEvent(goal + " failed with " + getErrorCode(failure) + ": " + failure);
                        }
                    });
            return recordWrite(root, mutations, sendCall).join().stream()
                    .map(ErrorCode::name)
                    .toList();
        });
    }

    List<List<ObservedDocument>> readUntilAnswered(RootHistory root, List<SubringQuery> queries) {
        return Waits.retryUntilSuccess("a read of " + root.getCoordinate(), () -> {
            HistoryRecorder.PendingRead read = root.getRecorder().invokeRead(name, queries);
            return recordPage(root, read, client.read(root.getCoordinate(), toSubrings(root, queries)));
        });
    }

    private List<List<ObservedDocument>> recordPage(RootHistory root, HistoryRecorder.PendingRead read, Page page) {
        List<List<ObservedDocument>> results = page.subrings().stream()
                .map(subring ->
                        subring.documents().stream().map(root::observeDocument).toList())
                .toList();
        read.recordResults(results, ReplyLimit.findTruncatedSubrings(page));
        findings.incrementCount("reads answered");
        return results;
    }

    void checkRefusal(ErrorCode code, List<?> request, Throwable failure) {
        if (!REFUSAL_CODES.contains(code)) {
            findings.addViolation(
                    Promise.HISTORY,
                    "the valid call with " + request.size() + " parts from " + request.getFirst() + " failed with "
                            + code + ": " + failure);
        }
    }

    ErrorCode getErrorCode(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (cause instanceof ArcstoreException exception) {
            return exception.getCode();
        }
        findings.addViolation(Promise.HISTORY, "a call failed without an error code: " + failure);
        return ErrorCode.OUTCOME_UNKNOWN;
    }

    static Operation toOperation(Mutation mutation) {
        return ClientOperations.convertMutation(
                mutation, RootHistory.encodeValue(Objects.requireNonNullElse(mutation.value(), "")));
    }

    static List<Subring> toSubrings(RootHistory root, List<SubringQuery> queries) {
        int pathOffset = root.getCoordinate().length() + 1;
        return queries.stream()
                .map(query -> new Subring(
                        query.coordinate()
                                .substring(
                                        Math.min(pathOffset, query.coordinate().length())),
                        query.depth(),
                        Math.max(1, query.limit()),
                        query.descending(),
                        query.after(),
                        query.before(),
                        null))
                .toList();
    }
}
