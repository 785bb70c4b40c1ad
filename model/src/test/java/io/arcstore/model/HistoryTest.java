package io.arcstore.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.model.History.Recovery;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryTest {
    private static final Recovery SHARED = new Recovery(3, 100, 1, 1000, false);
    private static final Recovery FORK = new Recovery(6, 200, 2, 5000, false);

    @Test
    void historyThatEndsBeforeARecoveryIsItsPrefix() {
        History fork = new History(9, List.of(SHARED, FORK));

        assertThat(List.of(new History(2, List.of()), new History(5, List.of(SHARED))))
                .noneMatch(prefix -> prefix.divergesFrom(fork) || fork.divergesFrom(prefix) || fork.overrides(prefix));
    }

    @Test
    void recoveriesWithoutAnOperatorOrderNoHistories() {
        History fork = new History(90, List.of(SHARED, FORK));

        assertUnordered(new History(6, List.of(SHARED)), fork);
        assertUnordered(new History(8, List.of(SHARED, new Recovery(8, 1, 2, 9000, false))), fork);
        assertUnordered(new History(6, List.of(SHARED, new Recovery(6, 1, 2, 4000, false))), fork);
    }

    @Test
    void onlyAnUnopposedDecisionOfAnOperatorWins() {
        History forced = new History(7, List.of(SHARED, FORK, new Recovery(7, 300, 2, 6000, true)));
        History unforced = new History(50, List.of(SHARED));

        assertThat(forced.overrides(unforced)).isTrue();
        assertThat(unforced.overrides(forced)).isFalse();
        assertUnordered(new History(51, List.of(SHARED, new Recovery(51, 1, 1, 7000, true))), forced);
    }

    private static void assertUnordered(History first, History second) {
        assertThat(first.divergesFrom(second)).isTrue();
        assertThat(first.overrides(second)).isFalse();
        assertThat(second.overrides(first)).isFalse();
    }
}
