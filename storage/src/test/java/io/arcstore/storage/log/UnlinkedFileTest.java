package io.arcstore.storage.log;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arcstore.storage.TestFiles;
import io.arcstore.storage.api.DamagedDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnlinkedFileTest {
    /** The offsets are those of the length, the checksum and the content. */
    @ParameterizedTest
    @ValueSource(ints = {0, 4, 8})
    void flippedBitIsReportedAsDamage(int offset, @TempDir Path directory) throws IOException {
        Path path = Files.createFile(directory.resolve("spill.tmp"));
        Path link = Files.createLink(directory.resolve("link"), path);
        try (UnlinkedFile file = new UnlinkedFile(path)) {
            long address = file.appendRecord(new byte[] {1, 2}).orElseThrow();

            TestFiles.flipBit(link, offset, 6);

            assertThatThrownBy(() -> file.readRecord(address)).isInstanceOf(DamagedDataException.class);
        }
    }
}
