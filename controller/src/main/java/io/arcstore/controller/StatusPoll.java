package io.arcstore.controller;

import io.arcstore.model.Topology;
import io.arcstore.protocol.EncodedStatus;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.RestartableTimer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Collects a fresh status of every member of one topology through the {@link StatusRelay}. When answers have stopped
 * arriving, it calls the members that are missing or behind, so that none is reported for the fault of a relay.
 */
final class StatusPoll {
    /** Long enough to bypass two consecutive silent relays. */
    private static final long TREE_IDLE_TIMEOUT_NANOS = StatusRelay.BYPASS_DELAY_NANOS * 11 / 5;

    private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    /**
     * A call that fails quickly is repeated, because an idle connection that a past partition broke is noticed only when it
     * is used.
     */
    private static final int MAX_ATTEMPTS = 4;

    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Spreads the calls, so that hundreds of them do not start in one iteration of the event loop. */
    private static final long CALL_SPACING_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

    private final ControllerHost host;
    private final long expectedEpoch;
    private final Consumer<List<EncodedStatus>> onComplete;
    private final Map<String, EncodedStatus> statuses = new TreeMap<>();
    private final Set<String> awaitedNodeIds = new TreeSet<>();
    private boolean isCalling;

    /** A member below {@code expectedEpoch} is awaited like a silent one, because that epoch may still be in transit. */
    StatusPoll(ControllerHost host, Topology topology, long expectedEpoch, Consumer<List<EncodedStatus>> onComplete) {
        this.host = host;
        this.expectedEpoch = expectedEpoch;
        this.onComplete = onComplete;
        topology.getCluster().members().forEach(member -> awaitedNodeIds.add(member.id()));
    }

    void start(StatusRelay relay) {
        RestartableTimer idleTimer = new RestartableTimer(host.getScheduler(), this::callAwaitedMembers);
        relay.queryMembers(expectedEpoch, batch -> {
            batch.forEach(this::addStatus);
            idleTimer.start(TREE_IDLE_TIMEOUT_NANOS);
        });
    }

    private void callAwaitedMembers() {
        if (isCalling) {
            return;
        }
        isCalling = true;
        int callCount = 0;
        for (String nodeId : awaitedNodeIds) {
            host.getScheduler().schedule(callCount++ * CALL_SPACING_NANOS, () -> callMember(nodeId, 1));
        }
    }

    private void callMember(String nodeId, int attempt) {
        long startNanos = host.getScheduler().getNanos();
        host.call(nodeId, new Request.GetNodeStatus(), CALL_TIMEOUT_NANOS, response -> {
            if (response instanceof Response.NodeStatus status) {
                addStatus(StatusRelay.encodeStatus(status));
            }
            boolean wasQuick = host.getScheduler().getNanos() - startNanos < CALL_TIMEOUT_NANOS / 2;
            if (awaitedNodeIds.contains(nodeId) && wasQuick && attempt < MAX_ATTEMPTS) {
                host.getScheduler().schedule(RETRY_DELAY_NANOS, () -> callMember(nodeId, attempt + 1));
            } else {
                completeMember(nodeId);
            }
        });
    }

    private void addStatus(EncodedStatus status) {
        if (awaitedNodeIds.contains(status.nodeId())) {
            statuses.put(status.nodeId(), status);
            if (status.epoch() >= expectedEpoch) {
                completeMember(status.nodeId());
            }
        }
    }

    private void completeMember(String nodeId) {
        if (awaitedNodeIds.remove(nodeId) && awaitedNodeIds.isEmpty()) {
            onComplete.accept(List.copyOf(statuses.values()));
            statuses.clear();
        }
    }
}
