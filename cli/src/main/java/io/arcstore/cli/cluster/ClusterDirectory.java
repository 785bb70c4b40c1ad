package io.arcstore.cli.cluster;

import io.arcstore.cli.security.CertificateAuthority;
import io.arcstore.client.options.ClusterFile;
import io.arcstore.client.options.PrivateFiles;
import io.arcstore.client.options.TokenOptions;
import io.arcstore.storage.space.BallastFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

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
        return ClusterFile.getDataDirectory(path, nodeId);
    }

    Path getCertificatesDirectory() {
        return path.resolve(ClusterFile.CERTIFICATES_DIRECTORY);
    }

    /** Returns the TLS directory that all nodes share. It exists if they use TLS. */
    Path getTlsDirectory() {
        return getCertificatesDirectory().resolve("nodes", HOST);
    }

    Path getGatewayAuditDirectory() {
        return path.resolve("logs").resolve("gateway-audit");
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
        Files.createDirectories(path.resolve("nodes"));
        try (FileChannel _ = acquireLock()) {
            if (ClusterFile.exists(path)) {
                throw new IOException("another command has just created a cluster in " + path);
            }
            Files.writeString(getCreationMarker(), "");
            file.save(path);
        }
    }

    /** Makes the data and the logs private. The directory itself is left alone, because it can hold other files. */
    void restrictPermissions() throws IOException {
        for (Path entry : List.of(path.resolve("nodes"), path.resolve("logs"), getMemoryFile(), getLockFile())) {
            PrivateFiles.restrictTree(entry);
        }
    }

    /** Throws if the nodes would take other root tokens than {@code token} from their TLS directory. */
    void requireAcceptedToken(String token) throws IOException {
        Path tokenFile = getTlsDirectory().resolve(CertificateAuthority.TOKEN_FILE);
        if (Files.exists(tokenFile) && !TokenOptions.readTokens(tokenFile).contains(token)) {
            throw new IOException("the token in " + path.resolve(ClusterFile.FILE_NAME) + " differs from the one in "
                    + tokenFile + "; write the intended root token to both");
        }
    }

    /** Applies {@code update} while no other command can, and returns the result. */
    ClusterFile updateFile(Update update) throws IOException {
        try (FileChannel _ = acquireLock()) {
            ClusterFile current = loadFile();
            for (ClusterFile.Node node : current.nodes()) {
                // The nodes share their disk with this file, which must be writable even if that disk is full.
                BallastFile.releaseForStart(getDataDirectory(node.id()));
            }
            ClusterFile file = update.apply(current);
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

    private Path getLockFile() {
        return path.resolve("cluster.lock");
    }

    private FileChannel acquireLock() throws IOException {
        return FileChannel.open(getLockFile(), StandardOpenOption.CREATE, StandardOpenOption.WRITE)
                .lock()
                .channel();
    }
}
