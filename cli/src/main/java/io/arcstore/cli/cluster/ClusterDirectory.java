package io.arcstore.cli.cluster;

import io.arcstore.client.options.ClusterFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** The files of a local cluster. Every path derives from the directory, so a stopped cluster can be moved or copied. */
final class ClusterDirectory {
    static final String HOST = "127.0.0.1";

    private final Path path;

    /** Computes the next content of {@code cluster.json}. */
    interface Update {
        ClusterFile apply(ClusterFile file) throws IOException;
    }

    ClusterDirectory(Path path) throws IOException {
        this.path = path.toFile().getCanonicalFile().toPath();
    }

    Path getPath() {
        return path;
    }

    Path getDataDirectory(String nodeId) {
        return path.resolve("nodes").resolve(nodeId);
    }

    Path getCertificatesDirectory() {
        return path.resolve(ClusterFile.CERTIFICATES_DIRECTORY);
    }

    Path getLogFile(String processName) {
        return path.resolve("logs").resolve(processName + ".log");
    }

    /** Returns the file that exists until every node has been initialized. */
    Path getCreationMarker() {
        return path.resolve("creating");
    }

    /** Returns the file with the value of {@code --memory}, which exists if one was given. */
    Path getMemoryFile() {
        return path.resolve("memory");
    }

    ClusterFile loadFile() throws IOException {
        return ClusterFile.load(path);
    }

    void createFile(ClusterFile file) throws IOException {
        var ownerOnly = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));
        Files.createDirectories(path);
        Files.createDirectories(path.resolve("nodes"), ownerOnly);
        try (FileChannel _ = acquireLock()) {
            if (ClusterFile.exists(path)) {
                throw new IOException("another command has just created a cluster in " + path);
            }
            Files.writeString(getCreationMarker(), "");
            file.save(path);
        }
    }

    /** Applies {@code update} while no other command can, and returns the result. */
    ClusterFile updateFile(Update update) throws IOException {
        try (FileChannel _ = acquireLock()) {
            ClusterFile file = update.apply(loadFile());
            file.save(path);
            return file;
        }
    }

    ClusterFile.Node describeNode(int number, int basePort, String zone) {
        String nodeId = "n" + number;
        return new ClusterFile.Node(
                nodeId,
                0,
                HOST + ":" + (basePort + number),
                getDataDirectory(nodeId).toString(),
                zone);
    }

    private FileChannel acquireLock() throws IOException {
        return FileChannel.open(path.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)
                .lock()
                .channel();
    }
}
