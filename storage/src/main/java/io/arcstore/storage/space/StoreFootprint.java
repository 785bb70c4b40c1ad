package io.arcstore.storage.space;

/**
 * The disk space that the document store uses and needs. The sizes of tables include their sidecars.
 *
 * @param compressionRatio the logical bytes per byte of a table file
 * @param flushBytes what a flush of all memtables and the compactions of the metadata and of the rows write
 * @param maxCompactionBytes the input of the compactions that can run together, however large the tables are
 * @param debtBytes the used space that returns when the running compactions end: their unfinished output, and the replaced
 *     tables that they still keep
 * @param backlogBytes what a backlog of level 0 adds to {@code maxCompactionBytes}, until one compaction has rewritten it
 * @param writtenBytes what flushes and compactions have written so far
 * @param isBusy whether a flush or a compaction is running or due
 */
public record StoreFootprint(
        long tableBytes,
        double compressionRatio,
        long flushBytes,
        long maxCompactionBytes,
        long debtBytes,
        long backlogBytes,
        long writtenBytes,
        boolean isBusy) {
    public static final StoreFootprint EMPTY = new StoreFootprint(0, 1, 0, 0, 0, 0, 0, false);

    /** Returns the most that flushes and compactions write before they delete their inputs. */
    long getTemporaryBytes() {
        return flushBytes + Math.min(tableBytes, maxCompactionBytes);
    }

    /** Returns the logical size at which the tables and their compactions would take {@code addedBytes} more than now. */
    long computeCapacityBytes(long addedBytes) {
        long byteCount = Math.max(0, tableBytes + Math.min(tableBytes, maxCompactionBytes) + addedBytes);
        return (long) (compressionRatio * (double) Math.max(byteCount / 2, byteCount - maxCompactionBytes));
    }
}
