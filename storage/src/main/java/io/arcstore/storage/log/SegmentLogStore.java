package io.arcstore.storage.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.arcstore.protocol.DiskSpace;
import io.arcstore.storage.api.LogStore;
import io.arcstore.storage.api.LogStore.ReplayListener;
import io.arcstore.storage.api.TemporaryFile;
import io.arcstore.storage.common.BatchPacer;
import io.arcstore.storage.common.CallbackDispatcher;
import io.arcstore.storage.common.DurableFiles;
import io.arcstore.storage.common.WorkerPool;
import io.arcstore.storage.space.DataDisk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.DoubleToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The shared log, in segment files. One writer thread commits everything appended since its last sync as one group, which
 * a replay yields whole or not at all. After a failed write or sync it writes nothing more and runs no callback. Each
 * start begins a new segment, so a torn tail is never overwritten. So does each marker, so that all before it can be deleted.
 */
public final class SegmentLogStore implements LogStore, AutoCloseable {
    /** A segment ends with the first group that reaches this offset. Starting the next one delays writes by four syncs. */
    private static final long MAX_SEGMENT_BYTES = 64 << 20;

    private static final long MIN_SEGMENT_BYTES = 1 << 20;

    private static final long MAX_SYNC_INTERVAL_NANOS = 2_000_000;
    private static final int RECORDS_PER_SECOND_AT_MAX_INTERVAL = 2000;

    /** The interval of the check that syncs the {@link DurableEndFile}, and the commit block of an idle log. */
    private static final long COMMIT_BLOCK_SYNC_MILLIS = 100;

    private final Path directory;
    private final long segmentBytes;
    private final CallbackDispatcher dispatcher;
    private final WorkerPool writer;
    private final WorkerPool deleter;
    private final DataDisk disk;
    private volatile DoubleToLongFunction minSyncIntervalNanos = _ -> 0;

    // Guarded by this. A commit task is queued whenever pendingGroup is not null.
    private @Nullable Group pendingGroup;
    private long markerCount;

    // Owned by the writer thread after the replay.
    private final SegmentFiles files;
    private final DurableEndFile durableEnd;
    private final BatchPacer pacer =
            new BatchPacer(MAX_SYNC_INTERVAL_NANOS, 0, RECORDS_PER_SECOND_AT_MAX_INTERVAL, System.nanoTime());
    private final Map<Long, Marker> markers = new HashMap<>();
    private final AtomicLong writtenBytes = new AtomicLong();
    private @Nullable SegmentWriter segment;
    private boolean isIdleCheckScheduled;

    private record Group(List<ByteBuf> records, List<Runnable> callbacks, AtomicBoolean hasOnlyCopy) {}

    private record Marker(long sequence, boolean isPurge) {}

    SegmentLogStore(
            Path directory,
            DataDisk disk,
            long segmentBytes,
            SegmentFiles.ChannelOpener channelOpener,
            CallbackDispatcher dispatcher)
            throws IOException {
        this.directory = directory;
        this.segmentBytes = segmentBytes;
        this.dispatcher = dispatcher;
        deleter = new WorkerPool("arcstore-log-deleter", 1, dispatcher);
        this.disk = disk;
        files = new SegmentFiles(
                directory, disk, channelOpener, file -> deleter.submitTask(() -> Files.deleteIfExists(file)));
        durableEnd = new DurableEndFile(directory, disk);
        writer = new WorkerPool("arcstore-log", 1, dispatcher);
    }

    public static SegmentLogStore open(
            Path directory, DataDisk disk, Executor eventLoop, Consumer<Throwable> onFatalError) throws IOException {
        return new SegmentLogStore(
                directory,
                disk,
                Math.clamp(disk.getAvailableBytes() / 256, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES),
                SegmentFiles::openChannel,
                new CallbackDispatcher(eventLoop, onFatalError));
    }

    /** Makes the writer wait for {@code intervalNanos} from the start of one sync to that of the next. Its argument is the recent rate of records per second. */
    public void setMinSyncInterval(DoubleToLongFunction intervalNanos) {
        minSyncIntervalNanos = intervalNanos;
    }

    @Override
    public void replay(ReplayListener listener) {
        if (segment != null) {
            throw new IllegalStateException("replay was already called");
        }
        try {
            writtenBytes.set(files.sumLiveBytes());
            segment = files.createSegment(files.replaySegments(listener));
            // This allocates the file while the disk has room.
            durableEnd.writeOffset(files.getLastSequence(), segment.getSalt(), segment.getEndOffset());
            DurableFiles.syncPath(directory);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public byte[] readRecord(long address) {
        try {
            return files.readRecord(address);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public void scanRecords(Consumer<byte[]> visitor) throws IOException {
        files.scanSegments(new ReplayListener() {
            @Override
            public void onRecord(long address, byte[] record) {
                visitor.accept(record);
            }

            @Override
            public void onRecordsLost(String description) {}
        });
    }

    @Override
    public synchronized void append(List<ByteBuf> records, Runnable onDurable) {
        for (ByteBuf record : records) {
            if (record.readableBytes() > SegmentFormat.MAX_RECORD_BYTES) {
                throw new IllegalArgumentException("log record has " + record.readableBytes() + " bytes; the limit is "
                        + SegmentFormat.MAX_RECORD_BYTES);
            }
        }
        if (pendingGroup == null) {
            Group group = new Group(new ArrayList<>(), new ArrayList<>(), new AtomicBoolean());
            pendingGroup = group;
            writer.submitTask(() -> commitGroup(group));
        }
        pendingGroup.records().addAll(records);
        pendingGroup.callbacks().add(onDurable);
    }

    @Override
    public synchronized void appendOnlyCopy(List<ByteBuf> records, Runnable onDurable) {
        append(records, onDurable);
        Objects.requireNonNull(pendingGroup).hasOnlyCopy().set(true);
    }

    @Override
    public long getWrittenBytes() {
        return writtenBytes.get();
    }

    @Override
    public synchronized long createMarker(boolean isPurge) {
        closePendingGroup();
        long marker = ++markerCount;
        writer.submitTask(() -> {
            files.closeReaders();
            if (isPurge) {
                files.deleteRecycledFiles();
            }
            startNextSegment();
            markers.put(marker, new Marker(files.getLastSequence(), isPurge));
        });
        return marker;
    }

    @Override
    public void deleteBefore(long marker, Runnable onDeleted) {
        writer.submitTask(() -> {
            Marker removed = Objects.requireNonNull(markers.remove(marker), () -> "unknown marker " + marker);
            files.releaseBefore(removed.sequence());
            if (removed.isPurge() || disk.getSpace().isFull()) {
                files.deleteRecycledFiles();
            }
            deleter.submitTask(() -> dispatcher.dispatchCallback(onDeleted));
        });
    }

    /** The file has no name, and the garbage collector frees it with the buffer. */
    @Override
    public TemporaryFile createTemporaryFile() {
        return new UnlinkedFile(directory.resolve("spill.tmp"));
    }

    @Override
    public LongBuffer mapTemporaryFile(int longCount) {
        long byteCount = (long) longCount * Long.BYTES;
        try (FileChannel channel =
                FileChannel.open(directory.resolve("spill.tmp"), CREATE, READ, WRITE, DELETE_ON_CLOSE)) {
            // A write to a hole of a mapped file would kill the process if the disk were full.
            ByteBuffer zeros = ByteBuffer.allocate(16 * SegmentFormat.BLOCK_BYTES);
            while (channel.position() < byteCount) {
                disk.runWithSpace(() -> channel.write(zeros.clear()));
            }
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, byteCount).asLongBuffer();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public long getMaxCheckpointBytes() {
        return Math.max(MIN_SEGMENT_BYTES, disk.getAvailableBytes() / 128);
    }

    @Override
    public DiskSpace getDiskSpace() {
        return disk.getSpace();
    }

    /** Stops the writer. Records whose callbacks have not run may be lost, as in a crash. */
    @Override
    public void close() throws IOException {
        boolean isHealthy = !dispatcher.isStopped();
        dispatcher.stop();
        writer.close();
        deleter.close();
        files.closeReaders();
        try (SegmentWriter lastSegment = segment;
                durableEnd) {
            if (isHealthy && lastSegment != null) {
                lastSegment.syncCommitBlock();
                durableEnd.syncFile();
            }
        }
    }

    private void commitGroup(Group group) throws IOException {
        closePendingGroup();
        long startNanos = System.nanoTime();
        SegmentWriter current = getSegment();
        if (!group.records().isEmpty()) {
            pacer.recordBatch(startNanos, group.records().size());
            long startOffset = current.getEndOffset();
            current.commitGroup(group.records().stream()
                    .map(record -> ByteBufUtil.getBytes(record, 0, record.readableBytes(), false))
                    .toList());
            durableEnd.writeOffset(files.getLastSequence(), current.getSalt(), current.getEndOffset());
            if (group.hasOnlyCopy().get()) {
                current.syncCommitBlock();
                durableEnd.syncFile();
            }
            writtenBytes.addAndGet(current.getEndOffset() - startOffset);
        }
        dispatcher.dispatchCallback(() -> group.callbacks().forEach(Runnable::run));
        if (current.getEndOffset() >= segmentBytes) {
            startNextSegment();
        } else if (!isIdleCheckScheduled) {
            scheduleIdleCheck();
        }
        if (!group.records().isEmpty()) {
            // Waiting now instead of before the next sync spares the event loop from waking this thread.
            long nowNanos = System.nanoTime();
            LockSupport.parkNanos(Math.max(
                    pacer.getDelayNanos(nowNanos),
                    minSyncIntervalNanos.applyAsLong(pacer.getItemsPerSecond()) - (nowNanos - startNanos)));
        }
    }

    /** Makes later appends start another group. */
    private synchronized void closePendingGroup() {
        pendingGroup = null;
    }

    private void scheduleIdleCheck() {
        isIdleCheckScheduled = true;
        long expectedBytes = writtenBytes.get();
        CompletableFuture.delayedExecutor(COMMIT_BLOCK_SYNC_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
                .execute(() -> writer.submitTask(() -> syncIfIdle(expectedBytes)));
    }

    private void syncIfIdle(long expectedBytes) throws IOException {
        durableEnd.syncFile();
        if (writtenBytes.get() == expectedBytes) {
            isIdleCheckScheduled = false;
            getSegment().syncCommitBlock();
        } else {
            scheduleIdleCheck();
        }
    }

    private void startNextSegment() throws IOException {
        SegmentWriter previous = getSegment();
        segment = null;
        previous.close();
        segment = files.createSegment(previous.getEndOffset());
    }

    private SegmentWriter getSegment() {
        return Objects.requireNonNull(segment, "the log was used before replay");
    }
}
