package io.arcstore.verification.faults;

import io.arcstore.verification.faults.TransactionSender.Answer;
import io.arcstore.verification.history.HistoryChecker;
import io.arcstore.verification.history.HistoryFile;
import io.arcstore.verification.history.Mutation;
import io.arcstore.verification.history.Operation;
import io.arcstore.verification.history.Operation.Outcome;
import io.arcstore.verification.history.search.CheckResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Checks the history of a {@link RootGroup} after the last fault, when it has no call in flight. */
record TransactionAuditor(RecordingClient client, Path outputDirectory, Findings findings) {
    private static final int GETS_PER_TRANSACTION = 200;

    /** An inconclusive search counts as a violation. */
    void checkGroup(RootGroup group) {
        Map<String, Long> finalVersions = getFinalVersions(group);
        group.getRoots().forEach(client::readAllDocuments);
        long endNanos = findings.getElapsedNanos();
        List<Operation> operations = group.getRecorder().getOperations().stream()
                .map(operation -> operation instanceof Operation.Write write && write.outcome() == Outcome.UNKNOWN
                        ? resolveOutcome(write, finalVersions, endNanos)
                        : operation)
                .toList();
        CheckResult result = HistoryChecker.checkHistory(operations);
        if (result.isLinearizable()) {
            findings.addEvidence(Promise.TRANSACTIONS, operations.size());
            return;
        }
        Path file = outputDirectory.resolve("group-" + group.getName() + ".jsonl");
        findings.addViolation(Promise.TRANSACTIONS, result.verdict() + " for " + file + "\n" + result.explanation());
        try {
            HistoryFile.saveHistory(file, operations);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Transactions of gets wait for the locks of undecided writes, and bring the final state into the serial order of all roots. */
    private Map<String, Long> getFinalVersions(RootGroup group) {
        Map<String, Long> versions = new HashMap<>();
        group.getRecorder().getOperations().stream()
                .flatMap(operation -> operation instanceof Operation.Write write
                        ? write.mutations().stream()
                                .map(Mutation::coordinate)
                                .filter(coordinate ->
                                        write.outcome() == Outcome.UNKNOWN || !RootGroup.isReceipt(coordinate))
                        : Stream.empty())
                .distinct()
                .gather(Gatherers.windowFixed(GETS_PER_TRANSACTION))
                .forEach(coordinates -> getDocuments(group, coordinates)
                        .results()
                        .forEach(result -> versions.put(coordinates.get(result.mutationIndex()), result.version())));
        return versions;
    }

    private Answer getDocuments(RootGroup group, List<String> coordinates) {
        TransactionSender.Request request = new TransactionSender.Request(
                coordinates.stream().map(Mutation::get).toList(), /* isTransaction= */ true, null);
        AtomicReference<Answer> answer = new AtomicReference<>();
        Waits.waitUntilEmpty("a transaction of gets on " + group.getName(), () -> {
            answer.set(new TransactionCall(group, request, client)
                    .sendOnce(TransactionSender.ofClient(client.client()))
                    .join());
            return answer.get() == null ? List.of("it has failed") : List.of();
        });
        return Objects.requireNonNull(answer.get());
    }

    /** A write with only some of its receipts counts as applied, so the history check reports the missing ones. */
    private Operation resolveOutcome(Operation.Write write, Map<String, Long> finalVersions, long endNanos) {
        long version = RootGroup.listReceipts(write).stream()
                .mapToLong(receipt -> finalVersions.getOrDefault(receipt, 0L))
                .max()
                .orElse(0);
        findings.incrementCount("unacknowledged transactions that " + (version == 0 ? "had no" : "took") + " effect");
        return new Operation.Write(
                write.client(),
                write.invokedAt(),
                endNanos,
                write.mutations(),
                version == 0 ? Outcome.REFUSED : Outcome.APPLIED,
                version,
                null,
                null,
                write.isTransaction());
    }
}
