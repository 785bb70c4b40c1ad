package io.arcstore.verification.history;

import io.arcstore.verification.history.search.CheckResult;
import io.arcstore.verification.history.search.CheckResult.Verdict;
import io.arcstore.verification.history.search.LinearizabilityChecker;
import java.util.List;

/**
 * Checks that a history of Arcstore calls is linearizable, one root (the first two segments) at a time.
 *
 * <p>The part of a transaction in a root is one step of that root, between the invocation and the acknowledgement. In addition, the
 * writes and transactions of the roots that transactions connect must have one serial order that respects real time. Reads are no
 * part of that order, since one root can show a transaction before another does.
 *
 * <p>Every root starts empty, so the history must contain every write to the roots that it names. Versions are
 * opaque: a batch gives one positive version to all that it puts or patches, and the versions of one coordinate
 * increase strictly, also across a delete. The version reported for a delete or a check is ignored.
 *
 * <p>Any values are checked correctly. Values that are unique per write make the check faster and stricter, because
 * they identify the write that a read observed.
 */
public final class HistoryChecker {
    private static final long BASE_STEP_COUNT = 2_000_000;
    private static final long STEP_COUNT_PER_OPERATION = 100;

    private HistoryChecker() {}

    /** Checks {@code history} with a step budget that grows with the number of operations on each root. */
    public static CheckResult checkHistory(List<Operation> history) {
        return checkHistory(history, BASE_STEP_COUNT);
    }

    /** Checks {@code history}, allowing each root {@code baseStepCount} steps plus 100 for each of its operations. */
    public static CheckResult checkHistory(List<Operation> history, long baseStepCount) {
        List<Operation> unrefused = history.stream()
                .filter(operation ->
                        !(operation instanceof Operation.Write write && write.outcome() == Operation.Outcome.REFUSED))
                .toList();
        CheckResult rootResult = LinearizabilityChecker.checkPartitions(
                Transactions.divideByRoot(unrefused),
                operation -> DocumentIndex.getRoot(
                        DocumentIndex.listCoordinates(operation).getFirst()),
                (_, operations) -> checkOperations(operations, baseStepCount));
        List<Operation> requests = Transactions.listConnectedRequests(unrefused);
        return !rootResult.isLinearizable() || requests.isEmpty()
                ? rootResult
                : LinearizabilityChecker.checkPartitions(
                        requests,
                        _ -> "the requests of all roots",
                        (_, operations) -> checkOperations(operations, baseStepCount));
    }

    private static CheckResult checkOperations(List<Operation> operations, long baseStepCount) {
        long maxStepCount = baseStepCount + STEP_COUNT_PER_OPERATION * operations.size();
        try {
            DocumentIndex index = new DocumentIndex(operations);
            StepCompiler compiler = new StepCompiler(index);
            VersionTable versions = new VersionTable(
                    index, operations.stream().map(compiler::compileOperation).toList());
            return LinearizabilityChecker.checkHistory(
                    new RootModel(index, versions), versions.getTimedSteps(), maxStepCount);
        } catch (ViolationException violation) {
            return new CheckResult(Verdict.VIOLATION, 0, String.valueOf(violation.getMessage()));
        }
    }
}
