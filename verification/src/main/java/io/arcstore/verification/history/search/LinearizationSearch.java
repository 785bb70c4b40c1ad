package io.arcstore.verification.history.search;

import io.arcstore.verification.history.search.CheckResult.Verdict;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * One run of the Wing and Gong search with Lowe's memoization.
 *
 * <p>A node is a linearized prefix. Its <em>candidates</em> are the remaining required operations that were invoked
 * no later than the earliest remaining completion; only they can come next. They also identify the prefix's set of
 * required operations, so a memoization key grows with the concurrency and not with the history.
 *
 * <p>Optional operations never have to be used. A node is therefore redundant if another has the same candidates and
 * state and has used a subset of its optional operations.
 *
 * <p>Without optional operations the order is depth first. Each optional operation lowers a node's priority, so that
 * a dead end is repaired by nearby reorderings before subsets of optional operations are enumerated. The order
 * affects only the cost: VIOLATION is returned only when no node remains.
 */
final class LinearizationSearch<S, O> {
    private static final int EXPLAINED_PREFIX_LENGTH = 8;

    private final Model<S, O> model;
    /** The number of required operations to backtrack over before one more optional operation is tried. */
    private final int optionalOperationPenalty;

    private final List<TimedOperation<O>> required;
    private final List<TimedOperation<O>> optional;
    private final Map<MemoKey<S>, List<BitSet>> usedSetsByKey = new HashMap<>();
    private final PriorityQueue<Node> queue = new PriorityQueue<>();
    private Node deepest;
    private long stepCount;
    private long nodeCount;

    LinearizationSearch(Model<S, O> model, List<TimedOperation<O>> history, int optionalOperationPenalty) {
        this.optionalOperationPenalty = optionalOperationPenalty;
        List<TimedOperation<O>> sorted = new ArrayList<>(history);
        sorted.sort(Comparator.comparingLong(TimedOperation::invokedAt));
        this.model = model;
        this.required = sorted.stream().filter(timed -> !timed.isOptional()).toList();
        this.optional = sorted.stream().filter(TimedOperation::isOptional).toList();
        this.deepest = new Node(null, null, model.getInitialState(), admitCandidates(new int[0], 0), new BitSet());
    }

    CheckResult runSearch(long maxStepCount) {
        queue.add(deepest);
        while (deepest.frontier.candidates.length > 0) {
            Node node = queue.poll();
            if (node == null) {
                return explainFailure(Verdict.VIOLATION, "no linearization exists");
            }
            if (stepCount >= maxStepCount) {
                return explainFailure(Verdict.UNKNOWN, "no linearization found in maxStepCount " + maxStepCount);
            }
            if (expandNode(node)) {
                queue.add(node);
            }
        }
        return new CheckResult(Verdict.LINEARIZABLE, stepCount, "");
    }

    /** Tries the node's next alternative, and returns whether it may have more. */
    private boolean expandNode(Node node) {
        int[] candidates = node.frontier.candidates;
        if (node.alternativeIndex == 0) {
            for (int candidate : candidates) {
                if (isReadOnly(candidate) && tryRequired(node, candidate)) {
                    return false;
                }
            }
        }
        int alternativeIndex = node.alternativeIndex++;
        if (alternativeIndex < candidates.length) {
            if (!isReadOnly(candidates[alternativeIndex])) {
                tryRequired(node, candidates[alternativeIndex]);
            }
            return true;
        }
        // Latest invocation first: in practice a timed-out write takes effect soon or never.
        int optionalIndex = countInvokedOptional(node) - 1 - (alternativeIndex - candidates.length);
        if (optionalIndex >= 0 && !node.usedOptional.get(optionalIndex)) {
            tryOptional(node, optionalIndex);
        }
        return optionalIndex > 0;
    }

    private boolean isReadOnly(int requiredIndex) {
        return model.isReadOnly(required.get(requiredIndex).operation());
    }

    private boolean tryRequired(Node node, int requiredIndex) {
        List<S> states = applyOperation(node, required.get(requiredIndex));
        for (S state : states) {
            int[] remaining = new int[node.frontier.candidates.length - 1];
            int count = 0;
            for (int candidate : node.frontier.candidates) {
                if (candidate != requiredIndex) {
                    remaining[count++] = candidate;
                }
            }
            Frontier frontier = admitCandidates(remaining, node.frontier.admittedCount);
            addNode(new Node(node, required.get(requiredIndex), state, frontier, node.usedOptional));
        }
        return !states.isEmpty();
    }

    private void tryOptional(Node node, int optionalIndex) {
        for (S state : applyOperation(node, optional.get(optionalIndex))) {
            BitSet used = (BitSet) node.usedOptional.clone();
            used.set(optionalIndex);
            addNode(new Node(node, optional.get(optionalIndex), state, node.frontier, used));
        }
    }

    private List<S> applyOperation(Node node, TimedOperation<O> timed) {
        stepCount++;
        return model.applyOperation(node.state, timed.operation());
    }

    private void addNode(Node node) {
        List<BitSet> usedSets =
                usedSetsByKey.computeIfAbsent(new MemoKey<>(node.frontier, node.state), _ -> new ArrayList<>(1));
        for (BitSet usedSet : usedSets) {
            if (isSubset(usedSet, node.usedOptional)) {
                return;
            }
        }
        usedSets.add(node.usedOptional);
        queue.add(node);
        if (node.frontier.countLinearized() > deepest.frontier.countLinearized()) {
            deepest = node;
        }
    }

    private static boolean isSubset(BitSet subset, BitSet superset) {
        for (int index = subset.nextSetBit(0); index >= 0; index = subset.nextSetBit(index + 1)) {
            if (!superset.get(index)) {
                return false;
            }
        }
        return true;
    }

    /** Adds the operations that no remaining operation precedes, keeping the order by completion time. */
    private Frontier admitCandidates(int[] candidates, int admittedCount) {
        while (admittedCount < required.size()
                && (candidates.length == 0
                        || required.get(admittedCount).invokedAt() <= getCompletionTime(candidates[0]))) {
            int index = candidates.length;
            candidates = Arrays.copyOf(candidates, index + 1);
            for (; index > 0 && getCompletionTime(candidates[index - 1]) > getCompletionTime(admittedCount); index--) {
                candidates[index] = candidates[index - 1];
            }
            candidates[index] = admittedCount++;
        }
        return new Frontier(candidates, admittedCount);
    }

    private long getCompletionTime(int requiredIndex) {
        return required.get(requiredIndex).completedAt();
    }

    private int countInvokedOptional(Node node) {
        long deadline = getCompletionTime(node.frontier.candidates[0]);
        int low = 0;
        int high = optional.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (optional.get(middle).invokedAt() <= deadline) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private CheckResult explainFailure(Verdict verdict, String summary) {
        Deque<String> prefix = new ArrayDeque<>();
        for (Node node = deepest; node.parent != null && prefix.size() < EXPLAINED_PREFIX_LENGTH; node = node.parent) {
            prefix.addFirst("\n  " + node.lastOperation);
        }
        StringBuilder text = new StringBuilder("%s. The longest valid prefix has %d of %d operations and ends with:%s"
                .formatted(summary, deepest.frontier.countLinearized(), required.size(), String.join("", prefix)));
        text.append("\nOne of these must come next:");
        for (int candidate : deepest.frontier.candidates) {
            O operation = required.get(candidate).operation();
            text.append("\n  ").append(operation);
            if (model.applyOperation(deepest.state, operation).isEmpty()) {
                text.append("\n    impossible: ").append(model.explainRejection(deepest.state, operation));
            }
        }
        return new CheckResult(verdict, stepCount, text.toString());
    }

    /** The first {@code admittedCount} required operations, except {@code candidates}, are linearized. */
    private static final class Frontier {
        final int[] candidates;
        final int admittedCount;

        Frontier(int[] candidates, int admittedCount) {
            this.candidates = candidates;
            this.admittedCount = admittedCount;
        }

        int countLinearized() {
            return admittedCount - candidates.length;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Frontier frontier && Arrays.equals(candidates, frontier.candidates);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(candidates);
        }
    }

    private record MemoKey<S>(Frontier frontier, S state) {}

    private final class Node implements Comparable<Node> {
        final @Nullable Node parent;
        final @Nullable O lastOperation;
        final S state;
        final Frontier frontier;
        final BitSet usedOptional;
        final long basePriority;
        final long sequenceNumber = nodeCount++;
        /** Counts through the candidates, then through the optional operations. */
        int alternativeIndex;

        Node(@Nullable Node parent, @Nullable TimedOperation<O> last, S state, Frontier frontier, BitSet used) {
            this.parent = parent;
            this.lastOperation = last == null ? null : last.operation();
            this.state = state;
            this.frontier = frontier;
            this.usedOptional = used;
            this.basePriority = frontier.countLinearized() - (long) optionalOperationPenalty * used.cardinality();
        }

        long getPriority() {
            return alternativeIndex < frontier.candidates.length
                    ? basePriority
                    : basePriority - optionalOperationPenalty;
        }

        @Override
        public int compareTo(Node other) {
            int order = Long.compare(other.getPriority(), getPriority());
            return order != 0 ? order : Long.compare(other.sequenceNumber, sequenceNumber);
        }
    }
}
