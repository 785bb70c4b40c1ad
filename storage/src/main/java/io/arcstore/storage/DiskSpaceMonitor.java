package io.arcstore.storage;

import java.io.IOException;
import java.nio.file.FileStore;

/** Tells the event loop whether a disk is nearly full, from a value that a worker refreshes while it is asked for. */
final class DiskSpaceMonitor {
    /** The reserve is for flushes, compactions and the log records of deletes. A small disk reserves a tenth. */
    private static final long MAX_RESERVE_BYTES = 1L << 30;

    private static final long REFRESH_INTERVAL_NANOS = 100_000_000;

    private final FileStore disk;
    private final WorkerPool worker;
    private final long reserveBytes;
    private long lastRefreshNanos = System.nanoTime();
    private volatile boolean isDiskFull;

    DiskSpaceMonitor(FileStore disk, WorkerPool worker) throws IOException {
        this.disk = disk;
        this.worker = worker;
        reserveBytes = Math.min(MAX_RESERVE_BYTES, disk.getTotalSpace() / 10);
        refreshState();
    }

    boolean isDiskFull() {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastRefreshNanos > REFRESH_INTERVAL_NANOS) {
            lastRefreshNanos = nowNanos;
            worker.submitTask(this::refreshState);
        }
        return isDiskFull;
    }

    private void refreshState() throws IOException {
        isDiskFull = disk.getUsableSpace() < reserveBytes;
    }
}
