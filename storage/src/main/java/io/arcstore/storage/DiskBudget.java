package io.arcstore.storage;

import io.arcstore.protocol.DiskSpace;

/**
 * Divides the unused space of a disk at one moment. The reserve consists of the store's temporary space, the minimum
 * ballast, and headroom for the writes that are admitted before the leaders know that the disk is full.
 */
record DiskBudget(long totalBytes, long freeBytes, long ballastBytes, StoreFootprint footprint) {
    /** Compactions never get this part of the ballast. It is for the log records of deletes, and for starts. */
    static final long MIN_BALLAST_BYTES = 16 << 20;

    private static final long MAX_HEADROOM_BYTES = 1L << 30;

    /** No program writes this much between two measurements. */
    private static final long AMPLE_BYTES = 16L << 30;

    /** Returns whether the disk is so far from full that the temporary space needs no protection yet. */
    boolean hasAmpleSpace() {
        return getSpareBytes() > AMPLE_BYTES;
    }

    /** A full disk stays full until a quarter of the headroom is spare, so that the state does not alternate. */
    DiskSpace toDiskSpace(boolean wasFull) {
        long spareBytes = getSpareBytes();
        return new DiskSpace(
                spareBytes,
                (long) (Math.max(0, footprint.tableBytes() + spareBytes) * footprint.compressionRatio()),
                spareBytes < (wasFull ? getHeadroomBytes() / 4 : 0));
    }

    /** The ballast holds the temporary space, releases what a busy store lacks, and grows only beyond the headroom. */
    long getTargetBallastBytes() {
        long affordableBytes = freeBytes + ballastBytes - getHeadroomBytes();
        long targetBytes = footprint.isBusy()
                ? Math.max(affordableBytes - footprint.temporaryBytes(), Math.min(ballastBytes, MIN_BALLAST_BYTES))
                : Math.max(affordableBytes, ballastBytes);
        return Math.min(targetBytes, MIN_BALLAST_BYTES + (hasAmpleSpace() ? 0 : footprint.temporaryBytes()));
    }

    private long getSpareBytes() {
        return freeBytes + ballastBytes - footprint.temporaryBytes() - MIN_BALLAST_BYTES - getHeadroomBytes();
    }

    private long getHeadroomBytes() {
        return Math.min(MAX_HEADROOM_BYTES, totalBytes / 16);
    }
}
