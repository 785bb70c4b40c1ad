package io.arcstore.verification.history.search;

import io.arcstore.verification.history.search.CheckResult.Verdict;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Entry points of the generic checker. Results are deterministic, and every check ends within its step budget. */
public final class LinearizabilityChecker {
    /** Smaller histories stay on the caller's thread. */
    private static final int MIN_PARALLEL_OPERATION_COUNT = 20_000;

    /** The best single penalty; see journal/history-checker.md. */
    private static final int FIRST_PENALTY = 32;

    /** For a history in which many concurrent operations precede a necessary optional one. */
    private static final int SECOND_PENALTY = 2;

    /** For a history that needs an optional operation long before the first one that depends on it. */
    private static final int BACKTRACKING_PENALTY = 256;

    private static final Order FULL_FIRST_ORDER = new Order(FIRST_PENALTY, 1);

    /** An order that suits a history needs few steps, so two short searches precede the full ones. */
    private static final List<Order> ORDERS = List.of(
            new Order(FIRST_PENALTY, 16),
            new Order(BACKTRACKING_PENALTY, 16),
            FULL_FIRST_ORDER,
            new Order(SECOND_PENALTY, 1));

    private record Order(int penalty, int budgetDivisor) {}

    private LinearizabilityChecker() {}

    /**
     * Searches for a linearization of {@code history} in several orders, each for up to {@code maxStepCount} steps, and
     * returns UNKNOWN if none ends. The order affects only the cost of a verdict.
     */
    public static <S, O> CheckResult checkHistory(
            Model<S, O> model, List<TimedOperation<O>> history, long maxStepCount) {
        // Without optional operations, every penalty gives the same order.
        List<Order> orders = history.stream().anyMatch(TimedOperation::isOptional) ? ORDERS : List.of(FULL_FIRST_ORDER);
        long stepCount = 0;
        for (int index = 0; ; index++) {
            Order order = orders.get(index);
            CheckResult result = new LinearizationSearch<>(model, history, order.penalty())
                    .runSearch(maxStepCount / order.budgetDivisor());
            stepCount += result.stepCount();
            if (result.verdict() != Verdict.UNKNOWN || index + 1 == orders.size()) {
                return new CheckResult(result.verdict(), stepCount, result.explanation());
            }
        }
    }

    /**
     * Groups {@code history} by key, checks each group alone, and returns the most severe result. This is valid only
     * if operations with different keys touch disjoint state.
     */
    public static <T, K> CheckResult checkPartitions(
            List<T> history, Function<T, K> getKey, BiFunction<K, List<T>, CheckResult> checkPartition) {
        Map<K, List<T>> partitions = new LinkedHashMap<>();
        for (T operation : history) {
            partitions
                    .computeIfAbsent(getKey.apply(operation), _ -> new ArrayList<>())
                    .add(operation);
        }
        List<Map.Entry<K, List<T>>> entries = List.copyOf(partitions.entrySet());
        return (history.size() < MIN_PARALLEL_OPERATION_COUNT ? entries.stream() : entries.parallelStream())
                .map(entry -> addKey(entry.getKey(), checkPartition.apply(entry.getKey(), entry.getValue())))
                .reduce(new CheckResult(Verdict.LINEARIZABLE, 0, ""), CheckResult::mergeResult);
    }

    private static CheckResult addKey(Object key, CheckResult result) {
        return result.isLinearizable()
                ? result
                : new CheckResult(result.verdict(), result.stepCount(), key + ": " + result.explanation());
    }
}
