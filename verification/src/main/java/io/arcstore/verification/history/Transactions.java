package io.arcstore.verification.history;

import io.arcstore.verification.history.Operation.Outcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The two views of a history with transactions that {@link HistoryChecker} checks. */
final class Transactions {
    private Transactions() {}

    static boolean isTransaction(Operation operation) {
        return operation instanceof Operation.Write write && write.isTransaction();
    }

    /** Replaces each transaction by what it has done, or has observed by failing, in each of its roots. */
    static List<Operation> divideByRoot(List<Operation> history) {
        List<Operation> divided = new ArrayList<>(history.size());
        for (Operation operation : history) {
            if (operation instanceof Operation.Write write && write.isTransaction()) {
                groupIndexesByRoot(write).values().stream()
                        .filter(indexes -> !hasFailed(write) || indexes.contains(write.failedIndex()))
                        .forEach(indexes -> divided.add(selectMutations(write, indexes)));
            } else {
                divided.add(operation);
            }
        }
        return divided;
    }

    /** Returns the writes and transactions of the roots that share a transaction with another root. */
    static List<Operation> listConnectedRequests(List<Operation> history) {
        Set<String> connectedRoots = new HashSet<>();
        for (Operation operation : history) {
            if (operation instanceof Operation.Write write && write.isTransaction()) {
                Set<String> roots = groupIndexesByRoot(write).keySet();
                connectedRoots.addAll(roots.size() > 1 ? roots : Set.of());
            }
        }
        return history.stream()
                .filter(operation -> operation instanceof Operation.Write write
                        && connectedRoots.contains(DocumentIndex.getRoot(
                                write.mutations().getFirst().coordinate())))
                .toList();
    }

    private static boolean hasFailed(Operation.Write write) {
        return write.outcome() == Outcome.CONDITION_FAILED || write.outcome() == Outcome.NOT_FOUND;
    }

    private static Map<String, List<Integer>> groupIndexesByRoot(Operation.Write write) {
        return IntStream.range(0, write.mutations().size())
                .boxed()
                .collect(Collectors.groupingBy(
                        index -> DocumentIndex.getRoot(
                                write.mutations().get(index).coordinate()),
                        LinkedHashMap::new,
                        Collectors.toList()));
    }

    private static Operation.Write selectMutations(Operation.Write write, List<Integer> indexes) {
        List<Operation.Result> results = write.results() == null
                ? null
                : write.results().stream()
                        .filter(result -> indexes.contains(result.mutationIndex()))
                        .map(result -> new Operation.Result(
                                indexes.indexOf(result.mutationIndex()), result.version(), result.value()))
                        .toList();
        return new Operation.Write(
                write.client(),
                write.invokedAt(),
                write.completedAt(),
                indexes.stream().map(write.mutations()::get).toList(),
                write.outcome(),
                write.version(),
                results,
                hasFailed(write) ? indexes.indexOf(write.failedIndex()) : null,
                /* isTransaction= */ true);
    }
}
