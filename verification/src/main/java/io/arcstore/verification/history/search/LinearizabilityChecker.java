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

    private LinearizabilityChecker() {}

    /**
     * Searches for a linearization of {@code history} in up to two orders, each for {@code maxStepCount} steps, and returns
     * UNKNOWN if neither ends. The order affects only the cost of a verdict.
     */
    public static <S, O> CheckResult checkHistory(
            Model<S, O> model, List<TimedOperation<O>> history, long maxStepCount) {
        CheckResult first = new LinearizationSearch<>(model, history, FIRST_PENALTY).runSearch(maxStepCount);
        // Without optional operations, every penalty gives the same order.
        if (first.verdict() != Verdict.UNKNOWN || history.stream().noneMatch(TimedOperation::isOptional)) {
            return first;
        }
        CheckResult second = new LinearizationSearch<>(model, history, SECOND_PENALTY).runSearch(maxStepCount);
        return new CheckResult(second.verdict(), first.stepCount() + second.stepCount(), second.explanation());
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
