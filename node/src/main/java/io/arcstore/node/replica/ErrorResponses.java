package io.arcstore.node.replica;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Placement;
import io.arcstore.model.Position;
import io.arcstore.node.core.Counter;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.core.PeerCalls;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.node.state.Outcome;
import io.arcstore.protocol.CommitRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.write.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Builds refusals that tell the caller where to go next. */
public final class ErrorResponses {
    private static final long RELAY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Each timeout makes the caller send the request again, so a large one gets the time for its evaluation. */
    private static final long RELAY_NANOS_PER_BYTE = 1000;

    private final NodeContext context;
    private final ReplicaRegistry replicas;

    /** The last routes. A split refuses all queued writes of the arc at once, and each with the same ones. */
    private @Nullable CachedRoutes cachedRoutes;

    private record CachedRoutes(
            long epoch, long arcId, long revision, @Nullable Position root, List<Arc> routes) {}

    public ErrorResponses(NodeContext context, ReplicaRegistry replicas) {
        this.context = context;
        this.replicas = replicas;
    }

    public Response.ErrorResponse createNotOwner(long arcId, @Nullable Position root, String reason) {
        return createWithReason(arcId, root, ErrorCode.NOT_OWNER, reason);
    }

    /** {@code reason} is the text between the node and the arc in the message. */
    public Response.ErrorResponse createWithReason(long arcId, @Nullable Position root, ErrorCode code, String reason) {
        ArcReplica replica = replicas.find(arcId);
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        if (code == ErrorCode.UNAVAILABLE
                && machine != null
                && machine.getDamage().isSuspended()) {
            return createDamaged(arcId);
        }
        String message = "node " + context.nodeId() + " " + reason + " arc " + arcId;
        return code == ErrorCode.OVERLOADED
                ? createOverloaded(arcId)
                : create(arcId, root, new Outcome.Refused(code, message, false));
    }

    /**
     * Passes a request of another node on to the leader of the arc, or refuses it if none is reachable. The sender may
     * be cut off from that leader although both reach this node. Terms increase along a chain of relays, so it ends.
     */
    public void relayOrRefuse(long arcId, @Nullable Position root, Request request, Consumer<Response> responder) {
        ArcReplica replica = replicas.find(arcId);
        String leaderId = replica == null || replica.getRaft().isLeader() ? null : findLiveLeader(replica);
        if (leaderId == null) {
            responder.accept(createNotOwner(arcId, root, "does not lead"));
        } else {
            long byteCount = request instanceof CommitRequest.Prepare prepare && !PeerCalls.isSmallStep(prepare)
                    ? Statement.countBytes(prepare.statements())
                    : 0;
            context.calls().call(leaderId, request, RELAY_TIMEOUT_NANOS + RELAY_NANOS_PER_BYTE * byteCount, responder);
        }
    }

    public Response.ErrorResponse createDamaged(long arcId) {
        return create(arcId, null, describeDamage(arcId));
    }

    /** Refuses a request that needs damaged documents. Unless they are lost, its sender retries, at other owners too. */
    public Outcome.Refused describeDamage(long arcId) {
        ArcReplica replica = replicas.find(arcId);
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        return machine != null && machine.getDamage().isLossCertain()
                ? new Outcome.Refused(
                        ErrorCode.DATA_DAMAGED,
                        "the request needs a damaged key range of arc " + arcId
                                + ", of which no intact copy exists; run 'arcstore cluster scrub'",
                        false)
                : new Outcome.Refused(
                        ErrorCode.UNAVAILABLE,
                        "node " + context.nodeId() + " has not yet repaired a damaged key range of arc " + arcId,
                        false);
    }

    public Response.ErrorResponse createOverloaded(long arcId) {
        context.counters().increment(Counter.OVERLOAD_REFUSALS);
        return create(
                arcId,
                null,
                new Outcome.Refused(
                        ErrorCode.OVERLOADED,
                        "node " + context.nodeId() + " has too many requests in progress",
                        false));
    }

    /** Adds what this node knows of the arc and, if the route is wrong, of the other arcs that hold parts of {@code root}. */
    public Response.ErrorResponse create(long arcId, @Nullable Position root, Outcome.Refused refused) {
        ArcReplica replica = replicas.find(arcId);
        ArcStateMachine machine = replica == null ? null : replica.findMachine();
        ErrorCode code = refused.code();
        boolean isWrongRoute =
                code == ErrorCode.STALE_EPOCH || code == ErrorCode.NOT_OWNER || code == ErrorCode.SPANS_ARCS;
        if (isWrongRoute) {
            context.counters().increment(Counter.ROUTE_REFUSALS);
        }
        return new Response.ErrorResponse(
                code,
                refused.message(),
                refused.isFinal(),
                context.topology().get().getEpoch(),
                machine == null ? 0 : machine.getAppliedIndex(),
                replica == null ? null : findLiveLeader(replica),
                isWrongRoute ? getRoutes(arcId, machine, root) : List.of(),
                List.of(),
                refused.operationIndex());
    }

    public @Nullable String findLiveLeader(ArcReplica replica) {
        String leaderId = replica.getRaft().getLeaderId();
        return leaderId != null
                        && (replica.getRaft().isLeader()
                                || context.peers().getState(leaderId).isReachable())
                ? leaderId
                : null;
    }

    private List<Arc> getRoutes(long arcId, @Nullable ArcStateMachine machine, @Nullable Position root) {
        long epoch = context.topology().get().getEpoch();
        long revision = machine == null ? 0 : machine.getArc().revision();
        CachedRoutes cached = cachedRoutes;
        if (cached == null
                || cached.epoch != epoch
                || cached.arcId != arcId
                || cached.revision != revision
                || !Objects.equals(cached.root, root)) {
            cached = new CachedRoutes(epoch, arcId, revision, root, findRoutes(arcId, machine, root));
            cachedRoutes = cached;
        }
        return cached.routes;
    }

    /** The topology learns of a split or a move only later, and not at all while the controller is down. */
    private List<Arc> findRoutes(long arcId, @Nullable ArcStateMachine machine, @Nullable Position root) {
        List<Arc> routes = new ArrayList<>();
        Placement placement = context.topology().get().findPlacement(arcId);
        if (placement != null) {
            routes.add(placement.arc());
        }
        if (machine != null) {
            routes.add(machine.getArc());
            if (placement == null
                    || placement.arc().splitEpoch() < machine.getArc().splitEpoch()) {
                routes.addAll(machine.getState().lastSplitChildren());
            }
            if (root != null && machine.getArc().splitEpoch() > 0) {
                routes.addAll(context.topology().get().getArcIndex().findOverlapping(Interval.ofSubtree(root)));
            }
        }
        Map<Long, Arc> newestById = new LinkedHashMap<>();
        for (Arc arc : routes) {
            newestById.merge(arc.id(), arc, (first, second) -> second.revision() > first.revision() ? second : first);
        }
        return List.copyOf(newestById.values());
    }
}
