package io.arcstore.storage;

import io.arcstore.storage.common.DurableFiles;
import io.arcstore.storage.documents.RocksDocumentStore;
import io.arcstore.storage.log.SegmentFiles;
import io.arcstore.storage.log.SegmentLogStore;
import io.arcstore.storage.space.DataDisk;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory of one node, locked against every other user until {@link #close}. It belongs to one node id forever.
 * Its random directory id changes whenever its stores start empty. It is not thread-safe.
 */
public final class DataDirectory implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
    private static final String QUARANTINE_PREFIX = "quarantine-";
    private static final String LOST_AND_FOUND = "lost+found";
    private static final String LOCK_FILE = "lock";
    private static final String STORES_DIRECTORY = "stores";
    private static final Set<String> NAMES_ALLOWED_WHEN_NEW =
            Set.of(LOCK_FILE, IdentityFile.NAME + DurableFiles.TEMPORARY_SUFFIX, LOST_AND_FOUND);
    /** Closing any descriptor of a file releases its POSIX lock, so this process must not open a lock file twice. */
    private static final Set<Path> OPEN_PATHS = ConcurrentHashMap.newKeySet();

    private final Path path;
    private final String nodeId;
    private final FileChannel lockChannel;
    private final IdentityFile identity;
    private final DataDisk disk;
    private String directoryId;
    private @Nullable Stores stores;

    /** The two stores of a node. The directory closes them. */
    public record Stores(SegmentLogStore log, RocksDocumentStore documents) {}

    private DataDirectory(Path path, String nodeId, FileChannel lockChannel) throws IOException {
        this.path = path;
        this.nodeId = nodeId;
        this.lockChannel = lockChannel;
        this.identity = new IdentityFile(path, nodeId);
        this.disk = DataDisk.open(path);
        try {
            this.directoryId = disk.retryWhileFull(
                    () -> IdentityFile.existsIn(path) ? identity.loadIdentity() : identity.createIdentity());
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

    /** Returns the file that distinguishes this directory from its copies. It exists once the node has been in a cluster. */
    public Path getStartMarkerFile() {
        return path.resolve("start-marker");
    }

    public DataDisk getDisk() {
        return disk;
    }

    public Path getPath() {
        return path;
    }

    public String getNodeId() {
        return nodeId;
    }

    /** Returns false if the directory was deleted or unmounted after {@link #open}. */
    public boolean hasIdentity() {
        return IdentityFile.existsIn(path);
    }

    public String getDirectoryId() {
        return directoryId;
    }

    /**
     * Opens both stores. Damage that they cannot contain is a {@code CorruptDataException}: from here, from the replay of the log, from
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
        if (Files.exists(path.resolve(STORES_DIRECTORY))) {
            refuseDeniedAccess(path.resolve(STORES_DIRECTORY));
        }
        // The log is created last, so with a log there must be documents, and documents without one have lost it.
        Path logDirectory = path.resolve(STORES_DIRECTORY).resolve("log");
        boolean isNew = !SegmentFiles.hasManifest(logDirectory);
        RocksDocumentStore documents = RocksDocumentStore.open(
                logDirectory.resolveSibling("documents"), disk, isNew, memoryBudgetBytes, eventLoop, onFatalError);
        try {
            if (isNew && documents.hasStoredBatches()) {
                disk.runWithSpace(() -> SegmentFiles.recordLostLog(logDirectory));
            } else if (isNew
                    && Files.exists(getStartMarkerFile())
                    && listQuarantines().isEmpty()) {
                recordLostStores();
            }
            stores = new Stores(SegmentLogStore.open(logDirectory, disk, eventLoop, onFatalError), documents);
            return stores;
        } catch (IOException | RuntimeException exception) {
            documents.close();
            throw exception;
        }
    }

    /** Creates an empty quarantine, which keeps a new cluster from replacing the lost one unnoticed. */
    private void recordLostStores() throws IOException {
        Path target = createQuarantinePath();
        disk.runWithSpace(() -> DurableFiles.createDirectories(target));
        LOGGER.error(
                "Lost stores: {} no longer has the data of its cluster, and the node starts empty to be rebuilt by its peers."
                        + " Check the disk. The empty directory {} records the loss: delete it only after 'arcstore status' shows every arc available and no backlog.",
                path.resolve(STORES_DIRECTORY),
                target);
    }

    private Path createQuarantinePath() {
        return path.resolve(QUARANTINE_PREFIX + UUID.randomUUID());
    }

    /**
     * Closes the stores and moves them to a subdirectory, which is returned and never deleted. The next {@link
     * #openStores} finds them empty, under a new directory id, and the node is rebuilt by its peers.
     */
    public Path quarantine() throws IOException {
        closeStores();
        Path target = createQuarantinePath();
        disk.runWithSpace(() -> Files.move(path.resolve(STORES_DIRECTORY), target, StandardCopyOption.ATOMIC_MOVE));
        directoryId = disk.retryWhileFull(identity::createIdentity);
        return target;
    }

    /** Returns the results of {@link #quarantine} that nobody has removed. */
    public List<Path> listQuarantines() throws IOException {
        return listQuarantines(path);
    }

    public static List<Path> listQuarantines(Path dataDirectory) throws IOException {
        return DurableFiles.listFiles(dataDirectory, QUARANTINE_PREFIX + "*");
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
            if (foreignName.isPresent() && !IdentityFile.existsIn(path)) {
                throw new IOException("directory " + path + " is neither empty nor an Arcstore data directory: it has '"
                        + foreignName.get() + "' but no file '" + IdentityFile.NAME + "'");
            }
        }
    }

    /** A file that this process may not read would otherwise look lost. */
    private static void refuseDeniedAccess(Path entry) throws IOException {
        boolean isDirectory = Files.isDirectory(entry);
        if (!Files.isReadable(entry) || (isDirectory && !(Files.isWritable(entry) && Files.isExecutable(entry)))) {
            throw new IOException("user " + System.getProperty("user.name") + " has no permission to "
                    + (isDirectory ? "read and write " : "read ") + entry
                    + "; check its owner, its mode and its mount");
        }
        if (isDirectory) {
            for (Path child : DurableFiles.listFiles(entry, "*")) {
                if (!child.endsWith(LOST_AND_FOUND)) {
                    refuseDeniedAccess(child);
                }
            }
        }
    }
}
