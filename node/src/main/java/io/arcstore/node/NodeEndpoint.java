package io.arcstore.node;

import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.node.read.PublishedReader;
import io.arcstore.protocol.FeedLag;
import io.arcstore.protocol.NodeDelays;
import io.arcstore.protocol.PeerFrame;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of a node, called on its event loop unless stated otherwise. An exception from any of them, or from a task or callback of the
 * node, is a broken invariant: the host must stop the process.
 */
public interface NodeEndpoint {
    /** Recovers from the stores and starts the timers. It precedes all other calls. */
    void start();

    /** Handles a client request, whose content is not trusted. {@code responder} is called at most once, perhaps at once. */
    void onRequest(Request request, Consumer<Response> responder);

    /** Counts a request that the host has refused on behalf of the node. Any thread may call it. */
    void onRequestRefused(Request request);

    /** Returns the input for reads and probes that any thread may use. */
    PublishedReader getPublishedReader();

    /** Only the event loop calls it. */
    default List<FeedLag> listFeedLags() {
        return List.of();
    }

    /** Only the event loop calls it. */
    default NodeDelays collectDelays() {
        return NodeDelays.NONE;
    }

    void onPeerFrame(String peerId, PeerFrame frame);

    /**
     * Reports that a part of a large frame has arrived. The later frames of its connection wait behind it.
     *
     * @param isBulk whether that is the connection for snapshot chunks, and not the one for heartbeats
     * @param transitNanos the time since the previous part of the same frame
     */
    void onPeerFrameProgress(String peerId, boolean isBulk, long transitNanos);

    /** Reports that the connection to a peer was reset or refused, which starts failover at once. */
    void onPeerDisconnected(String peerId);

    /** Returns null until the node is initialized or has adopted a topology. Any thread may call it. */
    @Nullable
    Topology getTopology();

    /** See {@link io.arcstore.protocol.SignedHistory#provisionalEpoch}. Any thread may call it. */
    long getProvisionalEpoch();

    /** Adopts a committed topology, with which an empty node joins a cluster. It creates arcs only after a {@link Request.PrepareCreation}. */
    void adoptTopology(TopologyDelta delta);

    /** Hands over every leadership, then calls {@code onStopped}, after a few seconds at most. */
    void prepareToStop(Runnable onStopped);
}
