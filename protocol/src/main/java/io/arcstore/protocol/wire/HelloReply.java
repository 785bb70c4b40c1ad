package io.arcstore.protocol.wire;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.format.Tag;

/** The first frame from the node that accepted a connection. Its encoding is the same in every protocol version. */
public sealed interface HelloReply {
    /** The connection is open. */
    @Tag(32814)
    record Accepted(String nodeId) implements HelloReply {}

    /** The node has processed nothing from the connection, and closes it. */
    @Tag(6492)
    record Refused(ErrorCode code, String message) implements HelloReply {}
}
