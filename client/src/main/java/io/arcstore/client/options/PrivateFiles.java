package io.arcstore.client.options;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;

/** Writes files that hold secrets or documents. */
public final class PrivateFiles {
    private static final Set<PosixFilePermission> OWNER_PERMISSIONS = PosixFilePermissions.fromString("rwx------");

    /** Produces the content of a file. */
    public interface ContentWriter {
        void writeContent(OutputStream stream) throws IOException;
    }

    private PrivateFiles() {}

    /** Like {@link #replaceFile}, and creates the missing directories, which only the owner can enter. */
    public static void writeFile(Path file, byte[] content) throws IOException {
        Files.createDirectories(getDirectory(file), PosixFilePermissions.asFileAttribute(OWNER_PERMISSIONS));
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

    /**
     * Removes the permissions of group and others from {@code path} and everything below it. It skips symbolic links, and
     * entries that are absent or belong to another user, such as {@code lost+found}.
     */
    public static void restrictTree(Path path) throws IOException {
        if (Files.isSymbolicLink(path)) {
            return;
        }
        try {
            restrictFile(path);
        } catch (FileSystemException absentOrForeign) {
            // The root of a mounted volume can belong to another user, and still hold files of this one.
        }
        if (Files.isDirectory(path) && Files.isReadable(path)) {
            try (DirectoryStream<Path> children = Files.newDirectoryStream(path)) {
                for (Path child : children) {
                    restrictTree(child);
                }
            }
        }
    }

    /** Removes the permissions of group and others from {@code path}, or from its target if it is a symbolic link. */
    public static void restrictFile(Path path) throws IOException {
        Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
        if (permissions.retainAll(OWNER_PERMISSIONS)) {
            Files.setPosixFilePermissions(path, permissions);
        }
    }

    /** Throws if {@code file} is a device, a link or anything else that {@link #replaceFile} should not replace. */
    public static void requireReplaceable(Path file) throws IOException {
        if (Files.exists(file, LinkOption.NOFOLLOW_LINKS) && !Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
            throw new IOException(file + " exists and is not a regular file; redirect standard output instead");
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
