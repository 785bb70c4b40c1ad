package io.arcstore.node.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LeadershipReturnTest {
    private static final long SECOND = 1_000_000_000;

    private final LeadershipReturn leadershipReturn = new LeadershipReturn();
    private long nowNanos;

    @Test
    void eachSecondAdmitsAboutATenthOfTheArcs() {
        assertThat(countAdmittedArcs()).isEqualTo(1000);
        leadershipReturn.postponeUntil(SECOND);

        for (int step = 0; step <= 10; step++) {
            leadershipReturn.advance(step * SECOND);
            assertThat(countAdmittedArcs()).isBetween(100L * step - 50, 100L * step + 50);
        }
        assertThat(countAdmittedArcs()).isEqualTo(1000);
        assertThat(leadershipReturn.advance(11 * SECOND)).isFalse();
    }

    @Test
    void delayDoublesWithEachRelapseAndResetsAfterAHealthyPeriod() {
        assertThat(LongStream.generate(this::measureDelaySeconds).limit(6))
                .containsExactly(5L, 10L, 20L, 40L, 80L, 80L);

        nowNanos += 41 * SECOND;

        assertThat(measureDelaySeconds()).isEqualTo(5);
    }

    /** Reports a slow period of several rounds, and returns the time from its end to the first step. */
    private long measureDelaySeconds() {
        for (int round = 0; round < 3; round++) {
            nowNanos += SECOND;
            leadershipReturn.recordSlowness(nowNanos);
        }
        long endNanos = nowNanos;
        while (!leadershipReturn.advance(nowNanos)) {
            nowNanos += SECOND;
        }
        return (nowNanos - endNanos) / SECOND;
    }

    private long countAdmittedArcs() {
        return LongStream.range(0, 1000).filter(leadershipReturn::admitsArc).count();
    }
}
