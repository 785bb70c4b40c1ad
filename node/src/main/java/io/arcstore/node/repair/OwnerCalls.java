package io.arcstore.node.repair;

import io.arcstore.model.ErrorCode;
import io.arcstore.model.Interval;
import io.arcstore.model.Member;
import io.arcstore.model.Placement;
import io.arcstore.node.core.NodeContext;
import io.arcstore.node.core.PeerCalls;
import io.arcstore.node.core.PeerMonitor;
import io.arcstore.node.core.TopologyCache;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcState;
import io.arcstore.protocol.RepairRequest;
import io.arcstore.protocol.RepairResponse.IntervalContents;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import io.arcstore.raft.PeerState;
import io.arcstore.raft.RaftLog;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Calls the owners of an arc in parallel. */
final class OwnerCalls {
    static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long LAG_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final String nodeId;
    private final Scheduler scheduler;
    private final PeerCalls calls;
    private final PeerMonitor peers;
    private final TopologyCache topology;
    private final ReplicaRegistry replicas;

    OwnerCalls(NodeContext context, ReplicaRegistry replicas) {
        this.nodeId = context.nodeId();
        this.scheduler = context.scheduler();
        this.calls = context.calls();
        this.peers = context.peers();
        this.topology = context.topology();
        this.replicas = replicas;
    }

    static boolean isIntact(@Nullable Response response) {
        return response instanceof IntervalContents contents && contents.isReplicaIntact();
    }

    /**
     * Collects responses until one comes from an intact replica that has reached {@code state}, or all other owners have answered.
     * If the responses would prove a loss, the damaged replicas are asked again: a lagging owner delays its response, and
     * meanwhile a write or a snapshot can repair one that has already answered.
     */
    void findIntactOwner(ArcReplica replica, ArcState state, Consumer<Map<String, Response>> callback) {
        Request read = createRead(state, List.of());
        callSources(replica, listPeerIds(replica), read, OwnerCalls::isIntact, responses -> {
            boolean indicatesLoss = responses.values().stream()
                    .allMatch(response -> response instanceof IntervalContents && !isIntact(response));
            List<String> damagedIds = responses.keySet().stream()
                    .filter(peerId -> indicatesLoss && hasCurrentReplica(responses.get(peerId)))
                    .toList();
            callSources(replica, damagedIds, read, OwnerCalls::isIntact, laterResponses -> {
                responses.putAll(laterResponses);
                callback.accept(responses);
            });
        });
    }

    private static boolean hasCurrentReplica(@Nullable Response response) {
        return response instanceof IntervalContents contents && contents.appliedIndex() > 0;
    }

    /** Asks the other owners for the {@link IntervalContents} of {@code intervals} at the index of {@code state}. It waits for lagging ones. */
    void readIntervals(
            ArcReplica replica, ArcState state, List<Interval> intervals, Consumer<Map<String, Response>> callback) {
        readIntervals(replica, listPeerIds(replica), state, intervals, callback);
    }

    void readIntervals(
            ArcReplica replica,
            List<String> sourceIds,
            ArcState state,
            List<Interval> intervals,
            Consumer<Map<String, Response>> callback) {
        repeatCalls(
                sourceIds,
                (peerIds, onResponses) ->
                        callSources(replica, peerIds, createRead(state, intervals), _ -> false, onResponses),
                scheduler.getNanos() + LAG_TIMEOUT_NANOS,
                callback);
    }

    /**
     * A former owner that is behind gets no more entries, so waiting for it would block every salvage. One that is silent or busy
     * may have the only intact copy.
     */
    private void callSources(
            ArcReplica replica,
            List<String> peerIds,
            Request read,
            Predicate<Response> isSufficient,
            Consumer<Map<String, Response>> callback) {
        callNodes(peerIds, read, TIMEOUT_NANOS, isSufficient, responses -> {
            responses.replaceAll(
                    (peerId, response) -> IntervalSource.isLagRefusal(response) && isFormerOwner(replica, peerId)
                            ? IntervalSource.createEmptyContents()
                            : response);
            callback.accept(responses);
        });
    }

    /** Such a node keeps its replica until the move ends, which damage can prevent. A suspended replica commits its removal without applying it. */
    private static boolean isFormerOwner(ArcReplica replica, String peerId) {
        RaftLog log = replica.getRaft().getLog();
        Placement placement = replica.findPlacement();
        return replica.findMachine() != null
                && placement != null
                && !Objects.requireNonNull(log.findCommittedMembership())
                        .getNodeIds()
                        .contains(peerId)
                && !Objects.requireNonNull(log.getMembership()).getNodeIds().contains(peerId)
                && !placement.getTargetOwners().contains(peerId);
    }

    private static Request createRead(ArcState state, List<Interval> intervals) {
        return new RepairRequest.ReadIntervals(
                state.arc().id(), state.appliedIndex(), state.appliedTerm(), intervals, /* isUnused= */ false);
    }

    /** Calls this node too. {@code callback} gets the responses by node id. */
    void callOwners(ArcReplica replica, Request request, long timeoutNanos, Consumer<Map<String, Response>> callback) {
        callNodes(
                Stream.concat(Stream.of(nodeId), listPeerIds(replica).stream()).toList(),
                request,
                timeoutNanos,
                _ -> false,
                callback);
    }

    private void repeatCalls(
            List<String> nodeIds,
            BiConsumer<List<String>, Consumer<Map<String, Response>>> caller,
            long deadlineNanos,
            Consumer<Map<String, Response>> callback) {
        caller.accept(nodeIds, responses -> {
            List<String> remainingIds = nodeIds.stream()
                    .filter(calledId -> IntervalSource.isLagRefusal(Objects.requireNonNull(responses.get(calledId))))
                    .toList();
            if (remainingIds.isEmpty() || scheduler.getNanos() - deadlineNanos >= 0) {
                callback.accept(responses);
                return;
            }
            scheduler.schedule(
                    RETRY_NANOS,
                    () -> repeatCalls(remainingIds, caller, deadlineNanos, laterResponses -> {
                        responses.putAll(laterResponses);
                        callback.accept(responses);
                    }));
        });
    }

    private void callNodes(
            List<String> nodeIds,
            Request request,
            long timeoutNanos,
            Predicate<Response> isSufficient,
            Consumer<Map<String, Response>> callback) {
        Map<String, Response> responses = new LinkedHashMap<>();
        if (nodeIds.isEmpty()) {
            callback.accept(responses);
        }
        for (String calledId : nodeIds) {
            Consumer<Response> collector = response -> {
                if (responses.containsKey(calledId)
                        || responses.values().stream().anyMatch(isSufficient)) {
                    return;
                }
                responses.put(calledId, response);
                if (isSufficient.test(response) || responses.size() == nodeIds.size()) {
                    callback.accept(responses);
                }
            };
            callNode(calledId, request, timeoutNanos, () -> responses.containsKey(calledId), collector);
        }
    }

    /**
     * Repeats {@code request} every {@link #TIMEOUT_NANOS} while the node is reachable, so that neither a lost message nor a paused owner
     * costs the whole {@code timeoutNanos}. The earlier calls stay open, because a slow owner answers none within that interval.
     */
    private void callNode(
            String calledId,
            Request request,
            long timeoutNanos,
            BooleanSupplier hasResponse,
            Consumer<Response> collector) {
        if (!calledId.equals(nodeId) && !peers.getState(calledId).isReachable()) {
            collector.accept(Response.ErrorResponse.of(ErrorCode.UNAVAILABLE, "node " + calledId + " is unreachable"));
            return;
        }
        boolean isLastCall = timeoutNanos <= TIMEOUT_NANOS;
        calls.call(calledId, request, timeoutNanos, response -> {
            if (isLastCall
                    || !(response instanceof Response.ErrorResponse error
                            && error.code() == ErrorCode.OUTCOME_UNKNOWN)) {
                collector.accept(response);
            }
        });
        if (!isLastCall) {
            scheduler.schedule(TIMEOUT_NANOS, () -> {
                if (!hasResponse.getAsBoolean()) {
                    callNode(calledId, request, timeoutNanos - TIMEOUT_NANOS, hasResponse, collector);
                }
            });
        }
    }

    private List<String> listPeerIds(ArcReplica replica) {
        return replicas.getPeerIds(replica).stream()
                .distinct()
                .filter(peerId -> !isRemoved(peerId))
                .toList();
    }

    /** A leaving node keeps its copy until the arc has moved, so a short outage of it proves no loss. */
    private boolean isRemoved(String peerId) {
        Member member = topology.get().findMember(peerId);
        PeerState state = peers.getState(peerId);
        return member == null ? !state.isReachable() : member.isLeaving() && state == PeerState.DEMOTABLE;
    }
}
