package io.arcstore.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directory of one node, locked against every other user until {@link #close}. It belongs to one node id forever.
 * Its random directory id changes whenever its stores start empty. It is not thread-safe.
 */
public final class DataDirectory implements AutoCloseable {
    private static final int FORMAT_VERSION = 2;

    /** Its files are valid in the current version, which only adds record types. */
    private static final int PREVIOUS_FORMAT_VERSION = 1;

    private static final String FORMAT_PREFIX = "arcstore-data-directory ";
    private static final String IDENTITY_FILE = "identity";
    private static final String LOCK_FILE = "lock";
    private static final String STORES_DIRECTORY = "stores";
    private static final Set<String> NAMES_ALLOWED_WHEN_NEW =
            Set.of(LOCK_FILE, IDENTITY_FILE + DurableFiles.TEMPORARY_SUFFIX, "lost+found");
    /** Closing any descriptor of a file releases its POSIX lock, so this process must not open a lock file twice. */
    private static final Set<Path> OPEN_PATHS = ConcurrentHashMap.newKeySet();

    private final Path path;
    private final String nodeId;
    private final FileChannel lockChannel;
    private final DataDisk disk;
    private String directoryId;
    private @Nullable Stores stores;

    /** The two stores of a node. The directory closes them. */
    public record Stores(SegmentLogStore log, RocksDocumentStore documents) {}

    private DataDirectory(Path path, String nodeId, FileChannel lockChannel) throws IOException {
        this.path = path;
        this.nodeId = nodeId;
        this.lockChannel = lockChannel;
        this.disk = DataDisk.open(path);
        try {
            this.directoryId = disk.retryWhileFull(() -> Files.exists(path.resolve(IDENTITY_FILE))
                    ? loadIdentity(path, nodeId)
                    : createIdentity(path, nodeId));
        } catch (IOException | RuntimeException exception) {
            disk.close();
            throw exception;
        }
    }

    /**
     * Locks the directory of {@code nodeId}, and creates it if it is absent or empty.
     *
     * @throws IOException if it is in use, belongs to another node, has another format version or holds foreign files
     */
    public static DataDirectory open(Path path, String nodeId) throws IOException {
        if (nodeId.lines().count() != 1 || !nodeId.equals(nodeId.strip())) {
            throw new IllegalArgumentException("nodeId '" + nodeId + "' must be one line without outer whitespace");
        }
        if (Files.exists(path) && !Files.isDirectory(path)) {
            throw new IOException("data directory " + path + " is not a directory");
        }
        DurableFiles.createDirectories(path);
        Path realPath = path.toRealPath();
        refuseSupplementaryCharacters(realPath);
        refuseForeignFiles(realPath);
        if (!OPEN_PATHS.add(realPath)) {
            throw new IOException("data directory " + path + " is in use by this process");
        }
        FileChannel lockChannel = null;
        try {
            lockChannel =
                    FileChannel.open(realPath.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (lockChannel.tryLock() == null) {
                throw new IOException("data directory " + path + " is in use by another process");
            }
            return new DataDirectory(realPath, nodeId, lockChannel);
        } catch (IOException | RuntimeException exception) {
            if (lockChannel != null) {
                lockChannel.close();
            }
            OPEN_PATHS.remove(realPath);
            throw exception;
        }
    }

    /** The JNI binding of RocksDB encodes paths as modified UTF-8, which would name another file. */
    private static void refuseSupplementaryCharacters(Path path) throws IOException {
        if (path.toString().codePoints().anyMatch(Character::isSupplementaryCodePoint)) {
            throw new IOException("the path of data directory " + path
                    + " has a character above U+FFFF, such as an emoji, which RocksDB does not support");
        }
    }

    public Path getPath() {
        return path;
    }

    public String getNodeId() {
        return nodeId;
    }

    public String getDirectoryId() {
        return directoryId;
    }

    /**
     * Opens both stores. Damage is reported as {@link CorruptDataException}: from here, from the replay of the log, from
     * the loading of the metadata, or later through {@code onFatalError}.
     *
     * @param memoryBudgetBytes the native memory for memtables, block cache, indexes and filters together
     * @param eventLoop runs every callback, in the order of submission
     * @param onFatalError called at most once per store, on the thread that failed; that store then runs no callback
     */
    public Stores openStores(long memoryBudgetBytes, Executor eventLoop, Consumer<Throwable> onFatalError)
            throws IOException {
        if (stores != null) {
            throw new IllegalStateException("the stores of data directory " + path + " are already open");
        }
        // The log is created last, so with a log there must be documents, and without one they must be empty.
        Path logDirectory = path.resolve(STORES_DIRECTORY).resolve("log");
        boolean isNew = !SegmentFiles.hasManifest(logDirectory);
        RocksDocumentStore documents = RocksDocumentStore.open(
                logDirectory.resolveSibling("documents"), disk, isNew, memoryBudgetBytes, eventLoop, onFatalError);
        try {
            if (isNew && documents.hasStoredBatches()) {
                throw new CorruptDataException("the log in " + logDirectory + " is missing, but documents exist");
            }
            stores = new Stores(SegmentLogStore.open(logDirectory, eventLoop, onFatalError), documents);
            return stores;
        } catch (IOException | RuntimeException exception) {
            documents.close();
            throw exception;
        }
    }

    /**
     * Closes the stores and moves them to a subdirectory, which is returned and never deleted. The next {@link
     * #openStores} finds them empty, under a new directory id, and the node is rebuilt by its peers.
     */
    public Path quarantine() throws IOException {
        closeStores();
        Path target = path.resolve("quarantine-" + UUID.randomUUID());
        Files.move(path.resolve(STORES_DIRECTORY), target, StandardCopyOption.ATOMIC_MOVE);
        directoryId = createIdentity(path, nodeId);
        return target;
    }

    /** Closes the stores and releases the lock. */
    @Override
    public void close() throws IOException {
        if (lockChannel.isOpen()) {
            try (lockChannel) {
                disk.close();
                closeStores();
            } finally {
                OPEN_PATHS.remove(path);
            }
        }
    }

    private void closeStores() throws IOException {
        Stores openStores = stores;
        stores = null;
        if (openStores != null) {
            openStores.documents().close();
            openStores.log().close();
        }
    }

    private static void refuseForeignFiles(Path path) throws IOException {
        try (Stream<Path> entries = Files.list(path)) {
            Optional<String> foreignName = entries.map(
                            entry -> entry.getFileName().toString())
                    .filter(name -> !NAMES_ALLOWED_WHEN_NEW.contains(name))
                    .findFirst();
            if (foreignName.isPresent() && !Files.exists(path.resolve(IDENTITY_FILE))) {
                throw new IOException("directory " + path + " is neither empty nor an Arcstore data directory: it has '"
                        + foreignName.get() + "' but no file '" + IDENTITY_FILE + "'");
            }
        }
    }

    /** Returns the new directory id. */
    private static String createIdentity(Path path, String nodeId) throws IOException {
        String directoryId = UUID.randomUUID().toString();
        writeIdentity(path, nodeId, directoryId);
        return directoryId;
    }

    private static void writeIdentity(Path path, String nodeId, String directoryId) throws IOException {
        DurableFiles.writeLines(
                path.resolve(IDENTITY_FILE), List.of(FORMAT_PREFIX + FORMAT_VERSION, nodeId, directoryId));
    }

    /** Returns the directory id. It upgrades the previous format version, so that the previous release refuses the directory. */
    private static String loadIdentity(Path path, String expectedNodeId) throws IOException {
        List<String> lines;
        try {
            lines = DurableFiles.readLines(path.resolve(IDENTITY_FILE));
        } catch (CorruptDataException exception) {
            // The owner is unknown, so the directory must not be quarantined and taken over.
            throw new IOException("cannot identify data directory " + path + ": " + exception.getMessage(), exception);
        }
        boolean needsUpgrade = lines.getFirst().equals(FORMAT_PREFIX + PREVIOUS_FORMAT_VERSION);
        if (!needsUpgrade && !lines.getFirst().equals(FORMAT_PREFIX + FORMAT_VERSION)) {
            throw new IOException("data directory " + path + " has the format '" + lines.getFirst()
                    + "'; this release reads format versions " + PREVIOUS_FORMAT_VERSION + " and " + FORMAT_VERSION);
        }
        if (!lines.get(1).equals(expectedNodeId)) {
            throw new IOException("data directory " + path + " belongs to node '" + lines.get(1) + "', not to node '"
                    + expectedNodeId + "'");
        }
        if (needsUpgrade) {
            writeIdentity(path, expectedNodeId, lines.get(2));
        }
        return lines.get(2);
    }
}
