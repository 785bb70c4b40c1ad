package io.arcstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import org.junit.jupiter.api.Test;

class QueueWaitPolicyTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long TIMEOUT_NANOS = 1000 * MILLISECOND;

    private final QueueWaitPolicy policy = new QueueWaitPolicy(TIMEOUT_NANOS);

    @Test
    void longWaitIsDeductedFromTheTimeout() {
        assertThat(policy.admitCall(MILLISECOND, TIMEOUT_NANOS, 0)).isEqualTo(TIMEOUT_NANOS);
        assertThat(policy.admitCall(700 * MILLISECOND, TIMEOUT_NANOS, 0)).isEqualTo(300 * MILLISECOND);
    }

    @Test
    void threadAtTwiceItsCapacityStartsCallsWithMostOfTheirTimeout() {
        long serviceNanos = 2 * MILLISECOND;
        long nowNanos = 0;
        int timelyCount = 0;
        for (long arrivalNanos = 0; arrivalNanos < 20 * TIMEOUT_NANOS; arrivalNanos += serviceNanos / 2) {
            nowNanos = Math.max(nowNanos, arrivalNanos);
            try {
                long remainingNanos = policy.admitCall(nowNanos - arrivalNanos, TIMEOUT_NANOS, nowNanos);
                timelyCount += remainingNanos > TIMEOUT_NANOS / 2 ? 1 : 0;
                nowNanos += serviceNanos;
            } catch (ArcstoreException refusal) {
                assertThat(refusal.getCode()).isEqualTo(ErrorCode.OVERLOADED);
            }
        }

        assertThat(timelyCount).isGreaterThan((int) (0.95 * nowNanos / serviceNanos));
    }

    @Test
    void burstMayWaitAgainAfterATimeoutWithoutRefusals() {
        assertThatThrownBy(() -> policy.admitCall(800 * MILLISECOND, TIMEOUT_NANOS, 0))
                .hasMessageContaining("waited 800 ms");
        assertThatThrownBy(() -> policy.admitCall(500 * MILLISECOND, TIMEOUT_NANOS, 0))
                .hasMessageContaining("waited 500 ms");

        assertThat(policy.admitCall(500 * MILLISECOND, TIMEOUT_NANOS, TIMEOUT_NANOS))
                .isEqualTo(500 * MILLISECOND);
    }

    @Test
    void shortRemainingTimeoutExpiresWithoutRefusingOtherCalls() {
        assertThatThrownBy(() -> policy.admitCall(2 * MILLISECOND, MILLISECOND, 0))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
        assertThat(policy.admitCall(500 * MILLISECOND, TIMEOUT_NANOS, 0)).isEqualTo(500 * MILLISECOND);
    }
}
