package io.arcstore.node.port;

/** The connection on which a response will leave. A node builds a large result only when its channel can take it. */
public interface ReplyChannel {
    /** A channel that holds no output, as for a call of a node to itself. */
    ReplyChannel UNBUFFERED = () -> true;

    /** Returns whether the unsent output of this channel, and of all channels together, leaves room for a large response. */
    boolean hasCapacity();

    /** Returns whether no response can arrive any more. */
    default boolean isClosed() {
        return false;
    }
}
