package io.arcstore.storage.log;

import io.arcstore.storage.api.LogStore.ReplayListener;
import io.arcstore.storage.common.CorruptDataException;
import io.arcstore.storage.common.DurableFiles;
import io.arcstore.storage.space.DataDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segment files of a log. A manifest names the first and the last live segment, so a missing one is always noticed.
 * A segment enters the manifest after its header is durable and before it holds a record. It leaves the manifest before
 * it is recycled. So a crash at any step leaves only files outside the manifest, whose contents do not matter.
 *
 * <p>A lost manifest is rebuilt from the file names and the {@link DurableEndFile}. That may add released segments,
 * which hold only older records.
 */
public final class SegmentFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentFiles.class);
    private static final int SEQUENCE_DIGITS = 16;
    private static final String MANIFEST_FILE = "manifest";
    private static final String MANIFEST_FORMAT = "arcstore-log-manifest 1";
    private static final int MAX_RECYCLED_SEGMENTS = 6;
    private static final long UNKNOWN_OFFSET = -1;

    /** An address is the index of a segment among the replayed ones, followed by this many bits of file offset. */
    private static final int OFFSET_BITS = 40;

    private final Path directory;
    private final DataDisk disk;
    private final ChannelOpener channelOpener;
    private final Consumer<Path> fileDeleter;
    private final Deque<Path> recycledFiles = new ArrayDeque<>();
    private final Map<Long, SegmentReader> openReaders = new HashMap<>();
    private final ByteBuffer writeBuffer = SegmentWriter.allocateBuffer();
    private final SecureRandom saltGenerator = new SecureRandom();

    /** Keeps the writer from overwriting a file that {@link #scanSegments} reads. */
    private final Lock reuseLock = new ReentrantLock();

    private long firstSequence = 1;
    private long lastSequence = 0;

    /** Opens a segment for writing, and creates it if it is absent. */
    interface ChannelOpener {
        FileChannel openChannel(Path file) throws IOException;
    }

    private record AddressTranslator(long segmentAddress, ReplayListener target) implements ReplayListener {
        @Override
        public void onRecord(long address, byte[] record) {
            target.onRecord(segmentAddress + address, record);
        }

        @Override
        public void onRecordsLost(String description) {
            target.onRecordsLost(description);
        }
    }

    /** {@code fileDeleter} gets the files that are not recycled. Their names are never used again, so it may defer its work. */
    SegmentFiles(Path directory, DataDisk disk, ChannelOpener channelOpener, Consumer<Path> fileDeleter)
            throws IOException {
        this.directory = directory;
        this.disk = disk;
        this.channelOpener = channelOpener;
        this.fileDeleter = fileDeleter;
        disk.runWithSpace(() -> DurableFiles.createDirectories(directory));
        NavigableSet<Long> sequences = listSequences(directory);
        if (!readManifest()) {
            if (!sequences.isEmpty()) {
                LOGGER.warn("Rebuilt the damaged or missing manifest of the log in {}", directory);
                firstSequence = sequences.first();
                lastSequence = Math.max(sequences.last(), new DurableEndFile(directory, disk).readSequence());
            }
            writeManifest();
        }
        for (long sequence : sequences) {
            if (sequence < firstSequence || sequence > lastSequence) {
                Files.delete(getFile(sequence));
            }
        }
        // The incomplete copy of a segment would keep the text of its documents beyond the erasure deadline.
        for (Path copy : DurableFiles.listFiles(directory, "*.segment" + DurableFiles.TEMPORARY_SUFFIX)) {
            if (Files.isRegularFile(copy)) {
                Files.delete(copy);
            }
        }
        SegmentTail.finishRewrite(getFile(lastSequence), disk);
    }

    /** Returns whether {@code directory} has a manifest, or segments from which to rebuild it. */
    public static boolean hasManifest(Path directory) throws IOException {
        return Files.exists(directory.resolve(MANIFEST_FILE))
                || (Files.exists(directory) && !listSequences(directory).isEmpty());
    }

    /** Creates a log whose only segment is missing, so that its replay reports lost records. */
    public static void recordLostLog(Path directory) throws IOException {
        DurableFiles.createDirectories(directory);
        DurableFiles.writeLines(directory.resolve(MANIFEST_FILE), List.of(MANIFEST_FORMAT, "1", "1"));
    }

    static FileChannel openChannel(Path file) throws IOException {
        return FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    long getLastSequence() {
        return lastSequence;
    }

    long sumLiveBytes() {
        return LongStream.rangeClosed(firstSequence, lastSequence)
                .map(sequence -> getFile(sequence).toFile().length())
                .sum();
    }

    /** Passes on every record, makes all of them durable, and returns the end offset of the last segment. */
    long replaySegments(ReplayListener listener) throws IOException {
        long endOffset = UNKNOWN_OFFSET;
        for (long sequence = firstSequence; sequence <= lastSequence; sequence++) {
            try (SegmentReader reader = SegmentReader.openIfValid(getFile(sequence), sequence)) {
                if (reader == null) {
                    listener.onRecordsLost(describeMissingSegment(sequence));
                    endOffset = UNKNOWN_OFFSET;
                    continue;
                }
                if (endOffset != UNKNOWN_OFFSET && endOffset != reader.header.previousEndOffset()) {
                    listener.onRecordsLost("log segment " + getFile(sequence - 1) + " is damaged at offset " + endOffset
                            + "; expected records up to offset " + reader.header.previousEndOffset());
                }
                endOffset =
                        reader.replayGroups(new AddressTranslator((sequence - firstSequence) << OFFSET_BITS, listener));
                if (sequence == lastSequence) {
                    return finishLastSegment(reader, endOffset, listener);
                }
            }
        }
        return endOffset;
    }

    /**
     * Makes the replayed groups durable, and returns the end offset for the header of the next segment.
     *
     * <p>The last group can be readable and yet only in the page cache. If its sync has failed, Linux has marked those pages
     * clean, so another sync stores nothing. Nor may a write in place, whose extent the file system can still hold to be
     * unwritten. So the segment is replaced by a copy; see journal/failed-sync.md.
     */
    private long finishLastSegment(SegmentReader reader, long endOffset, ReplayListener listener) throws IOException {
        if (reader.isEndUnreadable(endOffset)
                || endOffset < new DurableEndFile(directory, disk).readOffset(reader.header.salt())) {
            listener.onRecordsLost(reader.describeDamage(endOffset));
            // With an end that this segment does not reach, every later replay reports the loss too.
            return endOffset + SegmentFormat.BLOCK_BYTES;
        }
        if (reader.isKnownDurable(endOffset)) {
            DurableFiles.syncPath(reader.file);
        } else {
            rewriteSegment(reader, endOffset);
        }
        return endOffset;
    }

    /** The ballast is smaller than a segment. A copy is preferred, because no earlier release completes a {@link SegmentTail}. */
    private void rewriteSegment(SegmentReader reader, long endOffset) throws IOException {
        try {
            DurableFiles.replaceFile(reader.file, output -> reader.copyRange(0, reader.fileBytes, output));
        } catch (IOException exception) {
            if (!DataDisk.isOutOfSpace(exception)) {
                throw exception;
            }
            SegmentTail.rewriteTail(reader, endOffset, disk);
        }
    }

    /** Returns the record that {@link #replaySegments} passed on with {@code address}. No segment has been released since. */
    byte[] readRecord(long address) throws IOException {
        long sequence = firstSequence + (address >>> OFFSET_BITS);
        SegmentReader reader = openReaders.get(sequence);
        if (reader == null) {
            reader = SegmentReader.openIfValid(getFile(sequence), sequence);
            if (reader == null) {
                throw new IOException(describeMissingSegment(sequence));
            }
            openReaders.put(sequence, reader);
        }
        return reader.readRecord(address & ((1L << OFFSET_BITS) - 1));
    }

    /** Passes on the records of all files, also the released ones. Any thread may call it. */
    void scanSegments(ReplayListener listener) throws IOException {
        List<SegmentReader> readers = new ArrayList<>();
        reuseLock.lock();
        try {
            // An open file stays readable if a checkpoint deletes it during the scan.
            for (long sequence : listSequences(directory)) {
                SegmentReader reader = SegmentReader.openIfValid(getFile(sequence), sequence);
                if (reader != null) {
                    readers.add(reader);
                }
            }
            for (SegmentReader reader : readers) {
                reader.replayGroups(listener);
            }
        } finally {
            reuseLock.unlock();
            for (SegmentReader reader : readers) {
                reader.close();
            }
        }
    }

    /** Closes the files that {@link #readRecord} has opened. */
    void closeReaders() throws IOException {
        for (SegmentReader reader : openReaders.values()) {
            reader.close();
        }
        openReaders.clear();
    }

    /** Adds a segment after the last one, whose groups end at {@code previousEndOffset}. */
    SegmentWriter createSegment(long previousEndOffset) throws IOException {
        Path file = getFile(lastSequence + 1);
        // A segment that the replay reported as missing is released like any other.
        recycledFiles.removeIf(Files::notExists);
        if (!recycledFiles.isEmpty() && reuseLock.tryLock()) {
            try {
                Path recycledFile = recycledFiles.remove();
                disk.runWithSpace(() -> Files.move(recycledFile, file, StandardCopyOption.ATOMIC_MOVE));
            } finally {
                reuseLock.unlock();
            }
        }
        FileChannel channel = disk.retryWhileFull(() -> channelOpener.openChannel(file));
        try {
            var header = new SegmentHeader(
                    SegmentFormat.VERSION, lastSequence + 1, saltGenerator.nextLong(), previousEndOffset);
            SegmentWriter writer = new SegmentWriter(channel, disk, header, writeBuffer);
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

    void deleteRecycledFiles() {
        recycledFiles.forEach(fileDeleter);
        recycledFiles.clear();
    }

    private static NavigableSet<Long> listSequences(Path directory) throws IOException {
        NavigableSet<Long> sequences = new TreeSet<>();
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(directory, "[0-9]".repeat(SEQUENCE_DIGITS) + ".segment")) {
            files.forEach(file ->
                    sequences.add(Long.parseLong(file.getFileName().toString().substring(0, SEQUENCE_DIGITS))));
        }
        return sequences;
    }

    private String describeMissingSegment(long sequence) {
        return "log segment " + getFile(sequence) + " is missing or has no valid header";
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

    /** Returns false if the manifest is missing or damaged. */
    private boolean readManifest() throws IOException {
        List<String> lines;
        try {
            lines = DurableFiles.readLines(directory.resolve(MANIFEST_FILE));
        } catch (NoSuchFileException | CorruptDataException exception) {
            return false;
        }
        if (!lines.getFirst().equals(MANIFEST_FORMAT)) {
            throw new IOException("the log in " + directory + " has the format '" + lines.getFirst() + "'; expected '"
                    + MANIFEST_FORMAT + "'");
        }
        firstSequence = Long.parseLong(lines.get(1));
        lastSequence = Long.parseLong(lines.get(2));
        // After a process crash the manifest can be readable and yet not durable.
        DurableFiles.syncPath(directory);
        return true;
    }

    private void writeManifest() throws IOException {
        disk.runWithSpace(() -> DurableFiles.writeLines(
                directory.resolve(MANIFEST_FILE),
                List.of(MANIFEST_FORMAT, Long.toString(firstSequence), Long.toString(lastSequence))));
    }
}
