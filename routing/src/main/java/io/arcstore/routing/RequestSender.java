package io.arcstore.routing;

import io.arcstore.protocol.Request;
import org.jspecify.annotations.Nullable;

/**
 * The network below a {@link Router}. It keeps no timeouts: it reports what it learns to {@link Router#onResponse},
 * {@link Router#onNotSent} and {@link Router#onDisconnected}, and never before {@link #send} has returned.
 *
 * <p>Requests and responses may be lost, delayed or reordered, and responses duplicated. A write must not be duplicated,
 * because the refusal of one copy would be taken for the outcome of both.
 */
@FunctionalInterface
public interface RequestSender {
    /** Sends {@code request} to {@code address}. {@code nodeId} is null unless the address is that of a known member. */
    void send(String address, @Nullable String nodeId, long callId, Request request);

    /** Closes the connection to {@code address} without reporting it. No call awaits a response on it. The default keeps it. */
    default void releaseConnection(String address) {}
}
