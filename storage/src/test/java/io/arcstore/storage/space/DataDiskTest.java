package io.arcstore.storage.space;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.model.testing.ExpectedFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class DataDiskTest {
    private final IOException noSpace = new IOException("No space left on device");
    private final AtomicInteger attemptCount = new AtomicInteger();

    @TempDir
    Path directory;

    @Test
    void writeGetsTheBallastExceptThePartForAStartAndThenWaits() throws IOException {
        new BallastFile(directory.resolve(BallastFile.NAME)).resizeTo(8 << 20);
        try (DataDisk disk = DataDisk.open(directory)) {
            disk.runWithSpace(() -> failFirstAttempts(19, noSpace));
        }

        assertThat(attemptCount).hasValue(20);
        assertThat(Files.size(directory.resolve(BallastFile.NAME))).isEqualTo(6 << 20);
    }

    /** Another program takes whatever stays free during a delay. */
    @Test
    @Timeout(60)
    void throttledWriteIsRepeatedBetweenEachReleaseAndTheNextDelay() throws Exception {
        BallastFile ballast = new BallastFile(directory.resolve(BallastFile.NAME));
        ballast.resizeTo(64 << 20);
        AtomicLong ballastBytesAtAttempt = new AtomicLong();
        AtomicBoolean isFull = new AtomicBoolean(true);
        try (DataDisk disk = DataDisk.open(directory)) {
            Thread writer = Thread.ofPlatform()
                    .start(() -> disk.runWithSpace(() -> {
                        ballastBytesAtAttempt.set(ballast.getByteCount());
                        if (isFull.get()) {
                            throw new UncheckedIOException(noSpace);
                        }
                    }));
            long attemptBytes;
            long currentBytes;
            do {
                attemptBytes = ballastBytesAtAttempt.get();
                currentBytes = ballast.getByteCount();
            } while (writer.getState() != Thread.State.TIMED_WAITING
                    || attemptBytes != ballastBytesAtAttempt.get()
                    || currentBytes != ballast.getByteCount());
            isFull.set(false);
            writer.join();

            assertThat(currentBytes).isEqualTo(attemptBytes);
        }
    }

    /** A larger ballast can exhaust a quota that the free space does not show. */
    @Test
    void ballastDoesNotGrowWithTheTablesWhileFreeSpaceIsAmple() {
        StoreFootprint footprint = new StoreFootprint(427 << 20, 1, 0, 2L << 30, 0, 0, 0, false);
        DiskBudget budget = new DiskBudget(40L << 30, 39L << 30, DiskBudget.MIN_BALLAST_BYTES, footprint);

        assertThat(budget.getTargetBallastBytes(0)).isEqualTo(DiskBudget.MIN_BALLAST_BYTES);
    }

    /** The probe fails as under a quota, although the free space is ample. */
    @Test
    @ExpectedFailure("the ballast (before|after) a compaction fails at a quota")
    void compactionGetsItsTemporarySpaceUnderAQuota() throws IOException {
        BallastFile ballast = new BallastFile(directory.resolve(BallastFile.NAME));
        try (DataDisk disk = DataDisk.open(directory)) {
            disk.setCompactionState(0, true);
            disk.setStorePoller(() -> new StoreFootprint(20 << 20, 1, 0, 20 << 20, 0, 0, 0, false));
            assertThat(ballast.getByteCount())
                    .as("the ballast before a compaction fails at a quota")
                    .isGreaterThanOrEqualTo(DiskBudget.MIN_BALLAST_BYTES + (20 << 20));
            Files.createSymbolicLink(directory.resolve("ballast.tmp"), Path.of("/dev/full"));

            disk.releaseForCompaction();
            disk.applyBudget();

            assertThat(ballast.getByteCount())
                    .as("the ballast after a compaction fails at a quota")
                    .isEqualTo(DiskBudget.MIN_BALLAST_BYTES);
            assertThat(disk.getSpace().isFull()).isTrue();
        }
    }

    @Test
    void otherFailuresAreNotRetriedNorIsAnyAfterClose() throws IOException {
        IOException other = new IOException("Input/output error");
        DataDisk disk = DataDisk.open(directory);
        assertThatThrownBy(() -> disk.runWithSpace(() -> failFirstAttempts(5, other)))
                .isSameAs(other);

        disk.close();

        assertThatThrownBy(() -> disk.runWithSpace(() -> failFirstAttempts(5, noSpace)))
                .isSameAs(noSpace);
        assertThat(attemptCount).hasValue(2);
    }

    /** No block can be allocated in /dev/full, which makes the first probe fail as it does under a quota. */
    @Test
    @Timeout(60)
    void diskIsFullWhileAQuotaRefusesAllocations() throws IOException, InterruptedException {
        try (DataDisk disk = DataDisk.open(directory)) {
            disk.setStorePoller(() -> StoreFootprint.EMPTY);
            Files.createSymbolicLink(directory.resolve("ballast.tmp"), Path.of("/dev/full"));

            disk.runWithSpace(() -> failFirstAttempts(1, new IOException("Disk quota exceeded")));
            disk.applyBudget();

            assertThat(disk.getSpace().isFull()).isTrue();
            while (disk.getSpace().isFull()) {
                Thread.sleep(disk.applyBudget());
            }
        }
    }

    @Test
    void spaceOfOtherProgramsIsNotAvailable() {
        assertThat(DataDisk.computeAvailableBytes(252L << 30, 20L << 30, 12L << 30))
                .isEqualTo(32L << 30);
        assertThat(DataDisk.computeAvailableBytes(252L << 30, 0, 1 << 20)).isEqualTo(4L << 30);
        assertThat(DataDisk.computeAvailableBytes(1L << 30, 0, 1 << 20)).isEqualTo(1L << 30);
    }

    private void failFirstAttempts(int failureCount, IOException failure) throws IOException {
        if (attemptCount.incrementAndGet() <= failureCount) {
            throw failure;
        }
    }
}
