package io.arcstore.storage;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Inspects and damages the files of a test. */
public final class TestFiles {
    private TestFiles() {}

    public static List<Path> listFiles(Path directory, String suffix) {
        return Stream.of(directory.toFile().list())
                .filter(name -> name.endsWith(suffix))
                .sorted()
                .map(directory::resolve)
                .toList();
    }

    public static long sumFileBytes(Path directory, String suffix) {
        return listFiles(directory, suffix).stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    public static void flipBit(Path file, long offset, int bitIndex) throws IOException {
        try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
            content.seek(offset);
            int value = content.read();
            content.seek(offset);
            content.write(value ^ (1 << bitIndex));
        }
    }

    public static void writeZeros(Path file, long offset, int length) throws IOException {
        try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
            content.seek(offset);
            content.write(new byte[length]);
        }
    }
}
