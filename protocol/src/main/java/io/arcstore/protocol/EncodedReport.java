package io.arcstore.protocol;

/**
 * The report of a node to the controller, which is also its sign of life. Relays do not decode {@code body}.
 *
 * @param isPeriodic whether the report has every arc that the node leads, instead of those that have changed
 * @param ageNanos how long the report has waited on its node and on relays
 */
@SuppressWarnings("ArrayRecordComponent")
public record EncodedReport(String nodeId, boolean isPeriodic, long ageNanos, byte[] body) {}
