package io.arcstore.protocol.wire;

import io.arcstore.protocol.Request;

/**
 * A request from a client. The client chooses {@code callId}, and may have many calls in flight. A node reads the id from the
 * first bytes of a frame that it refuses, so this record must not gain an optional field.
 */
public record RequestFrame(long callId, Request request) {}
