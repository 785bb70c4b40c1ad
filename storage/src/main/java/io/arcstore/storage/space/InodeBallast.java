package io.arcstore.storage.space;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Empty files that keep inodes from other programs, as the {@link BallastFile} keeps blocks. It is not thread-safe. */
final class InodeBallast {
    private static final int FILE_COUNT = 96;
    private static final int FILES_PER_START = 24;

    /** The tables of one flush, with their copies and sidecars. */
    private static final int FILES_PER_RELEASE = 8;

    /** A table, its copy and its sidecar, and a margin for tables below the target size. */
    private static final int FILES_PER_TABLE = 4;

    /** These are for the log, for flushes and for starts. */
    private static final int MIN_FILES_AFTER_COMPACTION_RELEASE = 48;

    private final Path directory;

    /**
     * The number of files that {@link #releaseForStart} has left, until the ballast is complete again. Writes and compactions may
     * use what the start has released, because only a compaction returns the inodes of the tables that each start adds.
     */
    private int fileCountAfterStart = FILE_COUNT;

    private InodeBallast(Path directory) {
        this.directory = directory;
    }

    static InodeBallast of(Path dataDirectory) {
        return new InodeBallast(dataDirectory.resolve("ballast-inodes"));
    }

    /** Creates the missing files, with those for {@code compactionTableCount} tables. Returns false if the file system has no room for all. */
    boolean tryFill(int compactionTableCount) throws IOException {
        boolean isComplete = tryCreateFiles(FILE_COUNT
                + FILES_PER_TABLE * compactionTableCount
                - listFiles().size());
        if (isComplete) {
            fileCountAfterStart = FILE_COUNT;
        }
        return isComplete;
    }

    /** Releases the inodes for compactions if few are free, and returns whether that is so. */
    boolean releaseForCompaction() throws IOException {
        boolean lacksInodes = !tryCreateFiles(FILES_PER_RELEASE);
        deleteFiles(
                lacksInodes ? Integer.MAX_VALUE : FILES_PER_RELEASE,
                Math.min(MIN_FILES_AFTER_COMPACTION_RELEASE, fileCountAfterStart + FILES_PER_RELEASE));
        return lacksInodes;
    }

    /** Releases as many inodes as a start lacks. */
    void releaseForStart() throws IOException {
        ensureFreeInodes(FILES_PER_START, 0);
    }

    /** Records what {@link #releaseForStart} has left. */
    void recordStart() throws IOException {
        if (Files.isDirectory(directory)) {
            fileCountAfterStart = listFiles().size();
        }
    }

    /** Returns whether the start has found none of the inodes for compactions, and they have not returned since. */
    boolean lacksCompactionShare() {
        return fileCountAfterStart + FILES_PER_START <= MIN_FILES_AFTER_COMPACTION_RELEASE;
    }

    /** Releases as many inodes as a flush lacks, but not those for the next start. */
    void releaseForWrite() throws IOException {
        ensureFreeInodes(FILES_PER_RELEASE, Math.min(FILES_PER_START, fileCountAfterStart));
    }

    /** Java has no count of the free inodes, and that would omit a quota. So this takes the free ones first. */
    private void ensureFreeInodes(int inodeCount, int retainedCount) throws IOException {
        if (Files.isDirectory(directory)) {
            var _ = tryCreateFiles(inodeCount);
            deleteFiles(inodeCount, retainedCount);
        }
    }

    private void deleteFiles(int maxCount, int retainedCount) throws IOException {
        for (Path file :
                listFiles().stream().skip(retainedCount).limit(maxCount).toList()) {
            Files.deleteIfExists(file);
        }
    }

    private boolean tryCreateFiles(int fileCount) throws IOException {
        try {
            Files.createDirectories(directory);
            for (int index = 0; index < fileCount; index++) {
                Files.createTempFile(directory, "", "");
            }
            return true;
        } catch (IOException failure) {
            if (!DataDisk.isOutOfSpace(failure)) {
                throw failure;
            }
            return false;
        }
    }

    private List<Path> listFiles() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.toList();
        } catch (NoSuchFileException _) {
            return List.of();
        }
    }
}
