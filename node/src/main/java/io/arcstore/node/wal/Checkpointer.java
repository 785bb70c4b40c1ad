package io.arcstore.node.wal;

import io.arcstore.storage.api.ErasureDeadline;
import io.arcstore.storage.api.LogStore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Truncates the shared log. A crash at any step of a checkpoint leaves the older records in place.
 *
 * <ol>
 *   <li>A marker is set, and every replica logs its hard state and its unapplied entries again.
 *   <li>The document store is flushed, which makes the effect of all other entries durable.
 *   <li>Once both are durable, the records before the marker are deleted.
 * </ol>
 *
 * <p>A checkpoint that is due by size lets the log reuse its files. One that is due by time, or at a stop, is a purge: it deletes
 * them, which bounds how long the text of a deleted document stays in the log.
 */
public final class Checkpointer {
    /** A replay needs about 30 bytes of heap for each entry, even if it leaves the command on disk. */
    private static final long MAX_ENTRY_COUNT = 1 << 19;

    private static final double MAX_WRITE_AMPLIFICATION = 1.5;

    private static final long IDLE_PURGE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long MAX_PURGE_DELAY_NANOS =
            Math.min(TimeUnit.MINUTES.toNanos(10), ErasureDeadline.DURATION.toNanos() / 4);

    /** A checkpoint waits for a replay with more than this left, whose entries it would log again, perhaps on a full disk. */
    private static final long MAX_UNREPLAYED_BYTES = 1 << 20;

    /** A damaged replica may never finish its replay. */
    private static final long REPLAY_STALL_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** The replicas whose records are in the log. */
    public interface Source {
        /** Returns the size of the entries that were committed before the start, and are not applied yet. */
        long countUnreplayedBytes();

        /** Loads the entries that the replay left on disk. Returns false, instead, while they are too many. */
        boolean prepareCheckpoint();

        /**
         * Appends all that a recovery needs besides the document store as it is now, and up to {@code maxRetainedBytes} of the
         * applied entries that other replicas lack. It never appends an entry that an earlier purge has omitted.
         */
        void appendCheckpoint(boolean isPurge, long maxRetainedBytes);
    }

    private final SharedLog log;
    private final LogStore logStore;
    private final Consumer<Runnable> storeFlusher;
    private final Source source;
    private final LongSupplier nanoClock;
    private final long maxRecordBytes;

    /** Includes padding and parity, which would otherwise shrink each flush of the store; see journal/page-path.md. */
    private final long maxWrittenBytes;

    private boolean isInProgress;
    private long recordBytesAtCheckpoint;
    private long writtenBytesAtCheckpoint;
    private long entryCountAtCheckpoint;
    private long observedEntryCount;
    private long lastEntryNanos;

    /** Whether a file of the log may hold an entry other than a key tick, and since when. */
    private boolean needsPurge;

    private long needsPurgeSinceNanos;
    private boolean isFinalStarted;
    private long lastUnreplayedBytes;
    private long lastReplayProgressNanos;

    public Checkpointer(
            SharedLog log,
            LogStore logStore,
            Consumer<Runnable> storeFlusher,
            Source source,
            LongSupplier nanoClock,
            long checkpointBytes) {
        this.log = log;
        this.logStore = logStore;
        this.storeFlusher = storeFlusher;
        this.source = source;
        this.nanoClock = nanoClock;
        this.maxRecordBytes = checkpointBytes;
        this.maxWrittenBytes =
                Math.min((long) (MAX_WRITE_AMPLIFICATION * (double) checkpointBytes), logStore.getMaxCheckpointBytes());
    }

    /** Starts a checkpoint if one is due, and returns whether it did. */
    public boolean runMaintenance() {
        long nowNanos = nanoClock.getAsLong();
        if (log.getNonTickEntryCount() != observedEntryCount) {
            observedEntryCount = log.getNonTickEntryCount();
            lastEntryNanos = nowNanos;
            needsPurgeSinceNanos = needsPurge ? needsPurgeSinceNanos : nowNanos;
            needsPurge = true;
        }
        boolean isPurgeDue = needsPurge
                && (nowNanos - lastEntryNanos >= IDLE_PURGE_DELAY_NANOS
                        || nowNanos - needsPurgeSinceNanos >= MAX_PURGE_DELAY_NANOS);
        boolean isLarge = log.getDurableRecordBytes() - recordBytesAtCheckpoint >= maxRecordBytes
                || logStore.getWrittenBytes() - writtenBytesAtCheckpoint >= maxWrittenBytes
                || log.getEntryCount() - entryCountAtCheckpoint >= MAX_ENTRY_COUNT;
        boolean isStarting = (isPurgeDue || isLarge) && prepareStart();
        if (isStarting) {
            startCheckpoint(isPurgeDue, 0);
        }
        return isStarting;
    }

    /**
     * Starts the checkpoint of a clean stop as soon as it can, and returns whether that is complete. It keeps entries that
     * other replicas lack, so that a node which stopped a moment earlier needs no snapshot after the restart.
     */
    public boolean pollFinalCheckpoint() {
        if (!isFinalStarted && prepareStart()) {
            isFinalStarted = true;
            startCheckpoint(true, log.getMaxUnsyncedBytes());
        }
        return isFinalStarted && !isInProgress && log.areRequiredRecordsDurable();
    }

    private boolean prepareStart() {
        return !isInProgress && !pollReplayProgress() && source.prepareCheckpoint();
    }

    /** Returns whether a large replay is advancing. */
    private boolean pollReplayProgress() {
        long unreplayedBytes = source.countUnreplayedBytes();
        if (unreplayedBytes != lastUnreplayedBytes) {
            lastUnreplayedBytes = unreplayedBytes;
            lastReplayProgressNanos = nanoClock.getAsLong();
        }
        return unreplayedBytes > MAX_UNREPLAYED_BYTES
                && nanoClock.getAsLong() - lastReplayProgressNanos < REPLAY_STALL_NANOS;
    }

    private void startCheckpoint(boolean isPurge, long maxRetainedBytes) {
        isInProgress = true;
        log.flush();
        long marker = logStore.createMarker(isPurge);
        if (isPurge) {
            // The entries that are logged again count as new ones, so they cause another purge.
            needsPurge = false;
            observedEntryCount = log.getNonTickEntryCount();
        }
        log.getPeerLineages().markAllUnlogged();
        source.appendCheckpoint(isPurge, maxRetainedBytes);
        entryCountAtCheckpoint = log.getEntryCount();
        log.runWhenDurable(() -> {
            recordBytesAtCheckpoint = log.getDurableRecordBytes();
            writtenBytesAtCheckpoint = logStore.getWrittenBytes();
            storeFlusher.accept(() -> logStore.deleteBefore(marker, () -> isInProgress = false));
        });
    }
}
