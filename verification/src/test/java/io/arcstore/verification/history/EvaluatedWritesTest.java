package io.arcstore.verification.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.json.FieldPredicate;
import io.arcstore.verification.history.Operation.Outcome;
import io.arcstore.verification.history.Operation.Result;
import io.arcstore.verification.history.search.CheckResult.Verdict;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The checker's model of increments, predicates and gets. Each history starts with a counter of 1 at version 1. */
class EvaluatedWritesTest {
    private static final String STOCK = "sellers/1/stock";
    private static final Mutation PURCHASE =
            Mutation.increment(STOCK, new Mutation.Increment("count", -1, 0, 9, false));

    @Test
    void counterValueMustBeTheSum() {
        assertThat(checkWrites(createSuccess(2, List.of(new Result(0, 2, "0")), PURCHASE)))
                .isTrue();
        assertThat(checkWrites(createSuccess(2, List.of(new Result(0, 2, "1")), PURCHASE)))
                .isFalse();
        assertThat(checkWrites(createSuccess(2, List.of(), PURCHASE))).isFalse();
    }

    @Test
    void oversoldCounterIsAViolation() {
        Operation first = createSuccess(2, List.of(new Result(0, 2, "0")), PURCHASE);

        assertThat(checkWrites(first, createFailure(0, PURCHASE))).isTrue();
        assertThat(checkWrites(first, createSuccess(3, List.of(new Result(0, 3, "0")), PURCHASE)))
                .isFalse();
        assertThat(checkWrites(first, createSuccess(3, List.of(new Result(0, 3, "-1")), PURCHASE)))
                .isFalse();
    }

    @Test
    void failedBoundNeedsAnIncrementThatMayHaveTakenEffect() {
        Operation unknown = new Operation.Write("c", 2, 3, List.of(PURCHASE), Outcome.UNKNOWN, 0);

        assertThat(checkWrites(unknown, createFailure(0, PURCHASE))).isTrue();
        assertThat(checkWrites(createFailure(0, PURCHASE))).isFalse();
    }

    @Test
    void operationIndexMustNameAFailingOperation() {
        assertThat(checkWrites(createFailure(1, PURCHASE, PURCHASE))).isTrue();
        assertThat(checkWrites(createFailure(0, PURCHASE, PURCHASE))).isFalse();
    }

    @Test
    void predicateDecidesTheOutcome() {
        Mutation holding =
                Mutation.check(STOCK).withPredicate(new Mutation.Predicate("count", FieldPredicate.Operator.GE, 1));
        Mutation failing =
                Mutation.check(STOCK).withPredicate(new Mutation.Predicate("count", FieldPredicate.Operator.GT, 1));

        assertThat(checkWrites(createSuccess(1, List.of(), holding), createFailure(0, failing)))
                .isTrue();
        assertThat(checkWrites(createSuccess(1, List.of(), failing))).isFalse();
        assertThat(checkWrites(createFailure(0, holding))).isFalse();
    }

    @Test
    void getSeesTheEarlierOperationsOfItsBatch() {
        Result before = new Result(0, 1, "{\"count\":1}");
        Result sum = new Result(1, 2, "0");
        Mutation[] batch = {Mutation.get(STOCK), PURCHASE, Mutation.get(STOCK)};

        assertThat(checkWrites(createSuccess(2, List.of(before, sum, new Result(2, 2, "{\"count\":0}")), batch)))
                .isTrue();
        assertThat(checkWrites(createSuccess(2, List.of(before, sum, new Result(2, 1, "{\"count\":0}")), batch)))
                .isFalse();
        assertThat(checkWrites(createSuccess(2, List.of(before, sum, new Result(2, 2, "{\"count\":1}")), batch)))
                .isFalse();
        assertThat(checkWrites(createSuccess(2, List.of(before, sum), batch))).isFalse();
    }

    private static Operation createSuccess(long version, List<Result> results, Mutation... mutations) {
        return new Operation.Write("c", 2, 3, List.of(mutations), Outcome.APPLIED, version, results, null);
    }

    private static Operation createFailure(int failedIndex, Mutation... mutations) {
        return new Operation.Write("c", 2, 3, List.of(mutations), Outcome.CONDITION_FAILED, 0, null, failedIndex);
    }

    /** Returns whether the concurrent {@code writes} are linearizable. */
    private static boolean checkWrites(Operation... writes) {
        List<Operation> history = new ArrayList<>(List.of(writes));
        history.add(new Operation.Write("c", 0, 1, List.of(Mutation.put(STOCK, "{\"count\":1}")), Outcome.APPLIED, 1));
        return HistoryChecker.checkHistory(history).verdict() != Verdict.VIOLATION;
    }
}
