package io.arcstore.client;

import io.arcstore.model.Topology;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.SignedHistory;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The node in whose process an {@link EmbeddedClient} runs. Any thread may call it. */
public interface LocalNode {
    String getId();

    Topology getTopology();

    /** Returns the token of new connections. */
    String getToken();

    /** Returns the history that a response of the node names now. */
    SignedHistory getHistory();

    /** Returns where this process reaches {@code address} if that is the node's own, and otherwise null. */
    @Nullable
    InetSocketAddress findOwnSocket(String address);

    /**
     * Offers a small read or a probe without a socket. Exactly one of the callbacks runs, on {@code loop} and perhaps before the method
     * returns. After {@code onDeclined} the request had no effect.
     */
    void offerRequest(Request request, Executor loop, Consumer<Response> onResponse, Runnable onDeclined);
}
