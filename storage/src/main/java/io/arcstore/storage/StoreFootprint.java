package io.arcstore.storage;

/**
 * The disk space that the document store uses and needs.
 *
 * @param compressionRatio the logical bytes per byte of a table file
 * @param temporaryBytes the most that flushes and compactions write before they delete their inputs
 * @param isBusy whether a flush or a compaction is running or due
 */
record StoreFootprint(long tableBytes, double compressionRatio, long temporaryBytes, boolean isBusy) {
    static final StoreFootprint EMPTY = new StoreFootprint(0, 1, 0, false);
}
