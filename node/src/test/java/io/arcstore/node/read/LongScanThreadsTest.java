package io.arcstore.node.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LongScanThreadsTest {
    private final LongScanThreads threads = new LongScanThreads();

    @Test
    void scansWithoutPagesGetAllThreads() {
        assertThat(threads.startScan(8, /* hasPages= */ false)).isEqualTo(8);
        assertThat(threads.startScan(8, /* hasPages= */ false)).isEqualTo(8);
    }

    @Test
    void besidePagesOnlyASingleScanGetsSeveralThreads() {
        assertThat(threads.startScan(8, /* hasPages= */ true)).isEqualTo(4);
        assertThat(threads.startScan(8, /* hasPages= */ true)).isEqualTo(1);
        threads.endScan();
        assertThat(threads.startScan(8, /* hasPages= */ true)).isEqualTo(1);
        threads.endScan();
        threads.endScan();
        assertThat(threads.startScan(8, /* hasPages= */ true)).isEqualTo(4);
    }

    @Test
    void scanOnASingleCoreGetsOneThread() {
        assertThat(threads.startScan(1, /* hasPages= */ true)).isEqualTo(1);
    }
}
