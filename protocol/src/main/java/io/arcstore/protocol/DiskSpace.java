package io.arcstore.protocol;

/**
 * How much more the disk of a node can store.
 *
 * @param spareBytes the free space beyond the reserve; negative while a part of the reserve is in use
 * @param capacityBytes the logical size of the node's replicas at which {@code spareBytes} would be 0
 * @param isFull whether the node refuses growth
 */
public record DiskSpace(long spareBytes, long capacityBytes, boolean isFull) {}
