package io.arcstore.verification.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.verification.history.Operation.Outcome;
import io.arcstore.verification.history.Operation.Result;
import io.arcstore.verification.history.search.CheckResult;
import io.arcstore.verification.history.search.CheckResult.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The contract of transactions across roots. Both documents start absent. */
class TransactionHistoryTest {
    private static final String FIRST = "users/1/a";
    private static final String SECOND = "users/2/a";
    private static final List<Mutation> PUTS = List.of(Mutation.put(FIRST, "x"), Mutation.put(SECOND, "x"));
    private static final List<Mutation> GETS = List.of(Mutation.get(FIRST), Mutation.get(SECOND));
    private static final Result FIRST_FOUND = new Result(0, 5, "x");
    private static final Result SECOND_FOUND = new Result(1, 5, "x");
    private static final String GLOBAL_CHECK = "the requests of all roots";

    @Test
    void pageMayMissATransactionUntilItIsAcknowledged() {
        Operation transaction = createSuccess(0, 10, PUTS, 5);

        requireValid(transaction, createPage(1, FIRST, true), createPage(3, SECOND, false));
        requireViolation("users/2", transaction, createPage(11, SECOND, false));
    }

    @Test
    void pageSeesThePartOfARootAtomically() {
        Operation transaction =
                createSuccess(0, 10, List.of(PUTS.get(0), PUTS.get(1), Mutation.put("users/1/b", "x")), 5);

        requireViolation("users/1", transaction, createPage(1, FIRST, true), createPage(3, "users/1/b", false));
    }

    @ParameterizedTest
    @EnumSource(names = {"APPLIED", "UNKNOWN"})
    void transactionOfGetsSeesAllOrNothing(Outcome outcome) {
        Operation transaction = new Operation.Write("c", 0, 10, PUTS, outcome, 5, null, null, true);

        requireValid(
                transaction, createSuccess(1, 2, GETS, 0), createSuccess(3, 4, GETS, 0, FIRST_FOUND, SECOND_FOUND));
        requireViolation(GLOBAL_CHECK, transaction, createSuccess(1, 2, GETS, 0, FIRST_FOUND));
    }

    @Test
    void failedConditionOrdersLaterRequestsOfOtherRoots() {
        Operation transaction = createSuccess(0, 10, PUTS, 5);
        Operation failure = new Operation.Write(
                "c", 1, 2, List.of(Mutation.check(FIRST).withIfAbsent()), Outcome.CONDITION_FAILED, 0);
        List<Mutation> laterCheck = List.of(Mutation.check(SECOND).withIfAbsent());

        requireValid(transaction, failure, new Operation.Write("c", 2, 4, laterCheck, Outcome.APPLIED, 0));
        requireViolation(
                GLOBAL_CHECK, transaction, failure, new Operation.Write("c", 3, 4, laterCheck, Outcome.APPLIED, 0));
    }

    @Test
    void writeSkewIsAViolation() {
        requireViolation(
                GLOBAL_CHECK,
                createSuccess(0, 10, List.of(Mutation.check(SECOND).withIfAbsent(), PUTS.get(0)), 5),
                createSuccess(0, 10, List.of(Mutation.check(FIRST).withIfAbsent(), PUTS.get(1)), 6));
    }

    @Test
    void failedTransactionNeedsItsCauseAndHasNoEffect() {
        List<Mutation> mutations =
                List.of(PUTS.get(0), Mutation.put(SECOND, "y").withIfAbsent());
        Operation failure = new Operation.Write("c", 2, 3, mutations, Outcome.CONDITION_FAILED, 0, null, 1, true);
        Operation cause = createSuccess(0, 1, List.of(PUTS.get(1)), 4);

        requireValid(cause, failure, createPage(4, FIRST, false));
        requireViolation("users/2", failure);
        requireViolation("users/1", cause, failure, createPage(4, FIRST, true));
    }

    private static Operation createSuccess(
            long invokedAt, long completedAt, List<Mutation> mutations, long version, Result... results) {
        return new Operation.Write(
                "c", invokedAt, completedAt, mutations, Outcome.APPLIED, version, List.of(results), null, true);
    }

    private static Operation createPage(long invokedAt, String coordinate, boolean isFound) {
        List<ObservedDocument> documents = isFound ? List.of(new ObservedDocument(coordinate, 5, "x")) : List.of();
        return new Operation.Read(
                "c", invokedAt, invokedAt + 1, List.of(SubringQuery.ofDocument(coordinate)), List.of(documents));
    }

    private static void requireValid(Operation... history) {
        CheckResult result = HistoryChecker.checkHistory(List.of(history));
        assertThat(result.verdict()).as(result.explanation()).isEqualTo(Verdict.LINEARIZABLE);
    }

    private static void requireViolation(String expectedScope, Operation... history) {
        CheckResult result = HistoryChecker.checkHistory(List.of(history));
        assertThat(result.verdict()).isEqualTo(Verdict.VIOLATION);
        assertThat(result.explanation()).startsWith(expectedScope);
    }
}
