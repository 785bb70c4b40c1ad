package io.arcstore.node.crossarc;

import io.arcstore.model.Arc;
import io.arcstore.model.ArcstoreException;
import io.arcstore.model.Extent;
import io.arcstore.model.Interval;
import io.arcstore.model.Member;
import io.arcstore.model.Position;
import io.arcstore.model.Stripe;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.BackupRequest;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.PartitionRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.write.PartAddress;
import io.arcstore.routing.ArcReply;
import io.arcstore.routing.ArcTarget;
import io.arcstore.routing.IndexQuery;
import io.arcstore.routing.PartialResultBudget;
import io.arcstore.routing.QueryPage;
import io.arcstore.routing.Router;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Finds and calls other arcs, with the routing, hedging and retries of a client. */
public final class PartitionRouter {
    private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** 4 s for the largest document. */
    private static final long TIMEOUT_NANOS_PER_BYTE = 1000;

    /** Just above the default timeout of a client, since the other parts hold their locks meanwhile. */
    private static final long MAX_PART_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(11);

    private final NodeContext context;
    private final Router router;

    PartitionRouter(NodeContext context) {
        this.context = context;
        this.router = new Router(context.scheduler(), context.random(), this::sendRequest, List.of());
    }

    /** Returns disjoint arcs that cover the subtree of {@code root}, by start position, or null while some are unknown. */
    public @Nullable List<Arc> findPartitions(Position root) {
        router.adoptTopology(context.topology().get());
        return router.findCoveringArcs(Interval.ofSubtree(root));
    }

    /** Like {@link #findPartitions}, for {@code interval}, after taking {@code descriptors} that the topology may not show yet. */
    public @Nullable List<Arc> findCoveringArcs(Interval interval, List<Arc> descriptors) {
        router.adoptTopology(context.topology().get());
        descriptors.forEach(router::learnDescriptor);
        return router.findCoveringArcs(interval);
    }

    /** Takes the result of the last split of a local replica, which the topology may not show yet. */
    public void learnSplit(ArcStateMachine machine) {
        router.adoptTopology(context.topology().get());
        router.learnDescriptor(machine.getArc());
        machine.getLastSplitChildren().forEach(router::learnDescriptor);
    }

    /**
     * Sends all {@code requests} at once, and yields their responses in the same order. A request whose arc has been split
     * ends with STALE_EPOCH.
     */
    public void callPartitions(Position root, List<PartitionRequest> requests, Consumer<List<Response>> callback) {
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
    public void callCoordinatorArc(
            Position root, Function<Arc, PartitionRequest> requestFactory, Consumer<ArcReply> callback) {
        router.adoptTopology(context.topology().get());
        router.callArc(root, ArcTarget.LEADER, requestFactory::apply, CALL_TIMEOUT_NANOS, callback);
    }

    /** Returns the arc that contains {@code position}, or null while that is unknown. It follows {@link #learnSplit}. */
    public @Nullable Arc findArc(Position position) {
        router.adoptTopology(context.topology().get());
        return router.findArc(position);
    }

    /** Returns the node that has last led {@code arc}, or null. */
    public @Nullable String findLeaderId(Arc arc) {
        return router.findLeaderId(arc);
    }

    public void forgetLeader(Arc arc) {
        router.forgetLeader(arc);
    }

    /** Calls the leader of the arc at {@code address}, as {@link Router#callArc} does. A request of {@code byteCount} bytes gets more time. */
    public void callPart(
            PartAddress address,
            long byteCount,
            Function<Arc, @Nullable Request> requestFactory,
            Consumer<Response> callback) {
        router.adoptTopology(context.topology().get());
        router.callPart(
                address,
                byteCount,
                requestFactory,
                Math.min(MAX_PART_TIMEOUT_NANOS, CALL_TIMEOUT_NANOS + TIMEOUT_NANOS_PER_BYTE * byteCount),
                reply -> callback.accept(reply.response()));
    }

    public void queryPage(
            IndexQuery query,
            PartialResultBudget budget,
            Consumer<QueryPage> onSuccess,
            Consumer<ArcstoreException> onFailure) {
        router.adoptTopology(context.topology().get());
        router.queryPage(query, budget, CALL_TIMEOUT_NANOS, onSuccess, onFailure);
    }

    /** Sends the small request that {@code requestFactory} creates for an arc id. It ends with a result or within a few seconds. */
    public void callStep(PartAddress address, LongFunction<CommitRequest> requestFactory, Consumer<Response> callback) {
        callPart(address, 0, arc -> requestFactory.apply(arc.id()), callback);
    }

    void coordinateCapture(BackupRequest.CaptureInterval capture, Consumer<Response> responder) {
        router.adoptTopology(context.topology().get());
        router.coordinateCapture(capture, CALL_TIMEOUT_NANOS, responder);
    }

    void onPeerDisconnected(String peerId) {
        Member member = context.topology().get().findMember(peerId);
        if (member != null && router.findTopology() != null) {
            router.onDisconnected(member.address());
        }
    }

    public void callPartition(Position root, PartitionRequest request, Consumer<ArcReply> callback) {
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
