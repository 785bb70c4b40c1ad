package io.arcstore.protocol;

/** A {@link Response.NodeStatus} in a form that relays copy without decoding it. */
@SuppressWarnings("ArrayRecordComponent")
public record EncodedStatus(String nodeId, long epoch, byte[] body) {}
