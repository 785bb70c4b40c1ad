package io.arcstore.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;

/** File operations that are durable when they return, and small text files that end with a checksum line. */
public final class DurableFiles {
    static final String TEMPORARY_SUFFIX = ".tmp";
    private static final int CHECKSUM_LINE_LENGTH = formatChecksumLine("").length();

    private DurableFiles() {}

    /** Syncs a file, or the entries of a directory. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    public static void createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Path parent = getParent(directory);
            createDirectories(parent);
            Files.createDirectories(directory);
            syncPath(parent);
        }
    }

    /** Replaces {@code file} atomically with {@code lines} and their checksum. */
    static void writeLines(Path file, List<String> lines) throws IOException {
        String text = String.join("\n", lines) + "\n";
        Path temporaryFile = file.resolveSibling(file.getFileName() + TEMPORARY_SUFFIX);
        Files.writeString(temporaryFile, text + formatChecksumLine(text));
        syncPath(temporaryFile);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        syncPath(getParent(file));
    }

    /** Returns the lines passed to {@link #writeLines}, or throws {@link CorruptDataException}. */
    static List<String> readLines(Path file) throws IOException {
        String content = new String(Files.readAllBytes(file), UTF_8);
        String text = content.substring(0, Math.max(0, content.length() - CHECKSUM_LINE_LENGTH));
        if (text.isEmpty() || !content.equals(text + formatChecksumLine(text))) {
            throw new CorruptDataException("file " + file + " does not match its checksum");
        }
        return text.lines().toList();
    }

    private static Path getParent(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().getParent());
    }

    private static String formatChecksumLine(String text) {
        CRC32C checksum = new CRC32C();
        checksum.update(text.getBytes(UTF_8));
        return "crc32c " + HexFormat.of().toHexDigits((int) checksum.getValue()) + "\n";
    }
}
