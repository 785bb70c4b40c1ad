package io.arcstore.server.net;

import io.arcstore.model.ErrorCode;
import io.arcstore.protocol.wire.Hello;
import io.arcstore.protocol.wire.HelloReply;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;

/** Decides who may connect to a node, and presents the credentials of the node to its peers. */
public final class Authenticator {
    private final String nodeId;
    private final String address;
    private final String token;

    /** {@code address} is the {@code host:port} at which peers reach the node. */
    public Authenticator(String nodeId, String address, String token) {
        this.nodeId = nodeId;
        this.address = address;
        this.token = token;
    }

    Hello createPeerHello(String peerId, boolean isBulk) {
        return new Hello.Peer(token, nodeId, address, peerId, isBulk);
    }

    HelloReply authenticate(Hello hello) {
        // The time of this comparison depends only on the length of its first argument.
        if (!MessageDigest.isEqual(
                hello.token().getBytes(StandardCharsets.UTF_8), token.getBytes(StandardCharsets.UTF_8))) {
            return new HelloReply.Refused(ErrorCode.UNAUTHENTICATED, "the token is not the one of this cluster");
        }
        if (hello instanceof Hello.Peer peer && !peer.targetNodeId().equals(nodeId)) {
            return new HelloReply.Refused(
                    ErrorCode.INVALID_REQUEST,
                    "the node at " + address + " is " + nodeId + ", not " + peer.targetNodeId());
        }
        return new HelloReply.Accepted(nodeId);
    }
}
