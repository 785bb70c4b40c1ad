package io.arcstore.storage.integrity;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileCopyTest {
    private static final int PAGE_BYTES = 4096;

    @Test
    void copyOfAFileThatGrewMeanwhileMatchesAndRestoresIt(@TempDir Path directory) throws IOException {
        byte[] content = new byte[100 + PAGE_BYTES + 50];
        new Random(1).nextBytes(content);
        FileCopy copy = new FileCopy(Files.write(directory.resolve("original"), content), directory.resolve("copy"));
        appendRecord(copy.copy(), content, 0, 100);
        appendRecord(copy.copy(), content, 100, PAGE_BYTES);
        appendRecord(copy.copy(), content, 100 + PAGE_BYTES, 50);
        assertThat(copy.isCopyIntact()).isTrue();
        assertThat(copy.differsFromOriginal()).isFalse();

        byte[] damaged = content.clone();
        damaged[PAGE_BYTES + 1] ^= 1;
        Files.write(copy.original(), damaged);
        assertThat(copy.differsFromOriginal()).isTrue();
        copy.restoreOriginal();
        assertThat(copy.original()).hasBinaryContent(content);
    }

    private static void appendRecord(Path file, byte[] content, int offset, int length) throws IOException {
        ByteBuffer record = ByteBuffer.allocate(16 + PAGE_BYTES);
        record.putInt(0).putInt(length).putLong(offset).put(content, offset, length);
        CRC32C checksum = new CRC32C();
        checksum.update(record.array(), Integer.BYTES, record.capacity() - Integer.BYTES);
        record.putInt(0, (int) checksum.getValue());
        Files.write(file, record.array(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
}
