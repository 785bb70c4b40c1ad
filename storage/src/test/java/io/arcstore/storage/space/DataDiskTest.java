package io.arcstore.storage.space;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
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
