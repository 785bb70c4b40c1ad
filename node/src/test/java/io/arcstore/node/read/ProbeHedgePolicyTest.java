package io.arcstore.node.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProbeHedgePolicyTest {
    private final ProbeHedgePolicy policy = new ProbeHedgePolicy();

    @Test
    void slowNetworkHedgesUnderHalfAPercentOfRounds() {
        var random = new SplittableRandom(1);
        long hedgeCount = IntStream.range(0, 100_000)
                .filter(_ -> runRound(3 + (int) (3 * random.nextExponential())))
                .count();
        assertThat(hedgeCount).isBetween(1L, 500L);
    }

    @Test
    void silentConfirmingVoterIsHedgedEarlyWithinTheBudgetAndLaterBeyondIt() {
        assertThat(policy.admitHedge(6)).isTrue();
        assertThat(IntStream.range(0, 1_000)).allMatch(_ -> policy.admitHedge(12));
        assertThat(policy.admitHedge(6)).isFalse();
    }

    /** Returns whether a round that is answered at {@code replyAge} is hedged before. */
    private boolean runRound(int replyAge) {
        boolean isHedged = IntStream.rangeClosed(1, replyAge).anyMatch(policy::admitHedge);
        policy.recordReply(replyAge);
        return isHedged;
    }
}
