package io.arcstore.storage.log;

import io.arcstore.storage.common.DurableFiles;
import io.arcstore.storage.space.DataDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/**
 * An empty file that each start creates again. No copy of files preserves its birth time, nor does a restore into the file of a
 * later start, whereas {@code chmod}, {@code chown} and hard links leave it unchanged.
 */
record StartMarker(Path file, DataDisk disk) {
    private static final long MISSING_FINGERPRINT = -1;

    void replaceFile() throws IOException {
        try {
            if (Files.exists(file)) {
                // A hard link keeps the birth time of this inode, but shares the new modification time.
                updateModificationTime();
            }
        } finally {
            Files.deleteIfExists(file);
        }
        disk.runWithSpace(() -> Files.createFile(file));
        updateModificationTime();
        DurableFiles.syncPath(file.resolveSibling("."));
    }

    /** Returns a hash of the birth time and the modification time, or the change time if the file system has no birth times. */
    long readFingerprint() throws IOException {
        if (Files.notExists(file)) {
            return MISSING_FINGERPRINT;
        }
        long birthNanos = readNanos("creationTime");
        long modificationNanos = readNanos("lastModifiedTime");
        // Java substitutes one of these values for an unsupported birth time.
        return birthNanos == 0 || birthNanos == modificationNanos
                ? readNanos("unix:ctime")
                : 31 * birthNanos + modificationNanos;
    }

    /** Sets a modification time that differs from the birth time, also if the file system stores whole seconds. */
    private void updateModificationTime() throws IOException {
        Instant previous = Files.getLastModifiedTime(file).toInstant();
        Files.setLastModifiedTime(file, FileTime.from(previous.minusSeconds(2)));
    }

    private long readNanos(String attribute) throws IOException {
        return ((FileTime) Files.getAttribute(file, attribute)).to(TimeUnit.NANOSECONDS);
    }
}
