package io.arcstore.node.controller;

import io.arcstore.model.Member;
import io.arcstore.model.Topology;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.Response;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Asks every member of one topology for its status, and collects the latest answer of each. */
final class StatusPoll {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    /**
     * A call that fails quickly is repeated, because an idle connection that a past partition broke is noticed only when it
     * is used.
     */
    private static final int MAX_ATTEMPTS = 4;

    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Spreads the requests, so that the answers of 1,000 members do not arrive in one iteration of the event loop. */
    private static final long REQUEST_SPACING_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

    private final ControllerHost host;
    private final Topology topology;
    private final long expectedEpoch;
    private final long retryDeadlineNanos;
    private final Consumer<Collection<Response.NodeStatus>> onComplete;
    private final Map<String, Response.NodeStatus> statuses = new TreeMap<>();
    private int awaitedCount;

    /** A member below {@code expectedEpoch} is asked again until the timeout, because that epoch may still be in transit. */
    StatusPoll(
            ControllerHost host,
            Topology topology,
            long expectedEpoch,
            Consumer<Collection<Response.NodeStatus>> onComplete) {
        this.host = host;
        this.topology = topology;
        this.expectedEpoch = expectedEpoch;
        this.retryDeadlineNanos = host.getScheduler().getNanos() + TIMEOUT_NANOS;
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
            long nowNanos = host.getScheduler().getNanos();
            boolean needsRetry = attempt < MAX_ATTEMPTS && nowNanos - startNanos < TIMEOUT_NANOS / MAX_ATTEMPTS;
            if (response instanceof Response.NodeStatus status) {
                statuses.put(nodeId, status);
                needsRetry = status.epoch() < expectedEpoch && nowNanos - retryDeadlineNanos < 0;
            }
            if (needsRetry) {
                host.getScheduler().schedule(RETRY_DELAY_NANOS, () -> requestStatus(nodeId, attempt + 1));
            } else if (--awaitedCount == 0) {
                onComplete.accept(statuses.values());
            }
        });
    }
}
