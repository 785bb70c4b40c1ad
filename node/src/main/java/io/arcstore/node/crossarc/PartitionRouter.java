package io.arcstore.node.crossarc;

import io.arcstore.model.Arc;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Member;
import io.arcstore.model.Position;
import io.arcstore.model.Stripe;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.routing.ArcReply;
import io.arcstore.routing.ArcTarget;
import io.arcstore.routing.Router;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds and calls the partitions of a root, with the routing, hedging and retries of a client. */
final class PartitionRouter {
    private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final NodeContext context;
    private final Router router;

    PartitionRouter(NodeContext context) {
        this.context = context;
        this.router = new Router(context.scheduler(), context.random(), this::sendRequest, List.of());
    }

    /** Returns disjoint arcs that cover the subtree of {@code root}, by start position, or null while some are unknown. */
    @Nullable
    List<Arc> findPartitions(Position root) {
        router.adoptTopology(context.topology().get());
        return router.findCoveringArcs(Interval.ofSubtree(root));
    }

    /** Takes the result of the last split of a local replica, which the topology may not show yet. */
    void learnSplit(ArcStateMachine machine) {
        router.adoptTopology(context.topology().get());
        router.learnDescriptor(machine.getArc());
        machine.getState().lastSplitChildren().forEach(router::learnDescriptor);
    }

    /**
     * Sends all {@code requests} at once, and yields their responses in the same order. A request whose arc has been split
     * ends with STALE_EPOCH.
     */
    void callPartitions(Position root, List<PartitionRequest> requests, Consumer<List<Response>> callback) {
        Map<Integer, Response> responses = new TreeMap<>();
        if (requests.isEmpty()) {
            context.scheduler().defer(() -> callback.accept(List.of()));
        }
        for (int index = 0; index < requests.size(); index++) {
            int requestIndex = index;
            callPartition(root, requests.get(index), reply -> {
                responses.put(requestIndex, reply.response());
                if (responses.size() == requests.size()) {
                    callback.accept(List.copyOf(responses.values()));
                }
            });
        }
    }

    /** Calls the leader of the arc that holds the position of {@code root}. */
    void callCoordinatorArc(
            Position root, Function<Arc, PartitionRequest> requestFactory, Consumer<ArcReply> callback) {
        router.adoptTopology(context.topology().get());
        router.callArc(root, ArcTarget.LEADER, requestFactory::apply, CALL_TIMEOUT_NANOS, callback);
    }

    void coordinateCapture(Interval interval, Consumer<Response> responder) {
        router.adoptTopology(context.topology().get());
        router.coordinateCapture(interval, CALL_TIMEOUT_NANOS, responder);
    }

    void onPeerDisconnected(String peerId) {
        Member member = context.topology().get().findMember(peerId);
        if (member != null && router.findTopology() != null) {
            router.onDisconnected(member.address());
        }
    }

    void callPartition(Position root, PartitionRequest request, Consumer<ArcReply> callback) {
        Extent extent = request.extent();
        Stripe stripe = extent.stripe();
        router.callStripe(
                Position.max(root, extent.interval().start()),
                stripe == null ? 0 : stripe.index(),
                ArcTarget.LEADER,
                arc -> arc.id() == request.arcId() && arc.extent().equals(extent) ? request : null,
                CALL_TIMEOUT_NANOS,
                callback);
    }

    private void sendRequest(String address, @Nullable String nodeId, long callId, Request request) {
        context.calls()
                .call(
                        Objects.requireNonNull(nodeId, () -> "address " + address + " belongs to no member"),
                        request,
                        2 * CALL_TIMEOUT_NANOS,
                        response -> router.onResponse(callId, response));
    }
}
