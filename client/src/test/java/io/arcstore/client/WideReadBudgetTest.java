package io.arcstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.ErrorCode;
import io.arcstore.routing.Page;
import io.arcstore.routing.Subring;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WideReadBudgetTest {
    private final WideReadBudget budget = new WideReadBudget(460_000);

    @Test
    void wideReadIsChargedUntilItEndsAndNarrowReadsContinue() {
        CompletableFuture<Page> firstRead = new CompletableFuture<>();
        assertThat(startRead(100, firstRead).cancel(false)).isTrue();

        assertThatThrownBy(() -> startRead(100, new CompletableFuture<>()).getNow(null))
                .cause()
                .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
        for (int index = 0; index < 100; index++) {
            assertThat(startRead(1, new CompletableFuture<>())).isNotDone();
        }

        firstRead.completeExceptionally(new IllegalStateException());
        assertThat(startRead(100, new CompletableFuture<>())).isNotDone();
    }

    private CompletableFuture<Page> startRead(int subringCount, CompletableFuture<Page> outcome) {
        return budget.admitRead(
                "users/1/" + "x".repeat(1000), Collections.nCopies(subringCount, Subring.of("a")), () -> outcome);
    }
}
