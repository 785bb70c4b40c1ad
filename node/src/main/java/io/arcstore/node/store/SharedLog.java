package io.arcstore.node.store;

import io.arcstore.node.NodeOptions;
import io.arcstore.node.core.DeferredTask;
import io.arcstore.node.port.LogStore;
import io.arcstore.protocol.DiskSpace;
import io.arcstore.protocol.Scheduler;
import io.arcstore.protocol.wire.Codec;
import io.arcstore.raft.Entry;
import io.arcstore.raft.LogSlice;
import io.arcstore.raft.RaftLog;
import io.netty.buffer.ByteBuf;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Multiplexes the Raft logs of all arcs onto one {@link LogStore}, with one append per iteration of the event loop.
 */
public final class SharedLog {
    /** An append that takes longer than this marks the disk as stalled, which moves the leaderships away. */
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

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
    private long entryCount;
    private long loadableBytes;
    private long lastReadAddress = -1;
    private @Nullable LogSlice lastReadSlice;

    /** The stored form of a part of the log of one arc. */
    public record LogRecord(long arcId, LogSlice slice) {}

    /** {@code flushTask} must call {@link #flush}. */
    public SharedLog(LogStore logStore, Scheduler scheduler, DeferredTask flushTask, NodeOptions options) {
        this.logStore = logStore;
        this.scheduler = scheduler;
        this.flushTask = flushTask;
        this.maxUnsyncedBytes = options.memory().getUnsyncedLogBytes();
    }

    /**
     * Returns the stored log of each arc. The stored log can exceed the heap, so of the entries up to {@code appliedIndexes}, by
     * arc id, only {@code retainedBytes} are kept in total.
     */
    public Map<Long, RaftLog> replay(Map<Long, Long> appliedIndexes, long retainedBytes) {
        long retainedBytesPerArc = retainedBytes / Math.max(1, appliedIndexes.size());
        Map<Long, RaftLog> logs = new LinkedHashMap<>();
        loadableBytes = retainedBytes;
        logStore.replay((address, bytes) -> {
            LogRecord record = CODEC.decode(bytes);
            LogSlice slice = record.slice();
            RaftLog log = logs.computeIfAbsent(record.arcId(), ignored -> new RaftLog());
            long appliedIndex = appliedIndexes.getOrDefault(record.arcId(), 0L);
            log.replay(slice, appliedIndex);
            log.compactReplayed(appliedIndex, retainedBytesPerArc);
            entryCount += slice.entries().size();
            if (slice.previousIndex() + slice.entries().size() > appliedIndex) {
                loadableBytes -=
                        slice.entries().stream().mapToLong(Entry::getByteCount).sum();
                if (loadableBytes < 0) {
                    log.unloadCommands(slice, address, this::readSlice);
                }
            }
        });
        return logs;
    }

    public void append(long arcId, LogSlice slice, Runnable onDurable) {
        ByteBuf record = CODEC.encodeShared(new LogRecord(arcId, slice));
        entryCount += slice.entries().size();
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

    public long getMaxUnsyncedBytes() {
        return maxUnsyncedBytes;
    }

    public boolean isStalled() {
        return !appendStartNanos.isEmpty() && scheduler.getNanos() - appendStartNanos.getFirst() > STALL_NANOS;
    }

    public DiskSpace getDiskSpace() {
        return logStore.getDiskSpace();
    }

    /** Runs {@code task} once every record appended so far is durable. */
    public void runWhenDurable(Runnable task) {
        callbacks.add(task);
        flushTask.request();
    }

    /** Returns how many entries were replayed or appended. */
    public long getEntryCount() {
        return entryCount;
    }

    private LogSlice readSlice(long address) {
        if (lastReadSlice == null || address != lastReadAddress) {
            lastReadSlice = CODEC.decode(logStore.readRecord(address)).slice();
            lastReadAddress = address;
        }
        return lastReadSlice;
    }

    /** See {@link LogStore#mapTemporaryFile}. */
    public LongBuffer mapTemporaryFile(int longCount) {
        return logStore.mapTemporaryFile(longCount);
    }
}
