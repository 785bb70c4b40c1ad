package io.arcstore.verification.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The files of a data directory that hold documents. Their node may be running, and delete any of them at any time. */
enum StoreFiles {
    TABLES("stores/documents", ".sst"),
    LOG_SEGMENTS("stores/log", ".segment");

    private static final int SUBSTRING_LENGTH = 16;
    private static final int SUBSTRING_COUNT = 3;

    private final String subdirectory;
    private final String extension;

    /** One byte of a file. */
    record Location(Path file, long offset) {
        /** Empties the parity sidecar of a table. Its node would replace a missing one at once. */
        void emptySidecar() {
            Path sidecar = file.resolveSibling("copies/" + file.getFileName() + ".copy.parity");
            try {
                Files.write(sidecar, new byte[0], StandardOpenOption.TRUNCATE_EXISTING);
            } catch (NoSuchFileException _) {
                // The table was deleted, or has no sidecar yet.
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }

        /** Changes the byte in place, and returns false if it no longer exists. */
        boolean flipBit(int bitIndex) {
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                ByteBuffer buffer = ByteBuffer.allocate(1);
                return channel.read(buffer, offset) == 1
                        && channel.write(
                                        buffer.put(0, (byte) (buffer.get(0) ^ (1 << bitIndex)))
                                                .flip(),
                                        offset)
                                == 1;
            } catch (NoSuchFileException _) {
                return false;
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
    }

    StoreFiles(String subdirectory, String extension) {
        this.subdirectory = subdirectory;
        this.extension = extension;
    }

    List<Path> listFiles(Path dataDirectory) {
        try (Stream<Path> paths = Files.list(dataDirectory.resolve(subdirectory))) {
            return paths.filter(path -> path.toString().endsWith(extension))
                    .sorted()
                    .toList();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns a byte inside the random ASCII {@code text}, in each file that holds it. */
    List<Location> findText(Path dataDirectory, String text) {
        return listFiles(dataDirectory).stream()
                .map(file -> new Location(file, findSubstring(readContent(file), text)))
                .filter(location -> location.offset() >= 0)
                .toList();
    }

    /** Tries several substrings, because compression can replace a few characters of any one. Returns -1 if none occurs. */
    private static int findSubstring(String content, String text) {
        return IntStream.rangeClosed(1, SUBSTRING_COUNT)
                .map(index -> index * text.length() / (SUBSTRING_COUNT + 1))
                .map(start -> content.indexOf(text.substring(start, start + SUBSTRING_LENGTH)))
                .filter(offset -> offset >= 0)
                .findFirst()
                .orElse(-1);
    }

    private static String readContent(Path file) {
        try {
            return Files.readString(file, StandardCharsets.ISO_8859_1);
        } catch (NoSuchFileException _) {
            return "";
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
