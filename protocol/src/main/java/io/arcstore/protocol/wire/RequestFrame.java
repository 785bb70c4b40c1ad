package io.arcstore.protocol.wire;

import io.arcstore.protocol.Request;

/** A request from a client. The client chooses {@code callId}, and may have many calls in flight. */
public record RequestFrame(long callId, Request request) {}
