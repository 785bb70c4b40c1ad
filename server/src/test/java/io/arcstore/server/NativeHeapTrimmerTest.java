package io.arcstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NativeHeapTrimmerTest {
    private final NativeHeapTrimmer trimmer = new NativeHeapTrimmer(1024 << 20);

    @Test
    void processWithRoomIsNeverTrimmed() {
        assertThat(IntStream.range(0, 100).filter(_ -> trimmer.checkResidentBytes(980 << 20)))
                .isEmpty();
    }

    @Test
    void processNearItsMemoryIsTrimmedAtOnceAndThenAtIntervals() {
        int interval = NativeHeapTrimmer.MIN_CHECKS_PER_TRIM;
        assertThat(IntStream.range(0, 3 * interval).filter(_ -> trimmer.checkResidentBytes(1000 << 20)))
                .containsExactly(0, interval, 2 * interval);
    }
}
