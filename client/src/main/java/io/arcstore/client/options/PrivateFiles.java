package io.arcstore.client.options;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;

/** Writes files that hold secrets or documents. */
public final class PrivateFiles {
    /** Produces the content of a file. */
    public interface ContentWriter {
        void writeContent(OutputStream stream) throws IOException;
    }

    private PrivateFiles() {}

    /** Like {@link #replaceFile}, and creates the missing directories, which only the owner can enter. */
    public static void writeFile(Path file, byte[] content) throws IOException {
        Files.createDirectories(
                getDirectory(file), PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        replaceFile(file, stream -> stream.write(content));
    }

    /** Replaces {@code file} atomically and durably, unless {@code content} throws. Only the owner can ever read it. */
    public static void replaceFile(Path file, ContentWriter content) throws IOException {
        Path directory = getDirectory(file).toRealPath();
        Path temporaryFile = Files.createTempFile(directory, ".arcstore-", ".tmp");
        temporaryFile.toFile().deleteOnExit();
        try {
            try (OutputStream stream = Files.newOutputStream(temporaryFile)) {
                content.writeContent(stream);
            }
            syncPath(temporaryFile);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            syncPath(directory);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    private static Path getDirectory(Path file) {
        return Objects.requireNonNull(file.toAbsolutePath().getParent());
    }

    private static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
