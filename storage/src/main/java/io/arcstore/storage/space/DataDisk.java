package io.arcstore.storage.space;

import io.arcstore.protocol.DiskSpace;
import java.io.File;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The free space of the file system that holds a data directory. A thread measures it and applies the {@link DiskBudget}:
 * it publishes whether the node must refuse growth, and resizes the {@link BallastFile}. Other programs can still take the
 * last byte, so every write goes through {@link #retryWhileFull}. See journal/disk-space.md. It is thread-safe.
 */
public final class DataDisk implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DataDisk.class);

    private static final Duration RETRY_DELAY = Duration.ofMillis(50);
    private static final Duration DELAY_AFTER_FAILURE = Duration.ofSeconds(1);

    /** Small, because another program can take what the write leaves of it. */
    private static final long RELEASE_STEP_BYTES = 128 << 10;

    /** Keeps the state from alternating with every flush. */
    private static final Duration RESUME_DELAY = Duration.ofSeconds(2);

    private static final Duration LIMIT_PROBE_INTERVAL = Duration.ofSeconds(1);

    /** A failed compaction is repeated within this time. */
    private static final Duration COMPACTION_RETRY_TIMEOUT = Duration.ofSeconds(3);

    /** Only a start gets this part of the ballast. */
    private static final long START_BALLAST_BYTES = 6 << 20;

    private static final long MIN_AVAILABLE_BYTES = 4L << 30;

    private final Path directory;
    private final FileStore fileStore;
    private final long totalBytes;
    private final long availableBytes;
    private final BallastFile ballast;
    private final InodeBallast inodeBallast;
    private final Thread pollingThread =
            Thread.ofPlatform().name("arcstore-disk").daemon().unstarted(this::pollUntilClosed);
    private volatile DiskSpace space;
    private volatile boolean isDebtUrgent;
    private volatile boolean isClosed;
    private volatile boolean isContended;

    // Guarded by this.
    private final BallastReleaseLimiter releaseLimiter = new BallastReleaseLimiter(System.nanoTime());
    private final ContentionProbe contention = new ContentionProbe(System.nanoTime());
    private @Nullable Supplier<StoreFootprint> storePoller;
    private StoreFootprint lastFootprint = StoreFootprint.EMPTY;
    private long resumeNanos = System.nanoTime();
    private long nextLimitProbeNanos = resumeNanos;
    private long compactionRetryDeadlineNanos = resumeNanos;
    private int compactionTableCount;
    private boolean isCompactionRunning;

    /** Whether a compaction uses the inodes of the ballast, so that no refill may take them. */
    private boolean isReleasedForCompaction;

    /** The same for a repeated flush, which can start a second after its release. */
    private boolean isReleasedForFlush;

    /** The value of {@code compactionTableCount} for which the inode ballast is complete, or -1. */
    private int reservedTableCount = -1;

    private boolean isQuotaSuspected;
    private boolean isAtHiddenLimit;

    public interface Operation<T extends @Nullable Object, E extends Exception> {
        T run() throws E;
    }

    public interface Action<E extends Exception> {
        void run() throws E;
    }

    private DataDisk(Path directory) throws IOException {
        this.directory = directory;
        fileStore = Files.getFileStore(directory);
        totalBytes = fileStore.getTotalSpace();
        availableBytes =
                computeAvailableBytes(totalBytes, fileStore.getUsableSpace(), sumFileBytes(directory.toFile()));
        ballast = new BallastFile(directory.resolve(BallastFile.NAME));
        inodeBallast = InodeBallast.of(directory);
        inodeBallast.recordStart();
        space = measureBudget(StoreFootprint.EMPTY).toDiskSpace(false);
    }

    public static DataDisk open(Path directory) throws IOException {
        BallastFile.releaseForStart(directory);
        DataDisk disk = new DataDisk(directory);
        disk.pollingThread.start();
        return disk;
    }

    /** Returns whether {@code failure} or one of its causes reports a lack of disk space. */
    public static boolean isOutOfSpace(@Nullable Throwable failure) {
        if (failure == null) {
            return false;
        }
        // The Java binding has no code for Status::CompactionTooLarge, and Java has no exception type for ENOSPC.
        String message = String.valueOf(failure.getMessage());
        return (failure instanceof RocksDBException exception
                        && exception.getStatus() != null
                        && exception.getStatus().getCode() == Status.Code.Undefined)
                || message.endsWith("No space left on device")
                || message.endsWith("Disk quota exceeded")
                || isOutOfSpace(failure.getCause());
    }

    /** Returns the space that the node had at its start, by which the stores size their files and their backlogs. */
    public long getAvailableBytes() {
        return availableBytes;
    }

    /** Other programs may hold most of a file system. The floor keeps a start on a full one from shrinking the stores too far. */
    static long computeAvailableBytes(long totalBytes, long freeBytes, long ownBytes) {
        return Math.clamp(freeBytes + ownBytes, Math.min(totalBytes, MIN_AVAILABLE_BYTES), totalBytes);
    }

    /** What this process may not read counts as empty. */
    private static long sumFileBytes(File file) {
        File[] children = Files.isSymbolicLink(file.toPath()) ? null : file.listFiles();
        return children == null
                ? file.length()
                : Arrays.stream(children).mapToLong(DataDisk::sumFileBytes).sum();
    }

    /** Returns the last measurement, without blocking. */
    public DiskSpace getSpace() {
        return space;
    }

    /** Returns {@link DiskBudget#isDebtUrgent} of the last measurement, without blocking. */
    public boolean isDebtUrgent() {
        return isDebtUrgent;
    }

    /** Returns whether another program seems to take every byte that is freed, without blocking. */
    public boolean isContended() {
        return isContended;
    }

    /** Sets what each measurement calls. No call of the previous {@code poller} is in progress on return. */
    public synchronized void setStorePoller(@Nullable Supplier<StoreFootprint> poller) {
        storePoller = poller;
        isContended = false;
        applyBudget();
    }

    /**
     * Runs {@code operation}, and repeats it with a step of the ballast while it fails for lack of space. If the limiter allowed
     * less, a delay precedes the next release. None follows a release, which another program would take meanwhile. After
     * {@link #close} the failure is thrown.
     */
    public <T extends @Nullable Object, E extends Exception> T retryWhileFull(Operation<T, E> operation) throws E {
        boolean hasWaited = false;
        boolean isThrottled = false;
        while (true) {
            try {
                return operation.run();
            } catch (Exception failure) {
                if (isClosed || !isOutOfSpace(failure)) {
                    throw failure;
                }
            }
            if (isThrottled) {
                if (!hasWaited) {
                    LOGGER.error("The disk of {} has no free byte. Writes and deletes wait for space.", directory);
                    hasWaited = true;
                }
                LockSupport.parkNanos(RETRY_DELAY.toNanos());
            }
            isThrottled = !releaseForBlockedWrite(RELEASE_STEP_BYTES);
        }
    }

    /** Like {@link #retryWhileFull}, without a result. */
    public <E extends Exception> void runWithSpace(Action<E> action) throws E {
        this.<Boolean, E>retryWhileFull(() -> {
            action.run();
            return true;
        });
    }

    /** Releases ballast for a flush that has found the disk full, also the part that compactions never get, until {@link #endFlush}. */
    public synchronized void releaseForFlush() {
        isReleasedForFlush = true;
        var _ = releaseForBlockedWrite(lastFootprint.flushBytes() / 2);
    }

    /** The flush may still wait for its thread, so the next refill is a whole interval away. */
    public synchronized void endFlush() {
        isReleasedForFlush = false;
        nextLimitProbeNanos = System.nanoTime() + LIMIT_PROBE_INTERVAL.toNanos();
    }

    /** {@code maxTableCount} is the number of tables that the compactions which can run together write. */
    public synchronized void setCompactionState(int maxTableCount, boolean isRunning) {
        compactionTableCount = maxTableCount;
        isCompactionRunning = isRunning;
    }

    /** Releases inodes for a compaction that has failed, if few are free. */
    public synchronized void releaseForCompaction() {
        try {
            if (inodeBallast.releaseForCompaction()) {
                reservedTableCount = -1;
                isAtHiddenLimit = true;
                isReleasedForCompaction = true;
                compactionRetryDeadlineNanos = System.nanoTime() + COMPACTION_RETRY_TIMEOUT.toNanos();
            }
        } catch (IOException failure) {
            logFailure(failure);
        }
    }

    /** Returns whether a compaction uses the last inodes of the ballast, which suffice only for its tables. */
    public synchronized boolean isCompactionShortOfInodes() {
        return isReleasedForCompaction && inodeBallast.lacksCompactionShare();
    }

    /** Releases the ballast that holds temporary space. The next measurement takes back all but the headroom. */
    public void releaseTemporarySpace() {
        var _ = releaseBallast(totalBytes, DiskBudget.MIN_BALLAST_BYTES);
    }

    @Override
    public synchronized void close() {
        isClosed = true;
    }

    private void pollUntilClosed() {
        while (!isClosed) {
            LockSupport.parkNanos(applyBudget().toNanos());
        }
    }

    /** Measures the disk and the store, resizes the ballast, and returns the time until that is due again. */
    public synchronized Duration applyBudget() {
        if (isClosed || storePoller == null) {
            return RETRY_DELAY;
        }
        try {
            lastFootprint = storePoller.get();
            DiskBudget budget = measureBudget(lastFootprint);
            probeHiddenLimits(budget);
            // The budget counts the debt of compactions as spare, but that does not return on a contended disk.
            if (budget.lacksSpace(space.isFull()) || contention.isProbeLost() || isAtHiddenLimit) {
                resumeNanos = System.nanoTime() + RESUME_DELAY.toNanos();
            }
            isDebtUrgent = budget.isDebtUrgent();
            publishSpace(budget.toDiskSpace(System.nanoTime() - resumeNanos < 0));
            if (!isAtHiddenLimit || !isQuotaSuspected) {
                resizeBallast(budget);
            }
            return budget.getPollInterval();
        } catch (IOException failure) {
            logFailure(failure);
            return isOutOfSpace(failure) ? RETRY_DELAY : DELAY_AFTER_FAILURE;
        }
    }

    /** After a blocked write, tests for the limits that the free space does not show: a quota, and the number of inodes. */
    private void probeHiddenLimits(DiskBudget budget) throws IOException {
        isReleasedForCompaction &= isCompactionRunning || System.nanoTime() - compactionRetryDeadlineNanos < 0;
        if (isReleasedForCompaction
                || (isAtHiddenLimit && (isReleasedForFlush || System.nanoTime() - nextLimitProbeNanos < 0))) {
            return;
        }
        nextLimitProbeNanos = System.nanoTime() + LIMIT_PROBE_INTERVAL.toNanos();
        long probeBytes = DiskBudget.MIN_BALLAST_BYTES + budget.getStepBytes();
        isQuotaSuspected = isQuotaSuspected
                && budget.freeBytes() > 2 * probeBytes
                && !BallastFile.canAllocate(directory, probeBytes);
        if (reservedTableCount < compactionTableCount && inodeBallast.tryFill(compactionTableCount)) {
            reservedTableCount = compactionTableCount;
        }
        isAtHiddenLimit = isQuotaSuspected || reservedTableCount < compactionTableCount;
    }

    private void resizeBallast(DiskBudget budget) throws IOException {
        long releasableBytes = budget.ballastBytes() - START_BALLAST_BYTES;
        if (contention.recordMeasurement(budget.freeBytes(), releasableBytes, System.nanoTime())) {
            ballast.resizeTo(budget.ballastBytes() - ContentionProbe.PROBE_BYTES);
        }
        isContended = contention.isContended();
        if (!isContended) {
            ballast.resizeTo(releaseLimiter.chooseBallastBytes(budget, System.nanoTime()));
        }
    }

    private DiskBudget measureBudget(StoreFootprint footprint) throws IOException {
        return new DiskBudget(totalBytes, fileStore.getUsableSpace(), ballast.getByteCount(), footprint);
    }

    private void publishSpace(DiskSpace measured) {
        if (measured.isFull() && !space.isFull()) {
            LOGGER.warn("The disk of {} is full. Writes that add data get DISK_FULL.", directory);
        } else if (!measured.isFull() && space.isFull()) {
            LOGGER.info("The disk of {} has {} MiB to spare. Writes resume.", directory, measured.spareBytes() >> 20);
        }
        space = measured;
    }

    /** Returns whether all of {@code requestedBytes} was granted. Another program can win every release, so each is charged to the limiter. */
    private synchronized boolean releaseForBlockedWrite(long requestedBytes) {
        isQuotaSuspected = true;
        reservedTableCount = -1;
        // With ample space the next measurement is a second away, in which admitted writes could take all ballast.
        LockSupport.unpark(pollingThread);
        try {
            inodeBallast.releaseForWrite();
            long byteCount =
                    releaseLimiter.grantRelease(measureBudget(lastFootprint), requestedBytes, System.nanoTime());
            return releaseBallast(byteCount, START_BALLAST_BYTES) && byteCount == requestedBytes;
        } catch (IOException failure) {
            logFailure(failure);
            return false;
        }
    }

    /** Releases up to {@code byteCount} of the ballast beyond {@code retainedBytes}, and returns whether there was any. */
    private synchronized boolean releaseBallast(long byteCount, long retainedBytes) {
        long ballastBytes = ballast.getByteCount();
        if (byteCount <= 0 || ballastBytes <= retainedBytes) {
            return false;
        }
        try {
            ballast.resizeTo(Math.max(retainedBytes, ballastBytes - byteCount));
            return true;
        } catch (IOException failure) {
            logFailure(failure);
            return false;
        }
    }

    private void logFailure(IOException failure) {
        if (!isOutOfSpace(failure)) {
            LOGGER.warn("Cannot measure or reserve the space of {}: {}", directory, failure.toString());
        }
    }
}
