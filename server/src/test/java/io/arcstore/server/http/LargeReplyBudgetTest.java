package io.arcstore.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.ErrorCode;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LargeReplyBudgetTest {
    private static final int LIMIT_BYTES = 1 << 20;

    @Test
    void largeReplyWaitsForTheReleaseOfAnotherWhileSmallOnesDoNot() {
        LargeReplyBudget budget = new LargeReplyBudget(LIMIT_BYTES, Duration.ofMinutes(1));
        LargeReplyBudget.Reservation first = budget.createReservation();
        assertThat(runRead(first, 2 * LIMIT_BYTES)).isCompleted();

        CompletableFuture<Reply> second = runRead(budget.createReservation(), LIMIT_BYTES / 2);

        assertThat(runRead(budget.createReservation(), 1000)).isCompleted();
        assertThat(second).isNotDone();
        first.release();
        assertThat(second.join().estimatedBytes()).isEqualTo(LIMIT_BYTES / 2);
    }

    @Test
    void waitEndsWithOverloaded() {
        LargeReplyBudget budget = new LargeReplyBudget(LIMIT_BYTES, Duration.ofMillis(10));
        runRead(budget.createReservation(), LIMIT_BYTES).join();

        assertThatThrownBy(runRead(budget.createReservation(), LIMIT_BYTES)::join)
                .cause()
                .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
    }

    @Test
    void resultOfAWriteWaitsWithoutASecondRunUntilTooManyBytesWait() {
        LargeReplyBudget budget = new LargeReplyBudget(LIMIT_BYTES, Duration.ofMinutes(1));
        LargeReplyBudget.Reservation first = budget.createReservation();
        runRead(first, LIMIT_BYTES).join();
        AtomicInteger runCount = new AtomicInteger();

        CompletableFuture<Reply> second = budget.createReservation()
                .runRequest(() -> createReply(4 * LIMIT_BYTES * runCount.incrementAndGet()), () -> false);
        CompletableFuture<Reply> third =
                budget.createReservation().runRequest(() -> createReply(LIMIT_BYTES), () -> false);

        assertThat(third.join().status()).isEqualTo(HttpResponseStatus.GATEWAY_TIMEOUT);
        assertThat(second).isNotDone();
        first.release();
        assertThat(second.join().estimatedBytes()).isEqualTo(4 * LIMIT_BYTES);
        assertThat(runCount).hasValue(1);
    }

    private static CompletableFuture<Reply> runRead(LargeReplyBudget.Reservation reservation, int replyBytes) {
        return reservation.runRequest(() -> createReply(replyBytes), () -> true);
    }

    private static CompletableFuture<Reply> createReply(int replyBytes) {
        return CompletableFuture.completedFuture(Reply.ofBytes(Reply.JSON_TYPE, new byte[replyBytes]));
    }
}
