package io.arcstore.storage;

import io.arcstore.node.port.LogStore;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The shared log, in segment files. One writer thread commits everything appended since its last sync as one group, which
 * a replay yields whole or not at all. After a failed write or sync it writes nothing more and runs no callback. Each
 * start begins a new segment, so a torn tail is never overwritten. A marker is a count of records since this start.
 */
public final class SegmentLogStore implements LogStore, AutoCloseable {
    /** A segment ends with the first group that reaches this offset. Starting the next one delays writes by four syncs. */
    private static final long SEGMENT_BYTES = 64 << 20;

    private static final long MAX_SYNC_INTERVAL_NANOS = 2_000_000;
    private static final int RECORDS_PER_SECOND_AT_MAX_INTERVAL = 2000;

    private final long segmentBytes;
    private final CallbackDispatcher dispatcher;
    private final WorkerPool writer;
    private final WorkerPool deleter;
    private final DiskSpaceMonitor diskSpace;

    // Guarded by this. A commit task is queued whenever pendingGroup is not null.
    private @Nullable Group pendingGroup;
    private long appendedRecordCount;

    // Owned by the writer thread after the replay.
    private final SegmentFiles files;
    private final BatchPacer pacer =
            new BatchPacer(MAX_SYNC_INTERVAL_NANOS, 0, RECORDS_PER_SECOND_AT_MAX_INTERVAL, System.nanoTime());
    private final NavigableMap<Long, Long> sequenceByFirstMarker = new TreeMap<>();
    private @Nullable SegmentWriter segment;
    private long committedRecordCount;

    private record Group(List<ByteBuf> records, List<Runnable> callbacks) {}

    SegmentLogStore(
            Path directory, long segmentBytes, SegmentFiles.ChannelOpener channelOpener, CallbackDispatcher dispatcher)
            throws IOException {
        this.segmentBytes = segmentBytes;
        this.dispatcher = dispatcher;
        deleter = new WorkerPool("arcstore-log-deleter", 1, dispatcher);
        files = new SegmentFiles(directory, channelOpener, file -> deleter.submitTask(() -> Files.delete(file)));
        writer = new WorkerPool("arcstore-log", 1, dispatcher);
        diskSpace = new DiskSpaceMonitor(Files.getFileStore(directory), writer);
    }

    static SegmentLogStore open(Path directory, Executor eventLoop, Consumer<Throwable> onFatalError)
            throws IOException {
        return new SegmentLogStore(
                directory, SEGMENT_BYTES, SegmentFiles::openChannel, new CallbackDispatcher(eventLoop, onFatalError));
    }

    /** Throws {@link CorruptDataException}, possibly after some records, if durable records are damaged or missing. */
    @Override
    public void replay(Consumer<byte[]> consumer) {
        if (segment != null) {
            throw new IllegalStateException("replay was already called");
        }
        try {
            startSegment(files.replaySegments(consumer));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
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
            pendingGroup = new Group(new ArrayList<>(), new ArrayList<>());
            writer.submitTask(this::commitPendingGroup);
        }
        pendingGroup.records().addAll(records);
        pendingGroup.callbacks().add(onDurable);
        appendedRecordCount += records.size();
    }

    @Override
    public synchronized long createMarker() {
        return appendedRecordCount;
    }

    /** Deletes whole segments, and only after the records appended so far are durable. */
    @Override
    public void deleteBefore(long marker) {
        writer.submitTask(() -> {
            var firstRetained = sequenceByFirstMarker.floorEntry(marker);
            if (firstRetained != null) {
                files.releaseBefore(firstRetained.getValue());
                sequenceByFirstMarker.headMap(firstRetained.getKey()).clear();
            }
        });
    }

    @Override
    public boolean isDiskFull() {
        return diskSpace.isDiskFull();
    }

    /** Stops the writer. Records whose callbacks have not run may be lost, as in a crash. */
    @Override
    public void close() throws IOException {
        boolean isHealthy = !dispatcher.isStopped();
        dispatcher.stop();
        writer.close();
        deleter.close();
        try (SegmentWriter lastSegment = segment) {
            if (isHealthy && lastSegment != null && lastSegment.isAtGroupBoundary()) {
                // An empty group proves that its predecessor was durable, so damage to that one is no torn tail.
                lastSegment.commitGroup(List.of());
            }
        }
    }

    private void commitPendingGroup() throws IOException {
        LockSupport.parkNanos(pacer.getDelayNanos(System.nanoTime()));
        Group group = takePendingGroup();
        SegmentWriter current = Objects.requireNonNull(segment, "append was called before replay");
        if (!group.records().isEmpty()) {
            pacer.recordBatch(System.nanoTime(), group.records().size());
            current.commitGroup(group.records().stream()
                    .map(record -> ByteBufUtil.getBytes(record, 0, record.readableBytes(), false))
                    .toList());
            committedRecordCount += group.records().size();
        }
        dispatcher.dispatchCallback(() -> group.callbacks().forEach(Runnable::run));
        if (current.getEndOffset() >= segmentBytes) {
            segment = null;
            current.close();
            startSegment(current.getEndOffset());
        }
    }

    private synchronized Group takePendingGroup() {
        Group group = Objects.requireNonNull(pendingGroup);
        pendingGroup = null;
        return group;
    }

    private void startSegment(long previousEndOffset) throws IOException {
        segment = files.createSegment(previousEndOffset);
        sequenceByFirstMarker.put(committedRecordCount, files.getLastSequence());
    }
}
