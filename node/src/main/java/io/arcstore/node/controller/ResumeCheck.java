package io.arcstore.node.controller;

import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.protocol.Backlog;
import io.arcstore.protocol.ControllerResponse.Blocker;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import io.arcstore.protocol.ResumeBlockers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Asks every member of one topology for its status, and lists those that are on another epoch or have a backlog. */
final class ResumeCheck {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    /**
     * A member that is behind is asked again, because the latest epoch may still be on its way. So is one whose call fails
     * quickly, because an idle connection that a past partition broke is noticed only when it is used.
     */
    private static final int MAX_ATTEMPTS = 4;

    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Spreads the requests, so that the answers of 1,000 members do not arrive in one iteration of the event loop. */
    private static final long REQUEST_SPACING_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    private final ControllerHost host;
    private final Topology topology;
    private final Consumer<List<Blocker>> onComplete;
    private final Map<String, Response.NodeStatus> statuses = new TreeMap<>();
    private int awaitedCount;

    ResumeCheck(ControllerHost host, Topology topology, Consumer<List<Blocker>> onComplete) {
        this.host = host;
        this.topology = topology;
        this.onComplete = onComplete;
    }

    void start() {
        for (Member member : topology.getCluster().members()) {
            host.getScheduler().schedule(awaitedCount++ * REQUEST_SPACING_NANOS, () -> requestStatus(member.id(), 1));
        }
    }

    private void requestStatus(String nodeId, int attempt) {
        long startNanos = host.getScheduler().getNanos();
        host.call(nodeId, new Request.GetNodeStatus(), TIMEOUT_NANOS, response -> {
            boolean needsRetry = host.getScheduler().getNanos() - startNanos < TIMEOUT_NANOS / MAX_ATTEMPTS;
            if (response instanceof Response.NodeStatus status) {
                statuses.put(nodeId, status);
                needsRetry = status.epoch() < topology.getEpoch();
            }
            if (needsRetry && attempt < MAX_ATTEMPTS) {
                host.getScheduler().schedule(RETRY_DELAY_NANOS, () -> requestStatus(nodeId, attempt + 1));
            } else if (--awaitedCount == 0) {
                host.compute(this::findBlockers, onComplete);
            }
        });
    }

    private List<Blocker> findBlockers() {
        Backlog backlog = Backlog.compute(topology, statuses.values());
        List<Blocker> blockers = new ArrayList<>(ResumeBlockers.findNodeBlockers(topology, statuses.values(), backlog));
        if (blockers.isEmpty() && backlog.isRebalancing()) {
            blockers.add(new Blocker(
                    host.getNodeId(), "migration backlog: the controller is still planning a change of the members"));
        }
        return blockers;
    }
}
