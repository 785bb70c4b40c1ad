package io.arcstore.node.port;

import io.arcstore.protocol.PeerFrame;

/** Carries frames between nodes, without any delivery guarantee. It never blocks, and never calls the node reentrantly. */
public interface Transport {
    /** Sets the {@code host:port} of a node. The transport also knows the address of each node that has contacted it. */
    void setAddress(String nodeId, String address);

    /** Sends a frame, connecting if necessary. It is dropped if the peer is unreachable or its send buffer is full. */
    void send(String nodeId, PeerFrame frame);

    /** Returns the channel that carries large replies to {@code nodeId}. */
    default ReplyChannel getReplyChannel(String nodeId) {
        return ReplyChannel.UNBUFFERED;
    }
}
