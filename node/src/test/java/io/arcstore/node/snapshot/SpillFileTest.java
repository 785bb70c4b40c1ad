package io.arcstore.node.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.storage.api.ErasureDeadline;
import io.arcstore.storage.api.TemporaryFile;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class SpillFileTest {
    private long nanos = -5;

    @Test
    void fileExpiresAfterHalfOfTheErasureDeadline() {
        try (SpillFile file = new SpillFile(new FullFile(), () -> nanos)) {
            nanos += ErasureDeadline.DURATION.toNanos() / 2 - 1;
            assertThat(file.isUsable()).isTrue();

            nanos++;
            assertThat(file.isUsable()).isFalse();
        }
    }

    private static final class FullFile implements TemporaryFile {
        @Override
        public OptionalLong appendRecord(byte[] record) {
            return OptionalLong.empty();
        }

        @Override
        public byte[] readRecord(long address) {
            throw new IllegalArgumentException("no record has address " + address);
        }

        @Override
        public void close() {}
    }
}
