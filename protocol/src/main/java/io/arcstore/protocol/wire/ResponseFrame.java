package io.arcstore.protocol.wire;

import io.arcstore.protocol.Response;

/** The response to the {@link RequestFrame} with the same {@code callId}. Responses arrive in any order. */
public record ResponseFrame(long callId, Response response) {}
