package io.arcstore.storage.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.security.auth.module.UnixSystem;
import io.arcstore.storage.api.RestartMemory;
import io.arcstore.storage.api.RestartMemory.UnsyncedTerm;
import io.arcstore.storage.api.RestartMemory.Watermark;
import io.arcstore.storage.space.DataDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link RestartMemory} in a mapped file on tmpfs. The file is named after the cluster and the node, not the data directory,
 * so a process of that node on any other directory replaces it. A running process holds its lock, which refuses a second one. Without a file, a restart
 * distrusts the disk, as it does after a reboot.
 */
public final class SharedMemoryFile implements RestartMemory, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SharedMemoryFile.class);
    private static final long FORMAT_VERSION = 1;
    private static final int NONCE_OFFSET = 8;
    private static final int SEQUENCE_OFFSET = 16;
    private static final int DURABLE_SEQUENCE_OFFSET = 24;

    /** Release 0.2.0 reads and writes only the bytes before this offset. */
    private static final int LINEAGE_OFFSET = 32;

    private static final int EPOCH_OFFSET = 40;

    /** Release 0.3.0 reads and writes only the bytes before this offset. */
    private static final int FINGERPRINT_OFFSET = 48;

    /** Release 0.3.1 reads and writes only the bytes before this offset. */
    private static final int BASE_SEQUENCE_OFFSET = 56;

    private static final int TERM_COUNT_OFFSET = 64;
    private static final int TERMS_OFFSET = 72;
    private static final int TERM_BYTES = 3 * Long.BYTES;
    private static final int FILE_BYTES = TERMS_OFFSET + MAX_TERM_COUNT * TERM_BYTES;
    private static final int USER_ID = (int) new UnixSystem().getUid();

    private final Path directory;
    private final String nodeId;
    private ByteBuffer content = ByteBuffer.allocate(FILE_BYTES);
    private @Nullable FileChannel channel;
    private @Nullable StartMarker startMarker;

    /** {@code tmpfsDirectory} must lose its files when the machine restarts. */
    public SharedMemoryFile(Path tmpfsDirectory, String nodeId) {
        this.directory = tmpfsDirectory.resolve("arcstore-" + Integer.toUnsignedString(USER_ID));
        this.nodeId = nodeId;
    }

    /**
     * Makes a watermark vouch only for the data directory whose {@link StartMarker} is {@code file}, and not for a copy of it.
     * The node may have run with another {@code /dev/shm} since such a copy was made.
     */
    public void bindToFile(Path file, DataDisk disk) {
        startMarker = new StartMarker(file, disk);
    }

    public Path getFile(String clusterId) {
        return directory.resolve(UUID.nameUUIDFromBytes((clusterId + "\n" + nodeId).getBytes(UTF_8))
                .toString());
    }

    /** Returns whether {@link #takeWatermark} would replace a file. */
    public boolean hasWatermark(String clusterId) {
        return Files.exists(getFile(clusterId));
    }

    @Override
    public synchronized @Nullable Watermark takeWatermark(String clusterId) {
        Path file = getFile(clusterId);
        Watermark watermark;
        try {
            // A file that stayed would vouch for a copy of the disk from before this process, so this failure is fatal.
            watermark = Files.exists(file) && isDirectoryOwned() ? removeFile(file) : null;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception.getMessage(), exception);
        }
        try {
            createFile(file);
        } catch (IOException exception) {
            LOGGER.warn("Cannot create {}, so the next restart will count as a reboot: {}", file, exception.toString());
        }
        return watermark;
    }

    @Override
    public void writeWatermark(Watermark watermark) {
        int offset = TERMS_OFFSET;
        for (UnsyncedTerm term : watermark.terms()) {
            content.putLong(offset, term.arcId())
                    .putLong(offset + Long.BYTES, term.generation())
                    .putLong(offset + 2 * Long.BYTES, term.term());
            offset += TERM_BYTES;
        }
        // A kill between these stores must not leave the nonce with a sequence of 0, count a term that is not written,
        // or drop the terms before the base sequence covers them.
        content.putLong(SEQUENCE_OFFSET, watermark.sequence())
                .putLong(BASE_SEQUENCE_OFFSET, watermark.baseSequence())
                .putLong(DURABLE_SEQUENCE_OFFSET, watermark.durableSequence())
                .putLong(LINEAGE_OFFSET, watermark.lineageId())
                .putLong(EPOCH_OFFSET, watermark.epoch());
        VarHandle.storeStoreFence();
        content.putLong(TERM_COUNT_OFFSET, watermark.terms().size()).putLong(NONCE_OFFSET, watermark.nonce());
    }

    /** Makes the next process distrust its disk. Any thread may call it. */
    public synchronized void invalidateWatermark() {
        content.putLong(0, 0);
    }

    /** Releases the lock. The node must have stopped sending. */
    @Override
    public synchronized void close() throws IOException {
        if (channel != null) {
            channel.close();
        }
    }

    private @Nullable Watermark removeFile(Path file) throws IOException {
        try (FileChannel previous = FileChannel.open(file, READ, WRITE)) {
            if (!tryLock(previous)) {
                throw new IOException(
                        "node " + nodeId + " is already running on this machine, with another data directory");
            }
            ByteBuffer bytes = ByteBuffer.allocate(FILE_BYTES);
            boolean isValid = previous.read(bytes) >= LINEAGE_OFFSET && bytes.getLong(0) == FORMAT_VERSION;
            // A process that has opened this file at the same moment must not get the watermark too.
            previous.write(ByteBuffer.allocate(Long.BYTES), 0);
            Files.delete(file);
            long fingerprint = bytes.getLong(FINGERPRINT_OFFSET);
            boolean isCopy = fingerprint != 0 && fingerprint != readFingerprint();
            return isValid ? decodeWatermark(bytes, isCopy) : null;
        }
    }

    /** The position of {@code bytes} is the size of the file. */
    private static Watermark decodeWatermark(ByteBuffer bytes, boolean isCopy) {
        long sequence = isCopy ? Long.MAX_VALUE : bytes.getLong(SEQUENCE_OFFSET);
        boolean hasTerms = !isCopy && !bytes.hasRemaining();
        List<UnsyncedTerm> terms = new ArrayList<>();
        bytes.position(TERMS_OFFSET);
        while (hasTerms && terms.size() < bytes.getLong(TERM_COUNT_OFFSET) && bytes.hasRemaining()) {
            terms.add(new UnsyncedTerm(bytes.getLong(), bytes.getLong(), bytes.getLong()));
        }
        return new Watermark(
                bytes.getLong(NONCE_OFFSET),
                sequence,
                bytes.getLong(DURABLE_SEQUENCE_OFFSET),
                bytes.getLong(LINEAGE_OFFSET),
                bytes.getLong(EPOCH_OFFSET),
                hasTerms ? bytes.getLong(BASE_SEQUENCE_OFFSET) : sequence,
                terms);
    }

    private static boolean tryLock(FileChannel file) throws IOException {
        try {
            return file.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }

    private void createFile(Path file) throws IOException {
        // This also outdates the watermark in another /dev/shm, so it precedes every check.
        if (startMarker != null) {
            startMarker.replaceFile();
        }
        String fileSystem = Files.getFileStore(directory.resolveSibling(".")).type();
        if (!fileSystem.equals("tmpfs")) {
            throw new IOException("the file system is " + fileSystem + "; expected tmpfs");
        }
        Files.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        if (!isDirectoryOwned()) {
            throw new IOException(directory + " belongs to another user");
        }
        channel = FileChannel.open(file, CREATE_NEW, READ, WRITE);
        channel.lock();
        ByteBuffer bytes = ByteBuffer.allocate(FILE_BYTES)
                .putLong(0, FORMAT_VERSION)
                .putLong(FINGERPRINT_OFFSET, readFingerprint());
        // A store into an unallocated page would kill the process if the file system were full.
        while (bytes.hasRemaining()) {
            channel.write(bytes);
        }
        content = channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES);
    }

    private long readFingerprint() throws IOException {
        return startMarker == null ? 0 : startMarker.readFingerprint();
    }

    private boolean isDirectoryOwned() throws IOException {
        return Files.getAttribute(directory, "unix:uid", LinkOption.NOFOLLOW_LINKS)
                .equals(USER_ID);
    }
}
