package io.arcstore.verification.simulation.environment;

import static io.arcstore.verification.simulation.environment.EventQueue.MICROSECOND;

import org.jspecify.annotations.Nullable;

/** The two stores of one running process, and the faults of the device under them. */
public final class SimulatedDisk {
    private static final long MIN_LATENCY_NANOS = 20 * MICROSECOND;
    private static final long HEALTHY_MAX_LATENCY_NANOS = 2000 * MICROSECOND;
    private static final int OPERATIONS_PER_SYNC = 3;

    final EventLoop loop;
    final RandomSource random;
    final Coverage coverage;
    private final Channel logCompletions;
    private final Channel storeCompletions;
    private final SimulatedLogStore log;
    private final SimulatedDocumentStore store;
    private long maxLatencyNanos = HEALTHY_MAX_LATENCY_NANOS;
    private long addedFlushLatencyNanos;
    private long spareBytes = 1L << 40;
    private long addedLatencyNanos;
    private long storeBytesPerSecond;
    private long storeIdleNanos;
    private long operationNanos;
    private long deviceIdleNanos;
    private long lastSyncEndNanos;
    private boolean isFull;
    private boolean isQuotaExhausted;
    private boolean dropsAllUnsyncedWrites;
    private @Nullable Runnable onSyncFailure;

    public SimulatedDisk(DiskImage image, EventLoop loop, RandomSource random, Coverage coverage) {
        this.loop = loop;
        this.random = random;
        this.coverage = coverage;
        this.logCompletions = loop.createChannel();
        this.storeCompletions = loop.createChannel();
        this.log = new SimulatedLogStore(image.logRecords, this);
        this.store = new SimulatedDocumentStore(image.storeContent, this);
    }

    public SimulatedLogStore getLog() {
        return log;
    }

    public SimulatedDocumentStore getStore() {
        return store;
    }

    /** Returns one of the images that a crash at this moment may leave. */
    public DiskImage drawCrashImage() {
        return new DiskImage(log.drawSurvivingRecords(), store.drawSurvivingContent());
    }

    /** Makes each operation take up to {@code nanos}; 0 restores the healthy latency. */
    public void setMaxLatency(long nanos) {
        maxLatencyNanos = Math.max(nanos, HEALTHY_MAX_LATENCY_NANOS);
    }

    /** Makes every operation take {@code nanos} longer. */
    public void setAddedLatency(long nanos) {
        addedLatencyNanos = nanos;
    }

    /** Delays each flush of the store by {@code nanos}, and none of its writes. */
    public void setAddedFlushLatency(long nanos) {
        addedFlushLatencyNanos = nanos;
    }

    /** Limits the rate at which the document store writes documents; 0 removes the limit. */
    public void setStoreBytesPerSecond(long bytesPerSecond) {
        storeBytesPerSecond = bytesPerSecond;
        storeIdleNanos = loop.getNanos();
    }

    /** Limits the operations of both stores together; 0 removes the limit. */
    public void setOperationsPerSecond(int operationsPerSecond) {
        operationNanos = operationsPerSecond == 0 ? 0 : EventQueue.SECOND / operationsPerSecond;
        deviceIdleNanos = loop.getSimulatedNanos();
        lastSyncEndNanos = deviceIdleNanos;
    }

    /** While the log is hung, no append completes. */
    public void setLogHung(boolean isHung) {
        logCompletions.setHeld(isHung);
    }

    /** Completes the oldest append of a hung log. */
    public void completeOldestAppend() {
        logCompletions.releaseOldestTask();
    }

    /** Makes a crash drop every unsynced write instead of a random suffix of them. */
    public void dropAllUnsyncedWritesOnCrash() {
        dropsAllUnsyncedWrites = true;
    }

    /** While the document store is hung, no write or flush completes. */
    public void setStoreHung(boolean isHung) {
        storeCompletions.setHeld(isHung);
    }

    public void setFull(boolean shouldBeFull) {
        isFull = shouldBeFull;
    }

    /** Runs {@code onFailure}, which must stop the process, in place of the next sync. Null withdraws the fault. */
    public void failNextSync(@Nullable Runnable onFailure) {
        onSyncFailure = onFailure;
    }

    public void setSpareBytes(long byteCount) {
        spareBytes = byteCount;
    }

    /** Makes the disk report that it is full, with unchanged spare bytes. */
    public void setQuotaExhausted(boolean isExhausted) {
        isQuotaExhausted = isExhausted;
    }

    boolean isQuotaExhausted() {
        return isQuotaExhausted;
    }

    long getSpareBytes() {
        return spareBytes;
    }

    boolean isFull() {
        return isFull;
    }

    int drawSurvivingCount(int durableCount, int writtenCount) {
        return dropsAllUnsyncedWrites ? durableCount : random.drawBoundaryBiased(durableCount, writtenCount);
    }

    long drawLatency() {
        return addedLatencyNanos
                + random.nextLong(MIN_LATENCY_NANOS, random.drawChance(0.25) ? maxLatencyNanos : maxLatencyNanos / 8);
    }

    void completeLogSync(Runnable completion) {
        long nowNanos = loop.getSimulatedNanos();
        // Appends share a sync that has not started yet.
        if (lastSyncEndNanos - OPERATIONS_PER_SYNC * operationNanos <= nowNanos) {
            lastSyncEndNanos = nowNanos + enqueueOperations(OPERATIONS_PER_SYNC);
        }
        logCompletions.post(lastSyncEndNanos - nowNanos + drawLatency(), () -> finishSync(completion));
    }

    void completeStoreSync(Runnable completion) {
        Runnable finish = () -> finishSync(completion);
        long addedNanos = addedFlushLatencyNanos;
        storeCompletions.post(
                enqueueOperations(4 * OPERATIONS_PER_SYNC) + 4 * drawLatency(),
                addedNanos == 0 ? finish : () -> loop.schedule(addedNanos, finish));
    }

    void completeStoreWrite(long documentBytes, Runnable completion) {
        long queueNanos = 0;
        if (storeBytesPerSecond > 0) {
            queueNanos = Math.max(0, storeIdleNanos - loop.getNanos())
                    + documentBytes * EventQueue.SECOND / storeBytesPerSecond;
            storeIdleNanos = loop.getNanos() + queueNanos;
        }
        storeCompletions.post(queueNanos + drawLatency(), completion);
    }

    /** Returns the time until a capped device has completed {@code operationCount} more operations. */
    private long enqueueOperations(int operationCount) {
        long nowNanos = loop.getSimulatedNanos();
        deviceIdleNanos = Math.max(deviceIdleNanos, nowNanos) + operationCount * operationNanos;
        return deviceIdleNanos - nowNanos;
    }

    private void finishSync(Runnable completion) {
        (onSyncFailure == null ? completion : onSyncFailure).run();
    }
}
