package io.arcstore.controller;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ClusterVersion;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Release;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerRequest;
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
 *
 * <p>Each commit requires that the cluster state has not changed since the epoch of the request, or since the previous commit of the same copy.
 * So the copies of a request can rely on different epochs, and every refusal commits a change that voids them all.
 */
record UpgradeFinalizer(
        ControllerHost host,
        TopologyWriter writer,
        StatusRelay statusRelay,
        ReportTable reports,
        Release release,
        Consumer<Response> responder) {
    private static final long EPOCH_OF_ALL_COPIES = Long.MAX_VALUE;
    private static final int MAX_POLL_COUNT = 20;
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    void start(long requestEpoch) {
        if (host.getTopology().getCluster().getVersion().enabled() == release.formatVersion()) {
            enableVersion(requestEpoch);
        } else {
            pollMembers(requestEpoch, 1);
        }
    }

    private void pollMembers(long requestEpoch, int pollCount) {
        Topology topology = host.getTopology();
        statusRelay.pollMembers(
                topology, 0, Function.identity(), statuses -> onStatuses(topology, statuses, requestEpoch, pollCount));
    }

    private void onStatuses(
            Topology topology, Collection<Response.NodeStatus> statuses, long requestEpoch, int pollCount) {
        Collection<String> blockers = findBlockers(topology, statuses);
        List<String> unsynced = statuses.stream()
                .filter(status -> status.durableRequiredVersion() < release.formatVersion())
                .map(status -> "node " + status.nodeId() + " has not stored the new version yet")
                .toList();
        if (!blockers.isEmpty()) {
            refuseRequest(blockers);
        } else if (unsynced.isEmpty()) {
            enableVersion(requestEpoch);
        } else if (pollCount == MAX_POLL_COUNT) {
            refuseRequest(unsynced);
        } else if (topology.getCluster().getVersion().required() < release.formatVersion()) {
            commitVersion(
                    requestEpoch,
                    new ClusterVersion(0, release.formatVersion()),
                    epoch -> schedulePoll(
                            requestEpoch == ControllerRequest.ANY_EPOCH ? requestEpoch : epoch, pollCount + 1));
        } else {
            schedulePoll(requestEpoch, pollCount + 1);
        }
    }

    private Collection<String> findBlockers(Topology topology, Collection<Response.NodeStatus> statuses) {
        Map<String, String> blockers = new LinkedHashMap<>();
        topology.getCluster().members().stream()
                .filter(member -> !member.isLeaving() || !reports.isDown(member.id(), 0))
                .forEach(member -> blockers.put(member.id(), "node " + member.id() + " is unreachable"));
        for (Response.NodeStatus status : statuses) {
            Release running = status.release();
            if (running != null && running.formatVersion() == Release.toProtocolVersion(release.formatVersion())) {
                blockers.remove(status.nodeId());
            } else if (running != null) {
                blockers.put(status.nodeId(), "node " + status.nodeId() + " runs release " + running.version());
            }
        }
        return blockers.values();
    }

    private void schedulePoll(long requestEpoch, int pollCount) {
        host.getScheduler().schedule(POLL_INTERVAL_NANOS, () -> pollMembers(requestEpoch, pollCount));
    }

    private void enableVersion(long requestEpoch) {
        commitVersion(requestEpoch, ClusterVersion.of(release), this::reportSuccess);
    }

    private void commitVersion(long requestEpoch, ClusterVersion version, LongConsumer onCommitted) {
        writer.submit(
                EPOCH_OF_ALL_COPIES,
                draft -> {
                    if (draft.getBase().getCluster().getVersion().enabled() != release.formatVersion()) {
                        TopologyDraft.requireCurrentEpoch(draft.getBase(), requestEpoch);
                    }
                    draft.raiseVersion(version);
                },
                onCommitted,
                responder::accept);
    }

    /** Succeeds instead if another copy has completed the finalization. */
    private void refuseRequest(Collection<String> reasons) {
        writer.submit(
                EPOCH_OF_ALL_COPIES,
                draft -> {
                    ClusterVersion version = draft.getBase().getCluster().getVersion();
                    if (version.enabled() != release.formatVersion()) {
                        throw createRefusal(version, reasons);
                    }
                },
                this::reportSuccess,
                error -> responder.accept(
                        error.code() == ErrorCode.CONDITION_FAILED
                                ? new Response.ErrorResponse(
                                        error.code(), error.message(), /* isFinal= */ true, 0, 0, null, List.of())
                                : error));
    }

    private void reportSuccess(long epoch) {
        responder.accept(new ControllerResponse.Committed(epoch));
    }

    private ArcstoreException createRefusal(ClusterVersion version, Collection<String> reasons) {
        return new ArcstoreException(
                ErrorCode.CONDITION_FAILED,
                "cannot finalize the upgrade to release " + release.version() + ": " + String.join("; ", reasons)
                        + (version.required() > version.enabled()
                                ? ". Nodes can no longer be rolled back; repeat this command"
                                : ""));
    }
}
