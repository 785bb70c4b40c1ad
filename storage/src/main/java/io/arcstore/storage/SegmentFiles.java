package io.arcstore.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * The segment files of a log. A manifest names the first and the last live segment, so a missing one is always noticed.
 * A segment enters the manifest after its header is durable and before it holds a record. It leaves the manifest before
 * it is recycled. So a crash at any step leaves only files outside the manifest, whose contents do not matter.
 */
final class SegmentFiles {
    private static final String MANIFEST_FILE = "manifest";
    private static final String MANIFEST_FORMAT = "arcstore-log-manifest 1";
    private static final int MAX_RECYCLED_SEGMENTS = 6;

    private final Path directory;
    private final ChannelOpener channelOpener;
    private final Consumer<Path> fileDeleter;
    private final Deque<Path> recycledFiles = new ArrayDeque<>();
    private final ByteBuffer writeBuffer = SegmentWriter.allocateBuffer();
    private final SecureRandom saltGenerator = new SecureRandom();
    private long firstSequence = 1;
    private long lastSequence = 0;

    /** Opens a segment for writing, and creates it if it is absent. */
    interface ChannelOpener {
        FileChannel openChannel(Path file) throws IOException;
    }

    /** {@code fileDeleter} gets the files that are not recycled. Their names are never used again, so it may defer its work. */
    SegmentFiles(Path directory, ChannelOpener channelOpener, Consumer<Path> fileDeleter) throws IOException {
        this.directory = directory;
        this.channelOpener = channelOpener;
        this.fileDeleter = fileDeleter;
        DurableFiles.createDirectories(directory);
        boolean hasManifest = hasManifest(directory);
        if (hasManifest) {
            readManifest();
        }
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "[0-9]".repeat(16) + ".segment")) {
            for (Path file : files) {
                if (!hasManifest) {
                    throw new CorruptDataException("log segment " + file + " exists, but the manifest is missing");
                }
                if (file.compareTo(getFile(firstSequence)) < 0) {
                    recycleFile(file);
                }
            }
        }
        if (!hasManifest) {
            writeManifest();
        }
    }

    static boolean hasManifest(Path directory) {
        return Files.exists(directory.resolve(MANIFEST_FILE));
    }

    static FileChannel openChannel(Path file) throws IOException {
        return FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    long getLastSequence() {
        return lastSequence;
    }

    /** Passes on every record, makes all of them durable, and returns the end offset of the last segment. */
    long replaySegments(Consumer<byte[]> consumer) throws IOException {
        long endOffset = 0;
        for (long sequence = firstSequence; sequence <= lastSequence; sequence++) {
            try (SegmentReader reader = new SegmentReader(getFile(sequence), sequence)) {
                if (sequence > firstSequence && endOffset != reader.getPreviousEndOffset()) {
                    throw new CorruptDataException("log segment " + getFile(sequence - 1) + " is damaged at offset "
                            + endOffset + "; expected records up to offset " + reader.getPreviousEndOffset());
                }
                endOffset = reader.replayGroups(consumer);
                if (sequence == lastSequence) {
                    reader.verifyTail(endOffset);
                    // After a process crash the last group can be readable and yet only in the page cache.
                    DurableFiles.syncPath(getFile(sequence));
                }
            }
        }
        return endOffset;
    }

    /** Adds a segment after the last one, whose groups end at {@code previousEndOffset}. */
    SegmentWriter createSegment(long previousEndOffset) throws IOException {
        Path file = getFile(lastSequence + 1);
        if (!recycledFiles.isEmpty()) {
            Files.move(recycledFiles.remove(), file, StandardCopyOption.ATOMIC_MOVE);
        }
        FileChannel channel = channelOpener.openChannel(file);
        try {
            var header = new SegmentFormat.Header(lastSequence + 1, saltGenerator.nextLong(), previousEndOffset);
            SegmentWriter writer = new SegmentWriter(channel, header, writeBuffer);
            DurableFiles.syncPath(directory);
            lastSequence++;
            writeManifest();
            return writer;
        } catch (IOException exception) {
            channel.close();
            throw exception;
        }
    }

    /** Removes the segments before {@code sequence} from the log. */
    void releaseBefore(long sequence) throws IOException {
        long releasedSequence = firstSequence;
        if (releasedSequence < sequence) {
            firstSequence = sequence;
            writeManifest();
            for (; releasedSequence < sequence; releasedSequence++) {
                recycleFile(getFile(releasedSequence));
            }
        }
    }

    private void recycleFile(Path file) {
        if (recycledFiles.size() < MAX_RECYCLED_SEGMENTS) {
            recycledFiles.add(file);
        } else {
            fileDeleter.accept(file);
        }
    }

    private Path getFile(long sequence) {
        return directory.resolve(String.format(Locale.ROOT, "%016d.segment", sequence));
    }

    private void readManifest() throws IOException {
        List<String> lines = DurableFiles.readLines(directory.resolve(MANIFEST_FILE));
        if (!lines.getFirst().equals(MANIFEST_FORMAT)) {
            throw new IOException("the log in " + directory + " has the format '" + lines.getFirst() + "'; expected '"
                    + MANIFEST_FORMAT + "'");
        }
        firstSequence = Long.parseLong(lines.get(1));
        lastSequence = Long.parseLong(lines.get(2));
        // After a process crash the manifest can be readable and yet not durable.
        DurableFiles.syncPath(directory);
    }

    private void writeManifest() throws IOException {
        DurableFiles.writeLines(
                directory.resolve(MANIFEST_FILE),
                List.of(MANIFEST_FORMAT, Long.toString(firstSequence), Long.toString(lastSequence)));
    }
}
