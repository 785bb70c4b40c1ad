package io.arcstore.protocol.wire;

import io.arcstore.model.format.OptionalField;
import io.arcstore.model.format.Tag;
import io.arcstore.protocol.RequestClass;
import org.jspecify.annotations.Nullable;

/** The first frame of a connection, from the side that opened it. {@code toString} omits the token. */
public sealed interface Hello {
    /**
     * Opens a connection for {@link RequestFrame}s.
     *
     * @param requestClass null stands for {@link RequestClass#MIXED}
     * @param readTimeoutMillis how long the client waits for a read, or 0 if it does not say
     * @param clusterId that of the topology that the client has, or null
     * @param isBulkWriter whether {@link io.arcstore.protocol.Request.ExpireBulkWrites} applies to this connection
     */
    @Tag(42908)
    record Client(
            String token,
            @OptionalField(1) @Nullable RequestClass requestClass,
            @OptionalField(2) long readTimeoutMillis,
            @OptionalField(3) @Nullable String clusterId,
            @OptionalField(4) boolean isBulkWriter)
            implements Hello {
        public Client(
                String token, @Nullable RequestClass requestClass, long readTimeoutMillis, @Nullable String clusterId) {
            this(token, requestClass, readTimeoutMillis, clusterId, false);
        }

        public Client(String token) {
            this(token, null, 0, null);
        }

        @Override
        public String toString() {
            return "Hello.Client";
        }
    }

    /**
     * Tells a removed member, which may run on an old disk, where the cluster has continued. It has no token, because the address of
     * that member may belong to a stranger by now.
     *
     * @param signature the HMAC of the cluster id and {@code address} under the root token
     */
    @Tag(1402)
    record Announcement(String address, String signature) implements Hello {}

    /**
     * Opens a connection for peer frames in both directions.
     *
     * @param address the {@code host:port} at which the sender listens
     * @param targetNodeId the node that the sender expects; any other node refuses
     * @param isBulk whether the connection carries only snapshot chunks, which must not delay other messages
     * @param requiredVersion the protocol version below which the receiver refuses, before it reads any further frame
     * @param clusterId that of the sender, or null; a node of another cluster refuses
     */
    @Tag(58791)
    record Peer(
            String token,
            String nodeId,
            String address,
            String targetNodeId,
            boolean isBulk,
            @OptionalField(1) int requiredVersion,
            @OptionalField(2) @Nullable String clusterId)
            implements Hello {
        @Override
        public String toString() {
            return "Hello.Peer[" + nodeId + " at " + address + " to " + targetNodeId + "]";
        }
    }
}
