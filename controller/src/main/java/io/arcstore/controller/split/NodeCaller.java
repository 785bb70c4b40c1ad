package io.arcstore.controller.split;

import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.function.Consumer;

/** Calls a node. The callback runs exactly once, on the event loop: with a refusal after the timeout. */
public interface NodeCaller {
    void call(String nodeId, Request request, long timeoutNanos, Consumer<Response> callback);
}
