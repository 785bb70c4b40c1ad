package io.arcstore.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CallRetrierTest {
    private final AtomicLong nanos = new AtomicLong();
    private final CallRetrier retrier = new CallRetrier(nanos::get);
    private final CompletableFuture<String> firstAttempt = new CompletableFuture<>();
    private final AtomicLong attemptCount = new AtomicLong();

    @Test
    void callIsRepeatedBeyondTheTimeoutWhileOtherCallsSucceed() {
        CompletableFuture<String> call = startCallAndExceedTimeout();
        retrier.retryCall(() -> CompletableFuture.completedFuture("other")).join();

        firstAttempt.completeExceptionally(new BenchException("overloaded"));

        assertThat(call.join()).isEqualTo("repeated");
    }

    @Test
    void callFailsAfterATimeoutWithoutAnySuccess() {
        CompletableFuture<String> call = startCallAndExceedTimeout();

        firstAttempt.completeExceptionally(new BenchException("overloaded"));

        assertThatThrownBy(call::join).hasRootCauseMessage("overloaded");
    }

    private CompletableFuture<String> startCallAndExceedTimeout() {
        CompletableFuture<String> call = retrier.retryCall(() ->
                attemptCount.incrementAndGet() == 1 ? firstAttempt : CompletableFuture.completedFuture("repeated"));
        nanos.addAndGet(2 * CallRetrier.TIMEOUT.toNanos());
        return call;
    }
}
