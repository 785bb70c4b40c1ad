package io.arcstore.controller;

import io.arcstore.model.Topology;
import io.arcstore.model.TopologyDelta;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.PeerMessage;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** What the controller, and the reporter and the relays on every node, need from their node. Callbacks run on its event loop. */
public interface ControllerHost {
    String getNodeId();

    Scheduler getScheduler();

    RandomGenerator getRandom();

    /** Returns the newest topology that this node has adopted. */
    Topology getTopology();

    /** Returns the tree over the members of {@link #getTopology}. */
    MemberTree getTree();

    /** Returns the current status of this node. It costs time in proportion to its replicas. */
    Response.NodeStatus getNodeStatus();

    /**
     * Returns a value that is non-zero while this node leads the controller's arc and has loaded every topology that
     * earlier leaders committed. It differs between two periods of leadership.
     */
    long getControllerTerm();

    /**
     * Commits {@code delta}, whose epoch is its base epoch plus one, on the condition that the base epoch is still the
     * latest. On true, this node has adopted it and has started to spread it. On false it may or may not commit later.
     */
    void commit(TopologyDelta delta, Consumer<Boolean> onComplete);

    /** Sends a message to another node, without any delivery guarantee. */
    void sendMessage(String nodeId, PeerMessage message);

    /** Calls a node, possibly this one. The callback runs exactly once: with OUTCOME_UNKNOWN after the timeout. */
    void call(String nodeId, Request request, long timeoutNanos, Consumer<Response> callback);

    /** Like {@link #call}, to the node believed to lead the controller. After a failure, the next call tries another. A topology in the response is adopted. */
    void callController(ControllerRequest request, long timeoutNanos, Consumer<Response> callback);

    /** Runs a pure, slow computation on a worker thread. */
    <T> void compute(Supplier<T> task, Consumer<T> callback);
}
