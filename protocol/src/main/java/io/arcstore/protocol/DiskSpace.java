package io.arcstore.protocol;

/**
 * How much more the disk of a node can store.
 *
 * @param spareBytes the free space beyond the reserve; negative while a part of the reserve is in use
 * @param capacityBytes the logical size of the node's replicas at which {@code spareBytes} would be 0
 * @param isFull whether the node refuses growth
 * @param isCritical whether growth that was already admitted must stop too, to leave room for compactions
 * @param isCompacting whether a flush or a compaction is running or due, which may free space
 */
public record DiskSpace(
        long spareBytes, long capacityBytes, boolean isFull, boolean isCritical, boolean isCompacting) {}
