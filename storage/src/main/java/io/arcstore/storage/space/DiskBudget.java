package io.arcstore.storage.space;

import io.arcstore.protocol.DiskSpace;
import java.time.Duration;

/**
 * Divides the unused space of a disk at one moment. The reserve consists of the store's temporary space, the minimum
 * ballast, and headroom for the writes that are admitted before the leaders know that the disk is full. The debt of compactions
 * counts as spare while the headroom lasts, so it delays the writer and refuses no write.
 */
record DiskBudget(long totalBytes, long freeBytes, long ballastBytes, StoreFootprint footprint) {
    /** Compactions never get this part of the ballast. It is for the log records and flushes of deletes, and for starts. */
    static final long MIN_BALLAST_BYTES = 16 << 20;

    private static final long MAX_HEADROOM_BYTES = 1L << 30;
    static final long MAX_STEP_BYTES = 32 << 20;

    /** No program writes this much between two measurements. */
    private static final long AMPLE_BYTES = 16L << 30;

    /** Returns whether the disk is so far from full that the temporary space needs no protection yet. */
    private boolean hasAmpleSpace() {
        return getCurrentSpareBytes() > AMPLE_BYTES;
    }

    /** A full disk stays full until a quarter of the headroom is spare. */
    boolean lacksSpace(boolean wasFull) {
        return getSpareBytes() < (wasFull ? getHeadroomBytes() / 4 : 0);
    }

    /** Returns whether compactions must catch up before the tables grow much further. */
    boolean isDebtUrgent() {
        return getDebtBytes() > 0 && getCurrentSpareBytes() < 0 && getSpareBytes() >= 0;
    }

    DiskSpace toDiskSpace(boolean isFull) {
        long spareBytes = getSpareBytes();
        return new DiskSpace(
                spareBytes,
                footprint.computeCapacityBytes(spareBytes),
                isFull,
                spareBytes < -getHeadroomBytes() / 2,
                footprint.isBusy());
    }

    /**
     * The ballast holds the temporary space, and one step that another program may take. A busy store has one step free, as
     * far as {@code maxReleaseBytes} allows. An idle store takes back only what exceeds the headroom, which leaves the steps of other nodes on this disk alone.
     */
    long getTargetBallastBytes(long maxReleaseBytes) {
        long retainedBytes = Math.max(ballastBytes - maxReleaseBytes, Math.min(ballastBytes, MIN_BALLAST_BYTES));
        long unusedBytes = freeBytes + ballastBytes;
        long targetBytes = footprint.isBusy()
                ? Math.max(unusedBytes - getStepBytes(), retainedBytes)
                : Math.max(unusedBytes - getHeadroomBytes(), ballastBytes);
        return Math.min(
                targetBytes,
                MIN_BALLAST_BYTES + (hasAmpleSpace() ? 0 : footprint.getTemporaryBytes() + getStepBytes()));
    }

    /** Returns the time until the next measurement, in which a compaction must not use up the free space. */
    Duration getPollInterval() {
        if (hasAmpleSpace()) {
            return Duration.ofSeconds(1);
        }
        return Duration.ofMillis(footprint.isBusy() && freeBytes < 4 * getStepBytes() ? 5 : 50);
    }

    long getStepBytes() {
        return Math.min(MAX_STEP_BYTES, getHeadroomBytes());
    }

    /** Returns what is spare once the debt has returned. Half of the headroom must be unused at any time. */
    private long getSpareBytes() {
        long unusedBytes = freeBytes + ballastBytes - footprint.flushBytes() - MIN_BALLAST_BYTES;
        long settledBytes = getCurrentSpareBytes() + getDebtBytes();
        return unusedBytes < getHeadroomBytes() / 2 ? getCurrentSpareBytes() : settledBytes;
    }

    /** The space of a backlog returns only if its compaction fits, so it may borrow no more than a part of the headroom. */
    private long getDebtBytes() {
        return footprint.debtBytes() + Math.min(footprint.backlogBytes(), getHeadroomBytes() / 4);
    }

    private long getCurrentSpareBytes() {
        return freeBytes + ballastBytes - footprint.getTemporaryBytes() - MIN_BALLAST_BYTES - getHeadroomBytes();
    }

    private long getHeadroomBytes() {
        return Math.min(MAX_HEADROOM_BYTES, totalBytes / 16);
    }
}
