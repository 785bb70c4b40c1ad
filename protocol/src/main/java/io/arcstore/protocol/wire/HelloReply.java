package io.arcstore.protocol.wire;

import io.arcstore.model.ErrorCode;

/** The first frame from the node that accepted a connection. Its encoding is the same in every protocol version. */
public sealed interface HelloReply {
    /** The connection is open. */
    record Accepted(String nodeId) implements HelloReply {}

    /** The node has processed nothing from the connection, and closes it. */
    record Refused(ErrorCode code, String message) implements HelloReply {}
}
