package io.arcstore.model;

/**
 * An operator's announcement that a member may be stopped. It leads nothing, and its replicas are not rebuilt.
 *
 * @param startEpoch distinguishes a renewal from the maintenance that it replaces
 * @param durationMillis measured by the leader of the controller, so its failover restarts the duration
 */
public record Maintenance(String nodeId, long startEpoch, long durationMillis) {}
