package io.arcstore.storage.documents;

import io.arcstore.storage.common.CorruptDataException;
import io.arcstore.storage.common.DurableFiles;
import io.arcstore.storage.space.DataDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Decides when every table file is rewritten: when too much of them is garbage, and in time for the erasure deadline.
 * Neither rule depends on what the process has seen, so a restart loses no deletion. It is thread-safe.
 */
final class FullCompactionSchedule {
    static final String FILE_NAME = "full-compaction";

    private static final String FORMAT = "arcstore-full-compaction 1";
    private static final long MIN_GARBAGE_BYTES = 1 << 20;

    private final Path file;
    private final DataDisk disk;
    private final Duration interval;
    private volatile Horizon lastHorizon;

    /** A compaction drops what was deleted or overwritten up to {@code sequence}, which includes all before {@code time}. */
    record Horizon(long sequence, Instant time) {
        static Horizon measureHorizon(RocksDB rocks) throws RocksDBException {
            Instant now = Instant.now();
            long latestSequence = rocks.getLatestSequenceNumber();
            long snapshotSeconds = rocks.getLongProperty("rocksdb.oldest-snapshot-time");
            long snapshotSequence = rocks.getLongProperty("rocksdb.oldest-snapshot-sequence");
            return snapshotSeconds == 0 || snapshotSequence >= latestSequence
                    ? new Horizon(latestSequence, now)
                    : new Horizon(snapshotSequence, Instant.ofEpochSecond(snapshotSeconds));
        }
    }

    FullCompactionSchedule(Path directory, DataDisk disk, Duration erasureDeadline) throws IOException {
        this.file = directory.resolve(FILE_NAME);
        this.disk = disk;
        // The owners of an arc should not compact together. The last quarter of the deadline is for the compaction.
        interval = erasureDeadline
                .multipliedBy(ThreadLocalRandom.current().nextInt(500, 750))
                .dividedBy(1000);
        lastHorizon = new Horizon(0, Instant.now());
        if (Files.exists(file)) {
            lastHorizon = readHorizon(file);
        } else {
            recordCompaction(lastHorizon);
        }
    }

    /** Returns the garbage from which a compaction is due: a third of the tables, and less as the disk fills. */
    static long getMaxGarbageBytes(long tableBytes, long spareBytes) {
        return Math.max(MIN_GARBAGE_BYTES, Math.clamp(spareBytes, tableBytes / 256, tableBytes / 3));
    }

    /** A clock that was set back makes the compaction due at once. */
    boolean isDue(Horizon horizon, long tableBytes, long garbageBytes) {
        Horizon last = lastHorizon;
        Duration age = Duration.between(last.time(), Instant.now());
        // At a quota or without inodes, the disk is full although it has spare bytes.
        long spareBytes = disk.getSpace().isFull() ? 0 : disk.getSpace().spareBytes();
        return horizon.sequence() != last.sequence()
                && (age.isNegative()
                        || age.compareTo(interval) >= 0
                        || garbageBytes >= getMaxGarbageBytes(tableBytes, spareBytes));
    }

    synchronized void recordCompaction(Horizon horizon) throws IOException {
        disk.runWithSpace(() -> DurableFiles.writeLines(
                file,
                List.of(
                        FORMAT,
                        Long.toString(horizon.sequence()),
                        horizon.time().toString())));
        lastHorizon = horizon;
    }

    /** A damaged file, or one of another format, only makes the next compaction due. */
    private static Horizon readHorizon(Path file) throws IOException {
        Horizon unknown = new Horizon(0, Instant.EPOCH);
        try {
            List<String> lines = DurableFiles.readLines(file);
            return lines.getFirst().equals(FORMAT)
                    ? new Horizon(Long.parseLong(lines.get(1)), Instant.parse(lines.get(2)))
                    : unknown;
        } catch (CorruptDataException _) {
            return unknown;
        }
    }
}
