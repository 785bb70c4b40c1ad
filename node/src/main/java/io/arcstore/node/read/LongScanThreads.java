package io.arcstore.node.read;

/**
 * Assigns threads to the long scans of a node, of which only counts use several. While the node serves pages, a scan gets half of the
 * store's threads if no other is running, and otherwise one. So any number of counts leave about half of the cores to the pages.
 */
final class LongScanThreads {
    private int runningScanCount;

    /** Returns the thread count of a new scan, for which the caller must later call {@link #endScan}. */
    int startScan(int maxThreadCount, boolean hasPages) {
        boolean isOnlyScan = runningScanCount++ == 0;
        if (!hasPages) {
            return maxThreadCount;
        }
        return isOnlyScan ? Math.max(1, maxThreadCount / 2) : 1;
    }

    void endScan() {
        runningScanCount--;
    }
}
