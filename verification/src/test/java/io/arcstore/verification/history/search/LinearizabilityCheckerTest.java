package io.arcstore.verification.history.search;

import static io.arcstore.verification.history.search.TimedOperation.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.verification.history.search.CheckResult.Verdict;
import io.arcstore.verification.history.search.RegisterModel.Call;
import io.arcstore.verification.history.search.RegisterModel.Kind;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LinearizabilityCheckerTest {
    private final List<TimedOperation<Call>> history = new ArrayList<>();

    private void addCall(Kind kind, String value, long invokedAt, long completedAt) {
        history.add(new TimedOperation<>(new Call("key", kind, "", value), invokedAt, completedAt));
    }

    private CheckResult checkHistory() {
        return RegisterModel.checkCalls(history, 10_000);
    }

    @Test
    void concurrentWritesTakeEffectInEitherOrderButOnlyInOne() {
        addCall(Kind.WRITE, "a", 1, 4);
        addCall(Kind.WRITE, "b", 2, 5);
        addCall(Kind.READ, "a", 6, 7);
        assertThat(checkHistory().verdict()).isEqualTo(Verdict.LINEARIZABLE);
        addCall(Kind.READ, "b", 8, 9);
        assertThat(checkHistory().verdict()).isEqualTo(Verdict.VIOLATION);
        assertThat(checkHistory().explanation()).contains("key: ", "3 of 4", "value=b", "the state is a");
    }

    @Test
    void operationsThatShareATimeAreConcurrent() {
        addCall(Kind.WRITE, "a", 1, 2);
        addCall(Kind.READ, "", 2, 3);
        assertThat(checkHistory().verdict()).isEqualTo(Verdict.LINEARIZABLE);
        addCall(Kind.READ, "", 3, 4);
        assertThat(checkHistory().verdict()).isEqualTo(Verdict.VIOLATION);
    }

    @Test
    void optionalOperationTakesEffectLateOrNeverButNotTwice() {
        addCall(Kind.APPEND, "a", 1, NEVER);
        addCall(Kind.READ, "", 2, 3);
        assertThat(checkHistory().verdict()).isEqualTo(Verdict.LINEARIZABLE);
        addCall(Kind.READ, "a", 4, 5);
        assertThat(checkHistory().verdict()).isEqualTo(Verdict.LINEARIZABLE);
        addCall(Kind.READ, "aa", 6, 7);
        assertThat(checkHistory().verdict()).isEqualTo(Verdict.VIOLATION);
    }

    @Test
    void optionalOperationCannotTakeEffectBeforeItsInvocation() {
        addCall(Kind.READ, "a", 1, 2);
        addCall(Kind.WRITE, "a", 3, NEVER);
        assertThat(checkHistory().verdict()).isEqualTo(Verdict.VIOLATION);
    }

    @Test
    void optionalOperationIsFoundBehindMoreReorderingsThanTheBudget() {
        for (int index = 0; index < 20; index++) {
            addCall(Kind.WRITE, index + ",", 1, 2);
        }
        addCall(Kind.WRITE, "optional", 3, NEVER);
        addCall(Kind.READ, "optional", 4, 5);
        assertThat(checkHistory().verdict()).isEqualTo(Verdict.LINEARIZABLE);
    }

    @Test
    void exhaustedBudgetGivesUnknownAndAViolationElsewhereOverridesIt() {
        for (int index = 0; index < 20; index++) {
            addCall(Kind.APPEND, index + ",", 1, 2);
        }
        addCall(Kind.READ, "x", 3, 4);
        assertThat(checkHistory().verdict()).isEqualTo(Verdict.UNKNOWN);
        assertThat(checkHistory().stepCount()).isBetween(10_000L, 10_100L);
        history.add(new TimedOperation<>(new Call("other", Kind.READ, "", "x"), 5, 6));
        assertThat(checkHistory().verdict()).isEqualTo(Verdict.VIOLATION);
    }
}
