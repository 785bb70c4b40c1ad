package io.arcstore.node.topology;

import io.arcstore.model.Arc;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Topology;
import io.arcstore.node.core.TopologyCache;
import io.arcstore.node.replica.ArcReplica;
import io.arcstore.node.replica.ReplicaRegistry;
import io.arcstore.node.state.ArcStateMachine;
import io.arcstore.protocol.ControllerLog;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.Scheduler;
import java.util.concurrent.TimeUnit;

/** Describes the log of the controller for a {@link ProvisionalRecovery}, while this owner waits for an unreachable one. */
final class ControllerWitness {
    /** The controller recovers by itself if its owners start within this time of each other. Clients report their epochs meanwhile. */
    private static final long MIN_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Exceeds the longest interval between two elections of an arc, so a request after it belongs to a new outage. */
    private static final long MAX_REQUEST_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Scheduler scheduler;
    private final TopologyCache topologyCache;
    private final ReplicaRegistry replicas;
    private final RecoveryPoll poll;
    private long firstRequestNanos;
    private long lastRequestNanos;

    ControllerWitness(Scheduler scheduler, TopologyCache topologyCache, ReplicaRegistry replicas, RecoveryPoll poll) {
        this.scheduler = scheduler;
        this.topologyCache = topologyCache;
        this.replicas = replicas;
        this.poll = poll;
        this.lastRequestNanos = scheduler.getNanos() - MAX_REQUEST_INTERVAL_NANOS;
    }

    Response describeLog(long baseEpoch) {
        ArcReplica replica = replicas.find(Arc.CONTROLLER_ID);
        if (replica == null || replica.getRaft().getAwaitedNodes().isEmpty()) {
            return createRefusal("waits for no owner of the controller");
        }
        long nowNanos = scheduler.getNanos();
        if (nowNanos - lastRequestNanos >= MAX_REQUEST_INTERVAL_NANOS) {
            firstRequestNanos = nowNanos;
        }
        lastRequestNanos = nowNanos;
        long requiredEpoch = poll.findRequiredEpoch();
        if (nowNanos - firstRequestNanos < MIN_WAIT_NANOS || requiredEpoch == RecoveryPoll.UNKNOWN_EPOCH) {
            return createRefusal("has not polled the members");
        }
        Topology topology = topologyCache.get();
        ArcStateMachine machine = replica.findMachine();
        if (machine != null && (!replica.isApplied() || machine.getLastVersion() > topology.getEpoch())) {
            return createRefusal("has not published its committed epochs");
        }
        return new ControllerLog(
                topology.getDeltaSince(baseEpoch),
                Math.max(topology.getEpoch(), ControllerStore.getLoggedEpoch(replica)),
                requiredEpoch,
                ControllerStore.listLoggedPlacements(replica, topology.getEpoch()),
                replica.getRaft().isVoter());
    }

    private static Response createRefusal(String reason) {
        return Response.ErrorResponse.of(ErrorCode.UNAVAILABLE, "the node " + reason);
    }
}
