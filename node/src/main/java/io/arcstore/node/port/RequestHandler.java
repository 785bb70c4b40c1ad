package io.arcstore.node.port;

import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.function.Consumer;

/** Serves the requests of clients or of peers. */
public interface RequestHandler {
    /** {@code responder} is called at most once, perhaps at once, and sends the response on {@code channel}. Another thread may encode the response later, so it must not change. */
    void handleRequest(Request request, ReplyChannel channel, Consumer<Response> responder);
}
