package io.arcstore.node.store;

import io.arcstore.model.Limits;
import io.arcstore.node.NodeOptions;
import io.arcstore.node.core.DeferredTask;
import io.arcstore.node.port.LogStore;
import io.arcstore.protocol.Scheduler;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.raft.LogSlice;
import io.arcstore.raft.RaftLog;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Multiplexes the Raft logs of all arcs onto one {@link LogStore}, with one append per iteration of the event loop.
 *
 * <p>It is truncated by a checkpoint: every replica stores its unapplied entries again after a marker, the document
 * store is flushed, and then nothing before the marker is needed. A crash at any step leaves the older records in place.
 */
public final class SharedLog {
    /** An append that takes longer than this marks the disk as stalled, which moves the leaderships away. */
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Two of the largest writes, so that one of them causes no refusal. */
    private static final long MIN_UNSYNCED_LIMIT_BYTES = 2L * Limits.MAX_BATCH_BYTES;

    private static final Codec<LogRecord> CODEC = Codec.of(LogRecord.class);

    private final LogStore logStore;
    private final Scheduler scheduler;
    private final DeferredTask flushTask;
    private final long maxUnsyncedBytes;
    private final Deque<Long> appendStartNanos = new ArrayDeque<>();
    private List<ByteBuf> records = new ArrayList<>();
    private List<Runnable> callbacks = new ArrayList<>();
    private long appendedBytes;
    private long syncedBytes;
    private long bytesSinceCheckpoint;
    private int pendingCheckpointSteps;

    /** The stored form of a part of the log of one arc. */
    public record LogRecord(long arcId, LogSlice slice) {}

    /** {@code flushTask} must call {@link #flush}. */
    public SharedLog(LogStore logStore, Scheduler scheduler, DeferredTask flushTask, NodeOptions options) {
        this.logStore = logStore;
        this.scheduler = scheduler;
        this.flushTask = flushTask;
        this.maxUnsyncedBytes = Math.max(MIN_UNSYNCED_LIMIT_BYTES, options.retainedLogBytes() / 2);
    }

    /**
     * Returns the stored log of each arc. The stored log can exceed the heap, so of the entries up to {@code appliedIndexes}, by
     * arc id, only {@code retainedBytes} are kept in total.
     */
    public Map<Long, RaftLog> replay(Map<Long, Long> appliedIndexes, long retainedBytes) {
        long retainedBytesPerArc = retainedBytes / Math.max(1, appliedIndexes.size());
        Map<Long, RaftLog> logs = new LinkedHashMap<>();
        logStore.replay(bytes -> {
            LogRecord record = CODEC.decode(bytes);
            RaftLog log = logs.computeIfAbsent(record.arcId(), ignored -> new RaftLog());
            log.replay(record.slice());
            log.discardAppliedCommands(appliedIndexes.getOrDefault(record.arcId(), 0L), retainedBytesPerArc);
            bytesSinceCheckpoint += bytes.length;
        });
        return logs;
    }

    public void append(long arcId, LogSlice slice, Runnable onDurable) {
        ByteBuf record = CODEC.encodeShared(new LogRecord(arcId, slice));
        bytesSinceCheckpoint += record.readableBytes();
        appendedBytes += record.readableBytes();
        records.add(record);
        callbacks.add(onDurable);
        flushTask.request();
    }

    public void flush() {
        if (callbacks.isEmpty()) {
            return;
        }
        List<Runnable> submittedCallbacks = callbacks;
        long submittedBytes = appendedBytes;
        appendStartNanos.addLast(scheduler.getNanos());
        logStore.append(records, () -> {
            appendStartNanos.removeFirst();
            syncedBytes = submittedBytes;
            submittedCallbacks.forEach(Runnable::run);
        });
        records = new ArrayList<>();
        callbacks = new ArrayList<>();
    }

    /**
     * Returns whether the records that wait in memory for a sync exceed their limit. A leader then refuses writes and a
     * follower drops appends. Nothing else bounds them, because the other replicas commit without this node.
     */
    public boolean isBackedUp() {
        return appendedBytes - syncedBytes > maxUnsyncedBytes;
    }

    public boolean isStalled() {
        return !appendStartNanos.isEmpty() && scheduler.getNanos() - appendStartNanos.getFirst() > STALL_NANOS;
    }

    public boolean isDiskFull() {
        return logStore.isDiskFull();
    }

    public boolean isCheckpointDue(long checkpointBytes) {
        return pendingCheckpointSteps == 0 && bytesSinceCheckpoint >= checkpointBytes;
    }

    /** {@code appendUnappliedEntries} must append every entry whose effect is not yet in {@code store}. */
    public void startCheckpoint(BufferedStore store, Runnable appendUnappliedEntries) {
        flush();
        long marker = logStore.createMarker();
        appendUnappliedEntries.run();
        bytesSinceCheckpoint = 0;
        pendingCheckpointSteps = 2;
        Runnable onStepDone = () -> {
            if (--pendingCheckpointSteps == 0) {
                logStore.deleteBefore(marker);
            }
        };
        if (records.isEmpty()) {
            onStepDone.run();
        } else {
            callbacks.add(onStepDone);
        }
        store.flush(onStepDone);
    }
}
