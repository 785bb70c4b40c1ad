package io.arcstore.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.node.core.ByteSemaphore;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ByteSemaphoreTest {
    private final ByteSemaphore semaphore = new ByteSemaphore(100);
    private final List<String> grants = new ArrayList<>();

    @Test
    void oversizedRequestRunsAloneAndIsNotOvertaken() {
        semaphore.acquire(10, () -> grants.add("first"));
        semaphore.acquire(500, () -> grants.add("oversized"));
        semaphore.acquire(10, () -> grants.add("last"));
        assertThat(semaphore.tryAcquire(1)).isFalse();
        assertThat(grants).containsExactly("first");

        semaphore.release(10);
        assertThat(grants).containsExactly("first", "oversized");

        semaphore.release(500);
        assertThat(grants).containsExactly("first", "oversized", "last");
    }

    @Test
    void tasksThatReleaseAtOnceDoNotNest() {
        assertThat(semaphore.tryAcquire(100)).isTrue();
        for (int count = 0; count < 100_000; count++) {
            semaphore.acquire(100, () -> semaphore.release(100));
        }

        semaphore.release(100);

        assertThat(semaphore.tryAcquire(100)).isTrue();
    }
}
