package io.arcstore.controller;

import io.arcstore.model.ClusterVersion;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Release;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerResponse;
import io.arcstore.protocol.Response;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * One request to raise the {@link ClusterVersion} to that of {@code release}. All state is in the topology, so a repeated
 * request continues after any failure.
 *
 * <p>A node that is rolled back after the first poll stops when it sees the required version, and fails the second poll. A
 * node that joins after the required version is committed gets it with its first topology.
 *
 * <p>A leaving member that is down and does not answer counts as removed, because its removal can wait for a salvage, which
 * needs the finalization. If it starts again on an older release, its peers refuse its connections.
 */
record UpgradeFinalizer(
        ControllerHost host,
        TopologyWriter writer,
        StatusRelay statusRelay,
        ReportTable reports,
        Release release,
        Consumer<Response> responder) {
    private static final int MAX_POLL_COUNT = 20;
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    void start() {
        if (host.getTopology().getCluster().getVersion().enabled() == release.formatVersion()) {
            enableVersion();
        } else {
            pollMembers(1);
        }
    }

    private void pollMembers(int pollCount) {
        Topology topology = host.getTopology();
        statusRelay.pollMembers(
                topology, 0, Function.identity(), statuses -> onStatuses(topology, statuses, pollCount));
    }

    private void onStatuses(Topology topology, Collection<Response.NodeStatus> statuses, int pollCount) {
        Collection<String> blockers = findBlockers(topology, statuses);
        List<String> unsynced = statuses.stream()
                .filter(status -> status.durableRequiredVersion() < release.formatVersion())
                .map(status -> "node " + status.nodeId() + " has not stored the new version yet")
                .toList();
        if (!blockers.isEmpty()) {
            refuseRequest(blockers);
        } else if (unsynced.isEmpty()) {
            enableVersion();
        } else if (pollCount == MAX_POLL_COUNT) {
            refuseRequest(unsynced);
        } else if (topology.getCluster().getVersion().required() < release.formatVersion()) {
            commitVersion(new ClusterVersion(0, release.formatVersion()), _ -> schedulePoll(pollCount + 1));
        } else {
            schedulePoll(pollCount + 1);
        }
    }

    private Collection<String> findBlockers(Topology topology, Collection<Response.NodeStatus> statuses) {
        Map<String, String> blockers = new LinkedHashMap<>();
        topology.getCluster().members().stream()
                .filter(member -> !member.isLeaving() || !reports.isDown(member.id(), 0))
                .forEach(member -> blockers.put(member.id(), "node " + member.id() + " is unreachable"));
        for (Response.NodeStatus status : statuses) {
            Release running = status.release();
            if (running != null && running.formatVersion() == release.formatVersion()) {
                blockers.remove(status.nodeId());
            } else if (running != null) {
                blockers.put(status.nodeId(), "node " + status.nodeId() + " runs release " + running.version());
            }
        }
        return blockers.values();
    }

    private void schedulePoll(int pollCount) {
        host.getScheduler().schedule(POLL_INTERVAL_NANOS, () -> pollMembers(pollCount));
    }

    private void enableVersion() {
        commitVersion(ClusterVersion.of(release), epoch -> responder.accept(new ControllerResponse.Committed(epoch)));
    }

    private void commitVersion(ClusterVersion version, LongConsumer onCommitted) {
        writer.submit(draft -> draft.raiseVersion(version), onCommitted, responder::accept);
    }

    private void refuseRequest(Collection<String> reasons) {
        ClusterVersion version = host.getTopology().getCluster().getVersion();
        responder.accept(Response.ErrorResponse.of(
                ErrorCode.CONDITION_FAILED,
                "cannot finalize the upgrade to release " + release.version() + ": " + String.join("; ", reasons)
                        + (version.required() > version.enabled()
                                ? ". Nodes can no longer be rolled back; repeat this command"
                                : "")));
    }
}
