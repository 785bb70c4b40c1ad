package io.arcstore.storage.space;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.storage.documents.ModelledStore;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A busy store on a full disk, polled every 5 ms for one second. */
class BallastReleaseLimiterTest {
    private static final long DISK_BYTES = 100L << 30;
    private static final long TEMPORARY_BYTES = 2L << 30;
    private static final long STEP_BYTES = DiskBudget.MAX_STEP_BYTES;

    @Test
    void anotherProgramGetsOneStepAndThenOnlyAProbe() {
        assertThat(measureReleasedBytes(false)).isBetween(STEP_BYTES + STEP_BYTES / 330, STEP_BYTES + STEP_BYTES / 320);
    }

    @Test
    void compactionGetsAllButTheMinimumBallast() {
        assertThat(measureReleasedBytes(true)).isEqualTo(TEMPORARY_BYTES + STEP_BYTES);
    }

    @Test
    void blockedWriteThatLosesEveryReleaseGetsOneStepAndTheOverdraftUntilSpaceStaysFree() {
        BallastReleaseLimiter limiter = new BallastReleaseLimiter(0);
        DiskBudget budget = new DiskBudget(DISK_BYTES, 0, TEMPORARY_BYTES, StoreFootprint.EMPTY);
        long releasedBytes = 0;
        for (int attempt = 0; attempt < 1000; attempt++) {
            releasedBytes += limiter.grantRelease(budget, 1 << 20, 0);
        }

        assertThat(releasedBytes).isEqualTo(STEP_BYTES + BallastReleaseLimiter.OVERDRAFT_BYTES);
        DiskBudget uncontended = new DiskBudget(DISK_BYTES, 1 << 20, TEMPORARY_BYTES, StoreFootprint.EMPTY);
        assertThat(limiter.grantRelease(uncontended, STEP_BYTES, TimeUnit.SECONDS.toNanos(1)))
                .isEqualTo(STEP_BYTES / 10 + BallastReleaseLimiter.OVERDRAFT_BYTES / 10);
    }

    @Test
    void flushCountsAsWrittenByTheStore(@TempDir Path directory) {
        try (ModelledStore store = new ModelledStore(directory)) {
            store.writeChanges(List.of(store.createPut(0, ModelledStore.encodeChild(0, 0), 500_000)));
            store.flushStore();

            assertThat(store.getStore().getDatabase().measureWrittenBytes()).isBetween(500_000L, 600_000L);
        }
    }

    private static long measureReleasedBytes(boolean isWrittenByStore) {
        BallastReleaseLimiter limiter = new BallastReleaseLimiter(0);
        long initialBytes = DiskBudget.MIN_BALLAST_BYTES + TEMPORARY_BYTES + STEP_BYTES;
        long ballastBytes = initialBytes;
        for (int millis = 0; millis <= 1000; millis += 5) {
            long writtenBytes = isWrittenByStore ? initialBytes - ballastBytes : 0;
            var footprint = new StoreFootprint(DISK_BYTES / 2, 1, 0, TEMPORARY_BYTES, 0, 0, writtenBytes, true);
            ballastBytes = limiter.chooseBallastBytes(
                    new DiskBudget(DISK_BYTES, 0, ballastBytes, footprint), TimeUnit.MILLISECONDS.toNanos(millis));
        }
        return initialBytes - ballastBytes;
    }
}
