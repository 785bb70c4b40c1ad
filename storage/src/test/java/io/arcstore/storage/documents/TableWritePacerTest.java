package io.arcstore.storage.documents;

import static io.arcstore.storage.documents.TableWritePacer.MIN_BYTES_PER_SECOND;
import static io.arcstore.storage.documents.TableWritePacer.UNLIMITED_BYTES_PER_SECOND;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TableWritePacerTest {
    private final TableWritePacer pacer = new TableWritePacer(0);

    @Test
    void writesAreLimitedOnlyWhilePagesReadTheStore() {
        assertThat(pacer.chooseBytesPerSecond(19, 0, false, SECONDS.toNanos(1))).isEqualTo(UNLIMITED_BYTES_PER_SECOND);
        assertThat(pacer.chooseBytesPerSecond(39, 0, false, SECONDS.toNanos(2))).isEqualTo(MIN_BYTES_PER_SECOND);
        assertThat(pacer.chooseBytesPerSecond(39, 0, false, MILLISECONDS.toNanos(2005)))
                .isEqualTo(MIN_BYTES_PER_SECOND);
        assertThat(pacer.chooseBytesPerSecond(39, 0, false, SECONDS.toNanos(3))).isEqualTo(UNLIMITED_BYTES_PER_SECOND);
    }

    @Test
    void limitClearsALargeBacklogWithinAMinute() {
        assertThat(pacer.chooseBytesPerSecond(100, 6000L << 20, false, SECONDS.toNanos(1)))
                .isEqualTo(100 << 20);
    }

    @Test
    void urgentWorkIsNotLimited() {
        assertThat(pacer.chooseBytesPerSecond(100, 0, true, SECONDS.toNanos(1))).isEqualTo(UNLIMITED_BYTES_PER_SECOND);
    }
}
