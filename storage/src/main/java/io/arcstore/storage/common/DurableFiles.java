package io.arcstore.storage.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;

/** File operations that are durable when they return, and small text files that end with a checksum line. */
public final class DurableFiles {
    public static final String TEMPORARY_SUFFIX = ".tmp";
    private static final int CHECKSUM_LINE_LENGTH = formatChecksumLine("").length();
    private static final int BUFFER_BYTES = 64 << 10;

    public interface ContentWriter {
        void writeContent(OutputStream output) throws IOException;
    }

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

    /** Returns the entries of {@code directory} whose names match {@code glob}. A missing directory has none. */
    public static List<Path> listFiles(Path directory, String glob) throws IOException {
        List<Path> files = new ArrayList<>();
        if (!Files.notExists(directory)) {
            try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, glob)) {
                entries.forEach(files::add);
            }
        }
        return files;
    }

    /** Deletes a directory without subdirectories, if it exists. */
    public static void deleteDirectory(Path directory) throws IOException {
        for (Path file : listFiles(directory, "*")) {
            Files.delete(file);
        }
        Files.deleteIfExists(directory);
    }

    /** Replaces {@code file} atomically with {@code lines} and their checksum. */
    public static void writeLines(Path file, List<String> lines) throws IOException {
        String text = String.join("\n", lines) + "\n";
        replaceFile(file, output -> output.write((text + formatChecksumLine(text)).getBytes(UTF_8)));
    }

    /** Replaces {@code file} atomically. */
    public static void replaceFile(Path file, ContentWriter contentWriter) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + TEMPORARY_SUFFIX);
        try {
            try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(temporaryFile), BUFFER_BYTES)) {
                contentWriter.writeContent(output);
            }
            syncPath(temporaryFile);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException exception) {
            Files.deleteIfExists(temporaryFile);
            throw exception;
        }
        syncPath(getParent(file));
    }

    /** Returns the lines passed to {@link #writeLines}, or throws {@link CorruptDataException}. */
    public static List<String> readLines(Path file) throws IOException {
        String content = readText(file);
        String text = content.substring(0, Math.max(0, content.length() - CHECKSUM_LINE_LENGTH));
        if (text.isEmpty() || !content.equals(text + formatChecksumLine(text))) {
            throw new CorruptDataException("file " + file + " does not match its checksum");
        }
        return text.lines().toList();
    }

    /** Returns the content of {@code file}, or throws {@link CorruptDataException} if it opens but the disk cannot read it. */
    public static String readText(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            try {
                return new String(input.readAllBytes(), UTF_8);
            } catch (IOException exception) {
                throw new CorruptDataException("file " + file + " is unreadable: " + exception.getMessage(), exception);
            }
        }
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
