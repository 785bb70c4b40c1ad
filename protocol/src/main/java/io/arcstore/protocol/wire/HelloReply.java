package io.arcstore.protocol.wire;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;

/** The first frame from the node that accepted a connection. */
public sealed interface HelloReply {
    /** The connection is open, with the newest protocol version that both sides know. */
    @Tag(32814)
    record Accepted(String nodeId, @OptionalField(1) int version) implements HelloReply {}

    /** The node has processed nothing from the connection, and closes it. */
    @Tag(6492)
    record Refused(ErrorCode code, String message) implements HelloReply {}
}
