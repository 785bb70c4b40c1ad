package io.arcstore.controller;

import io.arcstore.model.ArcstoreException;
import io.arcstore.model.ErrorCode;
import io.arcstore.model.Maintenance;
import io.arcstore.model.Placement;
import io.arcstore.model.Topology;
import io.arcstore.protocol.ControllerRequest;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Validates an operator's request for a maintenance or a rebuild, and applies it to a draft. A refusal is an {@link ArcstoreException}. */
final class MaintenanceEdits {
    private static final long MIN_DURATION_MILLIS = TimeUnit.SECONDS.toMillis(1);
    private static final long MAX_DURATION_MILLIS = TimeUnit.DAYS.toMillis(30);

    private MaintenanceEdits() {}

    /** Edits are serial, so of two requests that would together take a majority of an arc, the second is refused. */
    static void startMaintenance(TopologyDraft draft, ControllerRequest.StartMaintenance request, ReportTable reports) {
        Topology topology = draft.getBase();
        List<String> nodeIds = validateNodeIds(topology, request.nodeIds());
        if (request.durationMillis() < MIN_DURATION_MILLIS || request.durationMillis() > MAX_DURATION_MILLIS) {
            throw AdminEdits.createRefusal(
                    "the duration is " + request.durationMillis() + " ms; expected 1 second to 30 days");
        }
        if (isInForce(topology, request)) {
            return;
        }
        List<String> earlierNodeIds = topology.getCluster().listMaintenanceNodeIds();
        Set<String> stoppedNodeIds = new HashSet<>(earlierNodeIds);
        stoppedNodeIds.addAll(nodeIds);
        Predicate<String> isRunning = nodeId -> !stoppedNodeIds.contains(nodeId) && !reports.isDown(nodeId, 0);
        // A renewal takes no further node, and is needed most while others are down.
        List<String> addedNodeIds = nodeIds.stream()
                .filter(nodeId -> !earlierNodeIds.contains(nodeId))
                .toList();
        long arcCount = topology.getPlacements().stream()
                .filter(row ->
                        !Collections.disjoint(row.getInvolvedNodes(), addedNodeIds) && !hasMajority(row, isRunning))
                .count();
        if (arcCount > 0) {
            throw AdminEdits.createRefusal(arcCount + " arcs would lose their majority without "
                    + String.join(", ", addedNodeIds)
                    + (earlierNodeIds.isEmpty()
                            ? ""
                            : "; already in maintenance: " + String.join(", ", earlierNodeIds)));
        }
        endMaintenance(draft, nodeIds);
        draft.editCluster(cluster -> {
            cluster.maintenances = Stream.concat(
                            cluster.maintenances.stream(),
                            nodeIds.stream()
                                    .map(nodeId -> new Maintenance(nodeId, draft.getEpoch(), request.durationMillis())))
                    .toList();
            cluster.failedNodeIds = cluster.failedNodeIds.stream()
                    .filter(nodeId -> !nodeIds.contains(nodeId))
                    .toList();
        });
    }

    static void endMaintenance(TopologyDraft draft, List<String> nodeIds) {
        draft.editCluster(cluster -> cluster.maintenances = cluster.maintenances.stream()
                .filter(maintenance -> !nodeIds.contains(maintenance.nodeId()))
                .toList());
    }

    static void startRebuild(TopologyDraft draft, ControllerRequest.RebuildNodes request, ReportTable reports) {
        Topology topology = draft.getBase();
        List<String> nodeIds = validateNodeIds(topology, request.nodeIds());
        for (String nodeId : nodeIds) {
            if (!reports.isDown(nodeId, 0)) {
                throw new ArcstoreException(
                        ErrorCode.UNAVAILABLE,
                        "node " + nodeId
                                + " does not count as down at the controller; stop it, and repeat the command");
            }
        }
        long runningCount = topology.getCluster().members().stream()
                .filter(member -> !member.isLeaving() && !reports.isDown(member.id(), 0))
                .count();
        int replicationFactor = topology.getSettings().replicationFactor();
        if (runningCount < replicationFactor) {
            throw AdminEdits.createRefusal("a rebuild needs " + replicationFactor + " running nodes, but "
                    + runningCount + " run; add a node first");
        }
        endMaintenance(draft, nodeIds);
        draft.editCluster(
                cluster -> cluster.failedNodeIds = Stream.concat(cluster.failedNodeIds.stream(), nodeIds.stream())
                        .distinct()
                        .toList());
        draft.setRebalancing(true);
    }

    /** Returns whether a copy of {@code request} has started these maintenances, so that this one is no renewal. */
    private static boolean isInForce(Topology topology, ControllerRequest.StartMaintenance request) {
        return request.epoch() != ControllerRequest.ANY_EPOCH
                && topology.getCluster().maintenances().stream()
                        .filter(maintenance -> maintenance.startEpoch() > request.epoch()
                                && maintenance.durationMillis() == request.durationMillis())
                        .map(Maintenance::nodeId)
                        .toList()
                        .containsAll(request.nodeIds());
    }

    private static List<String> validateNodeIds(Topology topology, List<String> nodeIds) {
        if (nodeIds.isEmpty()) {
            throw AdminEdits.createRefusal("nodeIds is empty; expected at least one node");
        }
        nodeIds.forEach(topology::getMember);
        return nodeIds.stream().distinct().toList();
    }

    /** A pending move can complete at any time, so its targets need a majority too. */
    private static boolean hasMajority(Placement row, Predicate<String> isRunning) {
        return Stream.of(row.arc().owners(), row.getTargetOwners())
                .allMatch(owners -> owners.stream().filter(isRunning).count() > owners.size() / 2);
    }
}
