package io.arcstore.storage.integrity;

import io.arcstore.storage.common.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;

/**
 * A descriptor of the manifest to which RocksDB appends. If somebody deletes that file, RocksDB keeps writing to it, and
 * only an open descriptor can still read those records. It is not thread-safe.
 */
final class OpenManifest implements AutoCloseable {
    private final Path path;
    private final Object fileKey;
    private final RandomAccessFile file;

    OpenManifest(Path path) throws IOException {
        this.path = path;
        fileKey = readFileKey(path);
        file = new RandomAccessFile(path.toFile(), "r");
    }

    Path getPath() {
        return path;
    }

    /** If the path no longer names the open file, gives it the present content of that. Returns whether the path was missing. */
    boolean restorePath() throws IOException {
        boolean isMissing = Files.notExists(path);
        if (isMissing || (!fileKey.equals(readFileKey(path)) && Files.size(path) != file.length())) {
            byte[] content = new byte[Math.toIntExact(file.length())];
            file.seek(0);
            file.readFully(content);
            DurableFiles.replaceFile(path, output -> output.write(content));
        }
        return isMissing;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private static Object readFileKey(Path path) throws IOException {
        return Objects.requireNonNull(
                Files.readAttributes(path, BasicFileAttributes.class).fileKey());
    }
}
